//! A distribution day and its audit, on real processes, through the commands that `docs/records.md` and
//! `docs/administration.md` describe.

use std::fs;
use std::thread;

use crate::fixture::{
    BackgroundProcess, TestCluster, commit_entry, create_command, expect_failure, expect_success, get_stock,
    wait_until, wait_until_ready,
};
use serde_json::{Value, json};
use slotledger_client::{Client, EntryReply};
use slotledger_cluster::find_free_addresses;
use slotledger_ledger::{CertifiedBlock, Date};
use slotledger_node::{Config, decode_history};
use slotledger_records::report::Month;

const FAMILY_CARD: u32 = 17;
const REPLACEMENT_CARD: u32 = 9017;
/// The sample catalog's 50 kg of rice per person, for a family of four.
const FAMILY_RATION: u64 = 200;
const RICE_PERIOD_DAYS: u16 = 30;

#[test]
fn depots_run_a_distribution_day_and_an_audit() {
    let mut story = Story { cluster: TestCluster::start(4), new_nodes: Vec::new() };
    story.import_register_and_opening_stock();
    story.serve_one_card_at_two_depots();
    story.retry_after_a_power_cut();
    story.reverse_a_typo_twice();
    story.replace_a_card();
    story.receive_a_short_delivery();
    story.recall_a_lot();
    story.replace_a_node_key();
    story.add_a_depot();
    let audit_date = story.cross_a_period_boundary();
    story.count_and_audit(audit_date);
}

struct Story {
    /// Nodes that joined after the genesis. They are declared first, so that they stop before the cluster does.
    new_nodes: Vec<BackgroundProcess>,
    cluster: TestCluster,
}

fn create_issue(household: u32, quantity: u64) -> Value {
    json!({"kind": "issue", "item": "rice", "quantity": quantity, "household": household})
}

#[track_caller]
fn expect_applied(reply: EntryReply) -> EntryReply {
    assert!(reply.is_applied(), "{reply:?}");
    reply
}

#[track_caller]
fn expect_rejected(reply: &EntryReply, expected_reason: &str) {
    assert!(reply.verdict.reason.as_ref().is_some_and(|reason| reason.contains(expected_reason)), "{reply:?}");
}

impl Story {
    fn import_register_and_opening_stock(&self) {
        let register = "\u{feff}Household register;;\r\n\r\nName;Card Number;Size\r\n#name;#id;#affected\r\n\
                        Amina;0017;4\r\nBao; 18 ;2\r\nChen;71;1\r\n;;\r\n";
        self.cluster.write_file("register.csv", register);
        expect_failure(
            self.cluster.run_command_line(0, "import register.csv --ignore-column Name --ignore-text"),
            "--proposal",
        );
        expect_success(self.cluster.run_command_line(0, "import register.csv --proposal register.json"));
        self.cluster.authorize_proposal("register");
        expect_rejected(
            &self.cluster.commit_entry(0, "stranger", &create_issue(99, 1)),
            "not in the household register",
        );

        let opening_stock = "Item;Counted;Lot;Expiry date;Reason code\nRice;40 bags;;;Opening\nDiesel;;;;\n\
                             Amoxicillin;300;AX-7;31/12/2099;opening\n";
        self.cluster.write_file("opening.csv", opening_stock);
        assert!(
            expect_success(
                self.cluster.run_command_line(0, "import opening.csv --has-unbooked-documents false --counted-at end")
            )
            .starts_with("2 applied, 0 imported earlier")
        );
        let reply = expect_applied(self.cluster.commit_entry(0, "first-issue", &create_issue(18, 10)));
        assert!(
            expect_success(self.cluster.run_command_line(0, "import opening.csv --source-by name"))
                .starts_with("0 applied, 2 imported earlier")
        );
        assert_eq!(self.get_rice_stock(0, &reply), 990);
    }

    fn serve_one_card_at_two_depots(&self) {
        let replies = thread::scope(|scope| {
            let threads = [1, 2].map(|depot| {
                let client = self.cluster.get_client(depot);
                scope.spawn(move || commit_entry(&client, "family", &create_issue(FAMILY_CARD, FAMILY_RATION)))
            });
            threads.map(|thread| thread.join().unwrap())
        });
        let winner_index = replies.iter().position(EntryReply::is_applied).unwrap();
        expect_rejected(&replies[1 - winner_index], &format!("collected at depot {} on", winner_index + 1));
    }

    fn retry_after_a_power_cut(&mut self) {
        let command_line = "submit issue rice 7 --household 18 --id before-power-cut --first-try --json";
        expect_success(self.cluster.run_command_line(0, &format!("{command_line} --no-wait")));
        self.cluster.get_node_indexes().for_each(|index| self.cluster.kill_node(index).unwrap());
        self.cluster.get_node_indexes().for_each(|index| self.cluster.start_node(index).unwrap());
        self.cluster.get_node_indexes().for_each(|index| self.cluster.wait_until_ready(index));
        expect_applied(serde_json::from_str(&expect_success(self.cluster.run_command_line(0, command_line))).unwrap());
        // A depot's entries commit in order, so a duplicate would precede this one.
        let reply = expect_applied(self.cluster.commit_entry(0, "after-power-cut", &create_issue(18, 3)));
        assert_eq!(self.get_rice_stock(0, &reply), 980);
    }

    fn reverse_a_typo_twice(&self) {
        let typo = expect_applied(self.cluster.commit_entry(0, "typo", &create_issue(71, 50)));
        let reversal = json!({"kind": "reverse", "target_sequence": typo.sequence, "reason_code": "entry_error"});
        expect_applied(self.cluster.commit_entry(0, "reversal", &reversal));
        let reply = self.cluster.commit_entry(0, "second-reversal", &reversal);
        expect_rejected(&reply, "already reversed");
        assert_eq!(self.get_rice_stock(0, &reply), 980);
        let household: Value = self.cluster.get_client(0).read("/v1/households/71", &[]).unwrap();
        assert_eq!(household["allowances"][0]["remaining"], 50);
    }

    fn replace_a_card(&self) {
        let replacement = json!({"kind": "replace_card", "household": FAMILY_CARD, "new_card": REPLACEMENT_CARD});
        expect_applied(self.cluster.commit_entry(1, "replacement", &replacement));
        expect_rejected(&self.cluster.commit_entry(2, "old-card", &create_issue(FAMILY_CARD, 1)), "was replaced");
        expect_rejected(
            &self.cluster.commit_entry(2, "new-card", &create_issue(REPLACEMENT_CARD, 1)),
            "0 kg of rice left",
        );
    }

    fn receive_a_short_delivery(&self) {
        let transfer = json!({"kind": "transfer", "item": "rice", "quantity": 100, "counterparty": 3});
        let waybill = expect_applied(self.cluster.commit_entry(0, "truck", &transfer)).sequence;
        let confirmation = json!({
            "kind": "confirm", "item": "rice", "quantity": 96, "counterparty": 0, "waybill": waybill, "loss_reason": "missing",
        });
        let reply = expect_applied(self.cluster.commit_entry(3, "arrival", &confirmation));
        assert_eq!([0, 3].map(|depot| self.get_rice_stock(depot, &reply)), [880, 100_096]);
    }

    fn recall_a_lot(&self) {
        let issue =
            json!({"kind": "issue", "item": "amoxicillin", "quantity": 10, "recipient": "clinic-1", "lot": "AX-7"});
        expect_applied(self.cluster.commit_entry(0, "before-recall", &issue));
        self.cluster.apply_operation("recall", "recall-lot amoxicillin AX-7");
        expect_rejected(&self.cluster.commit_entry(0, "after-recall", &issue), "recalled");
    }

    fn replace_a_node_key(&mut self) {
        expect_success(self.cluster.run_offline("keygen --output spare"));
        let change_height =
            self.cluster.apply_operation("replace", "replace-key 3 spare.pub --link-keys spare-link-keys.json");

        // The stolen node keeps running with the old key. Whatever it answers, the ledger must ignore it.
        let theft = json!({"kind": "write_off", "item": "rice", "quantity": 5000});
        let _ = self.cluster.get_client(3).submit_entry("theft", &theft, 0);
        for round in 0..3 {
            expect_applied(self.cluster.commit_entry(1, &format!("after-theft-{round}"), &create_issue(18, 1)));
        }
        let blocks = self.fetch_blocks(change_height + 1);
        assert!(blocks.len() >= 2, "{blocks:?}");
        for CertifiedBlock { block, certificate, .. } in blocks {
            assert!(block.batches.iter().all(|batch| batch.depot != 3), "{block:?}");
            assert!(!certificate.aggregate.signers.contains(3), "{certificate:?}");
        }
        let reply = self.cluster.get_client(3).get_entry("theft", 0);
        assert!(!reply.is_ok_and(|reply| reply.is_some_and(|reply| reply.is_applied())));
        // The mark of the stolen node outlasts it, and must not keep the officers from adding a depot.
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(120);
        while self.cluster.get_client(0).get_status().unwrap().depots[3].condition
            != slotledger_http_api::DepotCondition::OldKey
        {
            assert!(std::time::Instant::now() < deadline, "depot 3 is not reported as old_key");
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
        self.cluster.kill_node(3).unwrap();

        let client = self.start_new_node("spare");
        expect_applied(commit_entry(&client, "new-key", &create_issue(18, 6)));
        assert_eq!(get_stock(&client, 3, "rice"), 100_090);
    }

    fn add_a_depot(&mut self) {
        expect_success(self.cluster.run_offline("keygen --output fifth"));
        self.cluster.apply_operation("add", "add-depot fifth.pub --link-keys fifth-link-keys.json");
        let client = self.start_new_node("fifth");
        expect_applied(commit_entry(
            &client,
            "delivery",
            &json!({"kind": "receive", "item": "rice", "quantity": "2 bags"}),
        ));
        assert_eq!(get_stock(&client, 4, "rice"), 50);
    }

    fn cross_a_period_boundary(&self) -> Date {
        // Two more days make it another calendar month as well.
        let date = self.cluster.directory().genesis().parameters().start_date.add_days(RICE_PERIOD_DAYS + 2);
        self.cluster.apply_operation("date", &format!("set-date {date}"));
        expect_success(self.cluster.run_command_line(0, &format!("date set {date} 12:00")));
        expect_applied(self.cluster.commit_entry(0, "next-period", &create_issue(REPLACEMENT_CARD, FAMILY_RATION)));
        date
    }

    fn count_and_audit(&self, date: Date) {
        self.cluster
            .write_file("count.csv", "id,kind,item,quantity,reason_code\nclosing,count,rice,675,scooping loss\n");
        expect_success(
            self.cluster
                .run_command_line(0, "import count.csv --source-by id --has-unbooked-documents false --counted-at end"),
        );
        expect_success(self.cluster.run_command_line(0, "export archive ledger.archive"));
        let receipt = expect_success(self.cluster.run_command_line(0, "export receipt --id next-period"));

        // The auditor's directory has the files and no access to a node.
        let directory = self.cluster.get_path("auditor");
        fs::create_dir(&directory).unwrap();
        fs::copy(&self.cluster.manifest().genesis, directory.join("genesis.json")).unwrap();
        let mut archive = fs::read(self.cluster.get_path("ledger.archive")).unwrap();
        fs::write(directory.join("ledger.archive"), &archive).unwrap();
        fs::write(directory.join("receipt.json"), &receipt).unwrap();
        let run_audit = |command_line: &str| create_command(&directory).args(command_line.split(' ')).output().unwrap();
        let read_json =
            |command_line: &str| -> Value { serde_json::from_str(&expect_success(run_audit(command_line))).unwrap() };

        let verified = read_json("verify ledger.archive --genesis genesis.json --all-certificates --json");
        assert_eq!(verified["committee_change_heights"].as_array().unwrap().len(), 2);
        let claim = read_json("verify receipt.json --genesis genesis.json --json");
        assert_eq!(
            (&claim["entry"], &claim["is_applied"]),
            (&create_issue(REPLACEMENT_CARD, FAMILY_RATION), &json!(true))
        );
        let position = format!("--height {} --index {}", claim["height"], claim["index"]);
        assert_eq!(expect_success(run_audit(&format!("export receipt --archive ledger.archive {position}"))), receipt);

        let month = Month::from(date);
        let report = expect_success(run_audit(&format!("report monthly ledger.archive --month {month} --depot 0")));
        assert!(report.contains(&format!("\n{month},0,rice,kg,880,0,0,0,200,0,-5,675,0,0,0,{date},")), "{report}");
        let card = read_json("report stock-card ledger.archive --depot 0 --item rice --json");
        let balances: Vec<_> = card["rows"].as_array().unwrap().iter().map(|row| &row["balance"]).collect();
        assert_eq!(balances, [1000, 990, 983, 980, 930, 980, 880, 680, 675]);
        let entries = expect_success(run_audit("export entries ledger.archive --depot 3"));
        assert_eq!(entries.lines().count(), 3, "expected the header, the confirmation and one issue: {entries}");

        let altered_height = claim["height"].as_u64().unwrap();
        let encoding = self.fetch_blocks(altered_height)[0].to_bytes();
        let offset = archive.windows(encoding.len()).position(|window| window == encoding).unwrap();
        archive[offset + 7] ^= 1;
        fs::write(directory.join("ledger.archive"), archive).unwrap();
        let expected_message = format!("first bad height is {altered_height}:");
        expect_failure(run_audit("verify ledger.archive --genesis genesis.json"), &expected_message);
        fs::write(directory.join("receipt.json"), receipt.replace("\"quantity\": 200", "\"quantity\": 201")).unwrap();
        expect_failure(run_audit("verify receipt.json --genesis genesis.json"), &expected_message);
    }

    /// Configures the node with the key `NAME.key`, restores it from an archive, starts it and waits until it is ready.
    fn start_new_node(&mut self, name: &str) -> Client {
        let manifest = self.cluster.manifest();
        let (genesis, medium_address) = (manifest.genesis.display(), manifest.medium_address);
        let listen_address = find_free_addresses(1).unwrap()[0];
        expect_success(self.cluster.run_offline(&format!(
            "genesis join --genesis {genesis} --link-keys {name}-link-keys.json --secret-key {name}.key \
             --medium-address {medium_address} --listen-address {listen_address} --output {name}"
        )));
        expect_success(self.cluster.run_command_line(0, "export archive ledger.archive"));
        let config_file = format!("{name}/node.toml");
        let summary =
            expect_success(self.cluster.run_offline(&format!("restore ledger.archive --config {config_file}")));
        assert!(summary.contains("was 0 and is now"), "{summary}");
        let mut command = create_command(&self.cluster.get_path(""));
        self.new_nodes.push(BackgroundProcess::start(command.args(["node", "--config", &config_file])));
        let config = Config::load(&self.cluster.get_path(&config_file)).unwrap();
        let client = Client::new(&format!("http://{listen_address}"), &config.tokens[0].token).unwrap();
        wait_until_ready(&client);
        client
    }

    /// Returns node 0's blocks from `from_height` up to at least the height that node 1 has.
    fn fetch_blocks(&self, from_height: u64) -> Vec<CertifiedBlock> {
        let client = self.cluster.get_client(0);
        client.raise_height(self.cluster.get_client(1).get_status().unwrap().height).unwrap();
        let query = [("from_height", from_height.to_string())];
        let response = wait_until("node 0 serves its history", || client.read_raw("/v1/history", &query).ok());
        decode_history(&response.into_body().read_to_vec().unwrap()).unwrap()
    }

    fn get_rice_stock(&self, depot: u16, after: &EntryReply) -> u64 {
        self.cluster.get_stock(0, depot, "rice", after.height.unwrap())
    }
}
