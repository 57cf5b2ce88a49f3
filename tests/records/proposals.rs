//! `admin propose` keeps what it is not told to change, and warns of likely mistakes.

use serde_json::{Value, json};

use crate::fixture::{TestCluster, expect_failure, expect_success};

impl TestCluster {
    fn wait_for_suspension(&self, depot: usize) {
        crate::fixture::wait_until("the scheduled suspension", || {
            let committee: Value = self.get_client(0).read("/v1/committee", &[]).ok()?;
            (committee["nodes"][depot]["is_member"] == false).then_some(())
        });
    }

    /// Proposes `change`, and returns its warnings.
    fn collect_warnings(&self, name: &str, change: &str) -> String {
        let output = self.run_command_line(0, &format!("admin propose {change} --output {name}.json"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Applies `change`, and returns the reply to `path` after it.
    fn apply_and_read(&self, name: &str, change: &str, path: &str) -> Value {
        self.apply_operation(name, change);
        self.get_client(0).read(path, &[]).unwrap()
    }
}

#[test]
fn update_changes_only_what_it_names() {
    let cluster = TestCluster::start(4);
    cluster.apply_operation("name", "set-depot-name 2 Lakeside");
    cluster.apply_operation("register", "set-household sv-1 4 --home-depot lakeside");
    let household = cluster.apply_and_read("size", "set-household SV-1 6", "/v1/households/SV-1");
    assert_eq!(json!([household["size"], household["home_depot"]]), json!([6, 2]));

    let output = cluster.run_command_line(0, "admin propose set-household SV-1 0 --home-depot 1 --output both.json");
    expect_failure(output, "a suspension takes no --home-depot");

    cluster.write_file("rice.json", r#"{"code": "rice", "name": "Rice", "packs": {"sack": 50}}"#);
    cluster.apply_operation("item", "set-item rice.json");
    cluster.apply_operation("suspend", "set-recipient clinic-1 clinic --suspended");
    cluster.apply_operation("kind", "set-recipient clinic-1 other");
    let catalog = cluster.apply_and_read("period", "set-ration rice --period-months 1", "/v1/catalog");
    let fields =
        ["name", "household_limit", "period_days", "period_months", "packs"].map(|name| &catalog["items"][0][name]);
    assert_eq!(json!(fields), json!(["Rice", 50, null, 1, {"bag": 25, "sack": 50}]));
    assert_eq!(catalog["recipients"][0], json!({"code": "clinic-1", "kind": "other", "is_suspended": true}));

    cluster.commit_entry(2, "card", &json!({"kind": "replace_card", "household": "SV-1", "new_card": "SV-2"}));
    let read_new_card = || cluster.get_client(0).get_household("SV-1".parse().unwrap()).unwrap().replaced_by;
    crate::fixture::wait_until("the proposer's node has the replacement", read_new_card);
    let household = cluster.apply_and_read("old", "set-household SV-1 0", "/v1/households/SV-2");
    assert_eq!(household["status"], "suspended");
    cluster.write_file("register.csv", "household,size\nSV-1,6\nSV-3,2\n");
    let output = cluster.run_command_line(0, "import register.csv --proposal register-update.json");
    assert!(String::from_utf8_lossy(&output.stderr).contains("household SV-1 stays suspended"), "{output:?}");
    assert!(expect_success(output).contains("register_households: card SV-3 is for 2 persons"));
    assert!(cluster.collect_warnings("again", "set-household SV-1 3").contains("the change applies to card SV-2"));
}

#[test]
fn officers_are_warned_and_can_move_a_suspended_depots_stock() {
    let cluster = TestCluster::start(6);
    let receive =
        json!({"kind": "receive", "item": "amoxicillin", "quantity": 9, "lot": "K7", "expires_on": "2099-01-01"});
    cluster.commit_entry(0, "lot", &receive);
    assert_eq!(cluster.collect_warnings("held", "recall-lot amoxicillin k7"), "");
    assert!(cluster.collect_warnings("mistyped", "recall-lot amoxicillin K1").contains("no depot holds lot K1"));
    assert!(cluster.collect_warnings("date", "set-date 2099-01-01").contains("is not this computer's date"));
    assert!(cluster.collect_warnings("removal", "remove-depot 5").contains("depot 5 has stock of 6 items"));
    expect_failure(cluster.run_command_line(0, "admin propose move-stock 5 0"), "depot 5 is active");
    expect_failure(cluster.run_command_line(0, "admin propose resume-depots 5"), "depot 5 is not suspended");

    cluster.apply_operation("suspend", "suspend-depots 5");
    let height = cluster.apply_operation("move", "move-stock 5 0");
    assert_eq!([0, 5].map(|depot| cluster.get_stock(0, depot, "rice", height)), [200_000, 0]);
    assert_eq!(cluster.apply_and_read("resume", "resume-depots 5", "/v1/committee")["nodes"][5]["is_member"], true);
}

#[test]
fn mistyped_date_applies_no_scheduled_change_of_members() {
    let cluster = TestCluster::start(6);
    let propose = |change: &str| cluster.run_command_line(0, &format!("admin propose {change} --output refused.json"));
    cluster.apply_operation("ration", "set-ration rice --limit 40 --effective-date 2098-01-01");
    cluster.apply_operation("suspend", "suspend-depots 5 --effective-date 2099-01-01");
    expect_failure(propose("set-date 2099-01-01"), "would apply suspend_depots (nonce 1)");
    cluster.apply_operation("earlier", "set-date 2098-12-31");
    expect_failure(propose("suspend-depots 4 --effective-date 2098-06-01"), "suspend_depots would apply at once");
    cluster.apply_operation("stated", "set-date 2099-01-01 --apply-scheduled");
    cluster.wait_for_suspension(5);
}

#[test]
fn depots_are_resumed_together_only_if_the_other_members_make_the_new_quorum() {
    let cluster = TestCluster::start(7);
    cluster.apply_operation("suspend", "suspend-depots 4 5 6");
    let output = cluster.run_command_line(0, "admin propose resume-depots 4 5 6 --output all.json");
    expect_failure(output, "a commit needs 5 of 7 depots, but only 4 of them take part");
    assert_eq!(cluster.apply_and_read("resume", "resume-depots 5", "/v1/committee")["nodes"][5]["is_member"], true);
}

#[test]
fn resumption_that_needs_the_resumed_node_is_refused() {
    let cluster = TestCluster::start(5);
    cluster.apply_operation("suspend", "suspend-depots 4");
    for name in ["sixth", "seventh"] {
        expect_success(cluster.run_offline(&format!("keygen --output {name}")));
        cluster.apply_operation(name, &format!("add-depot {name}.pub --link-keys {name}-keys.json"));
    }
    crate::fixture::wait_until("a frame of the suspended node", || {
        let condition = cluster.get_client(0).get_status().unwrap().depots[4].condition;
        (condition == slotledger_http_api::DepotCondition::EvictedTransmitting).then_some(())
    });
    let output = cluster.run_command_line(0, "admin propose resume-depots 4 --output resume.json");
    expect_failure(output, "a commit needs 5 of 7 depots, but only 4 of them take part");
}

#[test]
fn scheduled_suspension_leaves_a_running_quorum() {
    let mut cluster = TestCluster::start(7);
    let due_height = cluster.get_client(0).get_status().unwrap().height + 20;
    cluster.apply_operation("suspend", &format!("suspend-depots 5 6 --effective-height {due_height}"));
    [3, 4].into_iter().for_each(|index| cluster.kill_node(index).unwrap());
    let receipt = json!({"kind": "receive", "item": "rice", "quantity": 1});
    let mut heights = (0..).map(|index| cluster.commit_entry(0, &format!("receipt-{index}"), &receipt).height);
    heights.find(|&height| height >= Some(due_height + 5));
    assert_eq!(cluster.get_client(0).get_status().unwrap().quorum, 5);
    cluster.start_node(3).unwrap();
    cluster.wait_for_suspension(5);
    assert!(cluster.commit_entry(0, "last", &receipt).is_applied());
}

#[test]
fn eviction_is_proposed_although_its_further_operation_would_be_dropped() {
    let cluster = TestCluster::start(5);
    let propose = |first_change: &[&str]| {
        let further_change = ["--then", "undo-depots 4 --after-sequence 0"];
        cluster.run_command(0, &[&["admin", "propose"], first_change, &further_change].concat())
    };
    expect_failure(propose(&["set-weight", "4", "2"]), "has changed no household from its entry 1 on");
    expect_success(propose(&["suspend-depots", "4"]));
    expect_success(cluster.run_command_line(0, "admin publish proposal.json"));
}

#[test]
fn undoing_by_entry_number_spares_the_honest_issues_before_a_long_theft() {
    let cluster = TestCluster::start(4);
    let create_issue =
        |card: u64, quantity: u64| json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": card});
    cluster.commit_entry(3, "honest", &create_issue(1, 30));
    let sequence = cluster.commit_entry(3, "mistake", &create_issue(2, 20)).sequence;
    let sequence =
        cluster.commit_entry(3, "reversal", &json!({"kind": "reverse", "target_sequence": sequence})).sequence;
    let rows = String::from_iter((1..=2800).map(|card| format!("{card},issue,rice,1,{card}\n")));
    cluster.write_file("theft.csv", &format!("id,kind,item,qty,card\n{rows}"));
    expect_success(cluster.run_command_line(3, "import theft.csv --matching-rows book"));
    let height = cluster.apply_operation("undo", &format!("undo-depots 3 --after-sequence {}", sequence.unwrap()));
    assert!(std::fs::read_to_string(cluster.get_path("undo.json")).unwrap().contains("baskets"));
    let client = cluster.get_client(0);
    client.raise_height(height).unwrap();
    let get_used_quantity = |card: u64| {
        let allowances = client.get_household(card.into()).unwrap().allowances;
        allowances.into_iter().find(|allowance| allowance.item == "rice").unwrap().used
    };
    assert_eq!([1, 2, 3, 2800].map(get_used_quantity), [30, 0, 0, 0]);
}

#[test]
fn proposal_with_false_envelopes_is_not_published() {
    let cluster = TestCluster::start(4);
    expect_success(cluster.run_command_line(0, "admin propose rotate-link-key"));
    let mut file: Value = std::fs::read_to_string(cluster.get_path("proposal.json")).unwrap().parse().unwrap();
    let ciphertexts = &mut file["proposals"][0]["operation"]["rotate_link_key"]["rotation"]["ciphertexts"];
    *ciphertexts = format!("{}{}", &ciphertexts.as_str().unwrap()[..96], "0".repeat(32)).into();
    cluster.write_file("proposal.json", &file.to_string());
    expect_failure(cluster.run_command_line(0, "admin publish proposal.json"), "envelopes of the link key are false");
}

#[test]
fn change_after_which_nothing_would_commit_is_refused() {
    let cluster = TestCluster::start(4);
    let format_change = |name: &str, change: &str| {
        expect_success(cluster.run_offline(&format!("keygen --output {name}")));
        format!("{change} {name}.pub --link-keys {name}-keys.json")
    };
    cluster.apply_operation("fifth", &format_change("fifth", "add-depot"));
    cluster.apply_operation("sixth", &format_change("sixth", "add-depot"));
    for (name, change, expected) in
        [("seventh", "add-depot", "needs 5 of 7"), ("spare", "replace-key 1", "only 3 of them")]
    {
        let command_line = format!("admin propose {} --output {name}.json", format_change(name, change));
        expect_failure(cluster.run_command_line(0, &command_line), expected);
        assert!([".json", "-keys.json"].iter().all(|suffix| !cluster.get_path(&format!("{name}{suffix}")).exists()));
    }
    cluster.apply_operation("undo", "remove-depot 5");
}

#[test]
fn operation_that_the_ledger_would_reject_is_not_written() {
    let cluster = TestCluster::start(4);
    cluster.apply_operation("name", "set-depot-name 1 Ford");
    cluster.apply_operation("recall", "recall-lot amoxicillin K1 --effective-date 2098-01-01");
    cluster.write_file("unit.json", r#"{"code": "rice", "unit": "g"}"#);
    expect_success(cluster.run_offline("keygen --output officer"));
    for (change, expected) in [
        ("set-officers 2 officer.pub", "threshold"),
        ("set-officers 2 officer.pub --effective-date 2099-01-01", "threshold"),
        ("set-depot-name 2 ford", "ford"),
        ("set-item unit.json", "unit of rice cannot change"),
        ("recall-lot rice K1", "rice is not tracked by lot"),
        ("release-lot amoxicillin K1", "already has that recall status"),
        ("release-lot amoxicillin K1 --effective-date 2097-01-01", "already has that recall status"),
        ("clear-home-depot 17", "17"),
    ] {
        let output = cluster.run_command_line(0, &format!("admin propose {change} --output refused.json"));
        assert!(String::from_utf8_lossy(&output.stderr).contains("the ledger would reject"), "{output:?}");
        expect_failure(output, expected);
        assert!(!cluster.get_path("refused.json").exists(), "{change}");
    }
    cluster.apply_operation("release", "release-lot amoxicillin K1 --effective-date 2099-01-01");
}

#[test]
fn officers_read_units_and_names_that_the_ledger_confirms() {
    let cluster = TestCluster::start(5);
    cluster.apply_operation("name", "set-depot-name 4 Ford");
    let show_proposal = |name: &str| expect_success(cluster.run_offline(&format!("admin show {name}.json")));
    for (name, change, expected) in [
        ("ration", "set-ration beans --limit 10kg", "beans; each person may collect 10 kg (10000 g) per period"),
        ("suspension", "suspend-depots ford", "suspend Ford (index 4); replace the link key"),
        ("household", "set-household 7 3 --home-depot 4", "card 7 is for 3 persons; its home is Ford (index 4)"),
    ] {
        cluster.collect_warnings(name, change);
        assert!(show_proposal(name).contains(expected), "{}", show_proposal(name));
    }

    let text = std::fs::read_to_string(cluster.get_path("ration.json")).unwrap();
    cluster.write_file("altered.json", &text.replace(r#""unit": "g""#, r#""unit": "mg""#));
    let [fingerprint, altered_fingerprint] =
        ["ration", "altered"].map(|it| show_proposal(it).lines().nth(1).unwrap().to_owned());
    assert_ne!(fingerprint, altered_fingerprint);
    for (officer, key) in cluster.manifest().officer_keys.iter().enumerate() {
        let command_line = format!("admin sign altered.json --secret-key {} --output {officer}.sig", key.display());
        expect_success(cluster.run_offline(&command_line));
    }
    expect_failure(
        cluster.run_command_line(0, "admin submit altered.json 0.sig 1.sig"),
        "other units or names than the ledger's",
    );
}
