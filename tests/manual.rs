//! Runs every `sh` block of the tutorial and the operator pages, on machines that are directories.
//!
//! `tests/data/machine.sh` replaces the system's commands. If the test runs as root, the service's user is `nobody`.

mod fixture;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use fixture::{PROGRAM, get_stock, reserve_medium_address, wait_until, wait_until_ready};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use serde_json::{Value, json};
use slotledger_client::Client;
use slotledger_cluster::find_free_addresses;
use slotledger_http_api::BlockReply;
use slotledger_node::Config;
use tempfile::TempDir;

const TUTORIAL: &str = include_str!("../docs/tutorial.md");
const DEPLOYMENT: &str = include_str!("../docs/deployment.md");
const INSTALLATION: &str = include_str!("../docs/installation.md");
const OPERATIONS: &str = include_str!("../docs/operations.md");
const ADMINISTRATION: &str = include_str!("../docs/administration.md");
const DEPOTS: [&str; 4] = ["hilltop", "lakeside", "mill-road", "riverside"];
const OFFICERS: [&str; 2] = ["amina", "bao"];
const NEW_MACHINE: &str = "spare";
const LOG_TAIL_LINE_COUNT: usize = 20;
/// In g, after the first distribution day.
const RICE_STOCK: u64 = 40 * 25_000 - 12_500 - 2 * 25_000 - 6000;

/// Returns the content of each code block of `page` that is marked as `language`.
fn list_blocks(page: &'static str, language: &str) -> Vec<&'static str> {
    let fence = format!("```{language}\n");
    Vec::from_iter(page.split(&fence).skip(1).map(|section| section.split_once("```").unwrap().0))
}

/// Returns the rest of the line of `output` after the last `prefix`.
fn find_value<'a>(output: &'a str, prefix: &str) -> &'a str {
    output.rsplit_once(prefix).unwrap().1.lines().next().unwrap()
}

struct Deployment {
    directory: TempDir,
    medium_address: SocketAddr,
    /// By index in [`DEPOTS`], and then that of any other machine.
    listen_addresses: Vec<SocketAddr>,
    blocks: Vec<&'static str>,
    unused_blocks: RefCell<BTreeSet<&'static str>>,
    /// The process groups of the scripts that left a process running.
    process_groups: RefCell<Vec<Pid>>,
}

impl Deployment {
    /// `tested_pages` are the pages whose blocks [`Self::assert_all_blocks_ran`] requires.
    fn create(tested_pages: &[&'static str]) -> Self {
        let directory = tempfile::Builder::new().permissions(Permissions::from_mode(0o755)).tempdir().unwrap();
        let create_directory = |path: &str| fs::create_dir_all(directory.path().join(path)).unwrap();
        ["bin", "usb/depots", "usb/officers"].into_iter().for_each(create_directory);
        for machine in DEPOTS.iter().chain(&OFFICERS).chain([&NEW_MACHINE]) {
            for path in ["etc/systemd/system", "var/lib", "var/tmp", "target/release"] {
                create_directory(&format!("{machine}/{path}"));
            }
            let root = directory.path().join(machine);
            symlink(PROGRAM, root.join("target/release/slotledger")).unwrap();
            symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/deploy"), root.join("deploy")).unwrap();
        }
        fs::write(directory.path().join("usb/catalog.toml"), include_str!("../deploy/catalog.toml")).unwrap();
        let register = String::from_iter(list_blocks(DEPLOYMENT, "csv")[0].split_inclusive('\n').map(str::trim_start));
        fs::write(directory.path().join("usb/register.csv"), register).unwrap();
        let mut blocks = [DEPLOYMENT, OPERATIONS, ADMINISTRATION].map(|page| list_blocks(page, "sh")).concat();
        // `tests/release.rs` runs the other blocks of this page.
        blocks.extend(list_blocks(INSTALLATION, "sh").into_iter().filter(|block| block.contains("useradd")));
        Self {
            directory,
            medium_address: reserve_medium_address(),
            listen_addresses: find_free_addresses(DEPOTS.len() + 1).unwrap(),
            unused_blocks: BTreeSet::from_iter(tested_pages.iter().flat_map(|page| list_blocks(page, "sh"))).into(),
            blocks,
            process_groups: RefCell::default(),
        }
    }

    fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    fn get_listen_address(&self, machine: &str) -> SocketAddr {
        self.listen_addresses[DEPOTS.iter().position(|depot| *depot == machine).unwrap_or(DEPOTS.len())]
    }

    /// Returns the newest supervisor token of `machine`.
    fn get_token(&self, machine: &str) -> Option<String> {
        let config = Config::load(&self.get_path(machine).join("etc/slotledger/node.toml")).ok()?;
        Some(config.tokens.into_iter().max_by_key(|token| token.role)?.token)
    }

    fn connect(&self, machine: &str) -> Client {
        let url = format!("http://{}", self.get_listen_address(machine));
        Client::new(&url, &self.get_token(machine).unwrap()).unwrap()
    }

    fn connect_when_ready(&self, machine: &str) -> Client {
        let client = self.connect(machine);
        wait_until_ready(&client);
        client
    }

    /// Runs the one block that contains `text` on each of `machines`, and returns the last output.
    #[track_caller]
    fn run_block(&self, machines: &[&str], text: &str) -> String {
        let matches = Vec::from_iter(self.blocks.iter().filter(|block| block.contains(text)));
        assert_eq!(matches.len(), 1, "blocks with {text:?}");
        self.unused_blocks.borrow_mut().remove(matches[0]);
        Vec::from_iter(machines.iter().map(|machine| self.run_script(machine, matches[0]))).pop().unwrap()
    }

    /// Runs `script` with the paths and addresses of `machine`.
    fn run_script(&self, machine: &str, script: &str) -> String {
        // Officers use the first depot's node.
        let node = if OFFICERS.contains(&machine) { DEPOTS[0] } else { machine };
        let (root, listen_address) = (self.get_path(machine), self.get_listen_address(node));
        let replacements = [
            (" /etc/", r#" "$ROOT"/etc/"#.to_owned()),
            (" /var/", r#" "$ROOT"/var/"#.to_owned()),
            ("/usr/local/bin", self.get_path("bin").display().to_string()),
            ("/media/usb", self.get_path("usb").display().to_string()),
            ("127.0.0.1:7000", self.medium_address.to_string()),
            ("127.0.0.1:7001", listen_address.to_string()),
        ];
        let script = replacements.iter().fold(script.to_owned(), |script, (old, new)| script.replace(old, new));
        let log = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        let open_log = || File::options().append(true).open(&log).unwrap();
        let mut child = Command::new("bash")
            .args(["-euc", &format!("{}\n{script}", include_str!("data/machine.sh"))])
            .env("PATH", format!("{}:{}", self.get_path("bin").display(), std::env::var("PATH").unwrap()))
            .envs([("ROOT", &root), ("SLOTLEDGER_STATE_DIR", &root)])
            .env("SLOTLEDGER_CONFIG", root.join("etc/slotledger/node.toml"))
            .env("SLOTLEDGER_URL", format!("http://{listen_address}"))
            .env("SLOTLEDGER_TOKEN", self.get_token(node).unwrap_or_default())
            .env("HEIGHT", fs::read_to_string(self.get_path("height")).unwrap_or_default())
            .env("ID", fs::read_to_string(self.get_path("proposal-id")).unwrap_or_default())
            .env("NAME", machine)
            .current_dir(&root)
            .stdout(open_log())
            .stderr(open_log())
            .process_group(0)
            .spawn()
            .unwrap();
        self.process_groups.borrow_mut().push(Pid::from_child(&child));
        wait_until(&script, || child.try_wait().unwrap());
        self.process_groups.borrow_mut().retain(|&group| test_kill_process_group(group).is_ok());
        let output = fs::read_to_string(&log).unwrap();
        assert!(child.wait().unwrap().success(), "at {machine}:\n{script}\n{output}");
        output
    }

    fn start_ledger(&self) {
        self.run_block(&DEPOTS, "useradd");
        self.run_block(&DEPOTS[..1], "slotledger medium");
        self.run_block(&DEPOTS, "keygen --output /etc");
        self.run_block(&OFFICERS, "keygen --output officer");
        let output = self.run_block(&DEPOTS[..1], "genesis create");
        let fingerprint = output.split_whitespace().last().unwrap();
        assert!(self.run_block(&DEPOTS, "genesis join").contains(fingerprint), "{output}");
        self.run_block(&DEPOTS, "systemctl enable");
        assert!(self.run_block(&DEPOTS, "--role supervisor").contains("ready at height"));
    }

    /// Books the first distribution day at the first depot. Returns the output of its evening.
    fn distribute_rations(&self) -> String {
        self.run_block(&DEPOTS[..1], "submit receive");
        assert!(self.run_block(&DEPOTS[..1], "submit issue").contains("lot AX-7"));
        self.run_block(&DEPOTS[..1], "submit late_issue")
    }

    /// Publishes at the first depot with the block that contains `text`, and approves. Returns the first output.
    fn approve_operation(&self, text: &str) -> String {
        let output = self.run_block(&DEPOTS[..1], text);
        fs::write(self.get_path("proposal-id"), find_value(&output, "\nproposal ")).unwrap();
        self.run_block(&OFFICERS[..1], "admin approve");
        assert!(self.run_block(&OFFICERS[1..], "admin approve").contains(r#"1 of 2 approvals: ["amina"]"#));
        output
    }

    /// Starts the node of [`NEW_MACHINE`] from an archive. `proposal_output` has the fingerprint of its link key.
    fn start_new_machine(&self, proposal_output: &str) {
        let fingerprint = find_value(proposal_output, "must print the fingerprint ");
        self.run_block(&DEPOTS[..1], "export archive /media");
        assert!(self.run_block(&[NEW_MACHINE], "genesis join").contains(fingerprint));
        self.run_block(&[NEW_MACHINE], "   sudo -u slotledger slotledger restore");
        self.run_block(&[NEW_MACHINE], "systemctl enable");
        self.run_block(&[NEW_MACHINE], "--role supervisor");
    }

    fn assert_all_blocks_ran(&self) {
        assert_eq!(self.unused_blocks.take(), BTreeSet::new(), "blocks that the test does not run");
    }

    /// Proposes at the first depot with the block that contains `text`, signs and submits. Returns the first output.
    fn commit_operation(&self, text: &str) -> String {
        let output = self.run_block(&DEPOTS[..1], text);
        self.run_block(&OFFICERS, "admin sign");
        self.run_block(&DEPOTS[..1], "admin submit");
        output
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for group in self.process_groups.take() {
            let _ = kill_process_group(group, Signal::KILL);
        }
        // No script shows why a background process has exited.
        for machine in DEPOTS.iter().chain([&NEW_MACHINE]).filter(|_| std::thread::panicking()) {
            for name in ["medium.log", "service.log"] {
                let log = fs::read_to_string(self.get_path(machine).join(name)).unwrap_or_default();
                let skipped_count = log.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT);
                log.lines().skip(skipped_count).for_each(|line| eprintln!("{machine}/{name}: {line}"));
            }
        }
    }
}

#[test]
fn tutorial_prints_its_outputs() {
    let deployment = Deployment::create(&[]);
    deployment.run_block(&DEPOTS[..1], "useradd");
    let mut script = list_blocks(TUTORIAL, "sh").concat().replace("--base-port 7000", "--base-port 0");
    for line_number in 1..=4 {
        let url_command = format!(r#"$(grep '"url"' valley/cluster.json | sed -n {line_number}p | cut -d'"' -f4)"#);
        script = script.replace(&format!("http://127.0.0.1:700{line_number}"), &url_command);
    }
    // One of the tutorial's issues is rejected, so its shell does not exit on an error.
    let output = deployment.run_script(DEPOTS[0], &format!("set +e\n{script}"));

    let mut remaining_output = output.as_str();
    for expected in list_blocks(TUTORIAL, "text").concat().lines().flat_map(|line| line.split("...")) {
        let split = remaining_output.split_once(expected);
        remaining_output = split.unwrap_or_else(|| panic!("{expected:?} is missing or out of order in:\n{output}")).1;
    }
    assert_eq!(output.matches("error:").count(), 1, "{output}");
}

#[test]
fn deployment_guide_leads_to_the_monthly_reports() {
    let deployment = Deployment::create(&[DEPLOYMENT]);
    let hilltop = DEPOTS[0];
    deployment.start_ledger();
    // The genesis has the register's cards.
    deployment.run_script(
        hilltop,
        "stat -c %a /media/usb/genesis.json /etc/slotledger/genesis.json | uniq | diff - <(echo 600)",
    );
    let client = deployment.connect(hilltop);
    assert!(deployment.run_block(&[hilltop], "slotledger survey").contains("of 4 depots"));
    deployment.approve_operation("set-coordinators");
    assert_eq!(client.read::<Value>("/v1/admin", &[]).unwrap()["coordinators"], json!([0, 1, 2]));

    deployment.run_block(&[NEW_MACHINE], "useradd");
    deployment.run_block(&[NEW_MACHINE], "keygen --output /etc");
    deployment.run_script(NEW_MACHINE, "mkdir /media/usb/wave; mv /media/usb/depots/spare.pub /media/usb/wave");
    deployment.start_new_machine(&deployment.approve_operation("add-depots"));
    let committee: Value = deployment.connect(NEW_MACHINE).read("/v1/committee", &[]).unwrap();
    assert_eq!(committee["quorum"], 4);

    let output = deployment.distribute_rations();
    assert!(output.contains("931.5 kg"), "{output}");
    assert_eq!(get_stock(&client, 0, "rice"), RICE_STOCK);
    let entries: Value = client.read("/v1/entries", &[("card", "sv-0412-00731".into())]).unwrap();
    assert_eq!(
        [&entries["entries"][0]["entry"]["kind"], &entries["entries"][1]["id"]],
        ["late_issue", "@0-till-2/0041"]
    );
    let waybill = client.read::<Value>("/v1/waybills", &[]).unwrap()["waybills"][0].take();
    assert_eq!([&waybill["receiver_name"], &waybill["reference"]], ["Lakeside", "TRK-12"]);

    deployment.run_block(&[hilltop], "stocktake open");
    let sheet_path = deployment.get_path("hilltop/stocktake.csv");
    let sheet = fs::read_to_string(&sheet_path).unwrap();
    let row = "count,amoxicillin,AX-7,2099-07-31,";
    fs::write(sheet_path, sheet.replace(&format!("{row},"), &format!("{row}390,"))).unwrap();
    deployment.run_block(&[hilltop], "import stocktake.csv");
    assert_eq!(get_stock(&client, 0, "amoxicillin"), 390, "{sheet}");

    assert!(deployment.run_block(&[hilltop], "report monthly").contains("valid up to height"));
    let read_report = |name: &str| fs::read_to_string(deployment.get_path(&format!("usb/{name}.csv"))).unwrap();
    assert!(read_report("monthly").contains(&format!(",{RICE_STOCK},")));
    assert!(["late_issue", "count_difference"].iter().all(|kind| read_report("exceptions").contains(kind)));
    deployment.assert_all_blocks_ran();
}

#[test]
fn every_procedure_of_operators_and_officers_runs() {
    let deployment = Deployment::create(&[OPERATIONS, ADMINISTRATION]);
    let [hilltop, lakeside, mill_road, riverside] = DEPOTS;
    deployment.start_ledger();
    deployment.run_block(&[hilltop], "token revoke");
    let client = deployment.connect(hilltop);
    deployment.distribute_rations();
    let issue = client.get_entry("@0-till-2/0041", 0).unwrap().unwrap();

    deployment.approve_operation("set-ration");
    let household: Value = client.read("/v1/households/SV-0412-00731", &[]).unwrap();
    assert_eq!(household["home_depot_name"], "Hilltop");
    assert_eq!(household["allowances"][0]["remaining"], 3 * 10_000 - 12_500 - 6000);

    // Lakeside loses its disk, and Riverside its node.
    deployment.run_block(&[hilltop], "export archive /media");
    deployment.run_script(lakeside, "systemctl stop slotledger; rm -r /var/lib/slotledger");
    deployment.run_block(&[lakeside], "useradd");
    assert!(deployment.run_block(&[lakeside], "systemctl stop").contains("height was 0"));
    let block: BlockReply = deployment.connect_when_ready(lakeside).get_block(issue.height.unwrap()).unwrap();
    let entry = &block.entries[issue.index.unwrap() as usize];
    assert_eq!(json!([entry.submitted_by, entry.entry.household]), json!(["Chidi", "SV-0412-00731"]));

    deployment.run_script(riverside, "systemctl stop slotledger");
    deployment.run_block(&[NEW_MACHINE], "useradd");
    deployment.run_block(&[NEW_MACHINE], "keygen --output /etc");
    let output = deployment.commit_operation("replace-key");
    deployment.start_new_machine(&output);
    // At Lakeside this is the second `genesis join`.
    let fingerprint = find_value(&output, "must print the fingerprint ");
    assert!(deployment.run_block(&[lakeside], "genesis join").contains(fingerprint));
    assert_eq!(get_stock(&deployment.connect(NEW_MACHINE), 0, "rice"), RICE_STOCK);

    // Two of the four depots lose their disks.
    for machine in [lakeside, mill_road] {
        deployment.run_script(machine, "systemctl stop slotledger; rm /var/lib/slotledger/*");
    }
    let read_log = || fs::read_to_string(deployment.get_path("hilltop/service.log")).unwrap();
    let log_bytes = read_log().len();
    wait_until("the stall is logged", || read_log()[log_bytes..].contains("commits have stalled").then_some(()));
    let height = client.get_status().unwrap().height;
    fs::write(deployment.get_path("height"), height.to_string()).unwrap();
    // The node waits until it has heard Mill Road.
    deployment.run_script(mill_road, "systemctl start slotledger");
    assert!(deployment.run_block(&[lakeside], "resume_height").contains("ready at height"));

    // Lakeside loses its disk again, while Riverside is off.
    deployment.connect_when_ready(mill_road);
    deployment.run_script(NEW_MACHINE, "systemctl stop slotledger");
    deployment.run_script(lakeside, "systemctl stop slotledger; rm /var/lib/slotledger/*");
    wait_until("the ledger stalls", || client.get_status().ok().filter(|status| !status.is_ready()));
    let heights = [hilltop, mill_road].map(|machine| deployment.connect(machine).get_status().unwrap().height);
    fs::write(deployment.get_path("height"), heights[0].max(heights[1]).to_string()).unwrap();
    deployment.run_block(&[lakeside], "options.absent = ");
    assert!(deployment.run_block(&[lakeside], "resume_height").contains("ready at height"));
    for expected in [r#""message":"leader changed","leader":"#, r#""reason":"First""#, r#""replaced_depots":"[3]""#] {
        assert!(read_log().contains(expected), "the log lacks {expected}");
    }

    deployment.assert_all_blocks_ran();
}
