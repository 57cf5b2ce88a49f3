//! Runs every `sh` block of the operator pages, on machines that are directories.
//!
//! `tests/data/machine.sh` replaces the system's commands. If the test runs as root, the service's user is `nobody`.

mod fixture;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use fixture::{PROGRAM, get_stock, wait_until, wait_until_ready};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use serde_json::{Value, json};
use slotledger_client::Client;
use slotledger_cluster::find_free_addresses;
use slotledger_http_api::BlockReply;
use slotledger_node::Config;
use tempfile::TempDir;

const PAGES: [&str; 2] = [include_str!("../docs/operations.md"), include_str!("../docs/administration.md")];
const DEPOTS: [&str; 4] = ["hilltop", "lakeside", "mill-road", "riverside"];
const OFFICERS: [&str; 2] = ["amina", "bao"];
const NEW_MACHINE: &str = "spare";
const REGISTER: &str = "Card number;Household size;Home depot\r\nSV-0412-00731;3;Hilltop\r\n";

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
    fn create() -> Self {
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
        fs::write(directory.path().join("usb/register.csv"), REGISTER).unwrap();
        let sections = PAGES.iter().flat_map(|page| page.split("```sh\n").skip(1));
        let blocks = Vec::from_iter(sections.map(|section| section.split_once("```").unwrap().0));
        Self {
            directory,
            medium_address: UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap(),
            listen_addresses: find_free_addresses(DEPOTS.len() + 1).unwrap(),
            unused_blocks: BTreeSet::from_iter(blocks.clone()).into(),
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
            ("--base-port 7000", "--base-port 0".to_owned()),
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
    }
}

#[test]
fn every_procedure_of_the_manual_runs() {
    let deployment = Deployment::create();
    let [hilltop, lakeside, mill_road, riverside] = DEPOTS;
    deployment.start_ledger();
    deployment.run_block(&[hilltop], "token add");
    let client = deployment.connect_when_ready(hilltop);

    let output = deployment.run_block(&[hilltop], "submit receive");
    let rice_stock = 40 * 25_000 - 12_500 - 2 * 25_000 - 6000;
    assert!(output.contains("lot AX-7") && output.contains("931.5 kg"), "{output}");
    assert_eq!(get_stock(&client, 0, "rice"), rice_stock);
    let issue = client.get_entry("till-2/0041", 0).unwrap().unwrap();
    let entries: Value = client.read("/v1/entries", &[("card", "sv-0412-00731".into())]).unwrap();
    assert_eq!([&entries["entries"][0]["entry"]["kind"], &entries["entries"][1]["id"]], ["late_issue", "till-2/0041"]);
    let waybill = client.read::<Value>("/v1/waybills", &[]).unwrap()["waybills"][0].take();
    assert_eq!([&waybill["receiver_name"], &waybill["reference"]], ["Lakeside", "TRK-12"]);
    deployment.run_block(&[hilltop], "stocktake open");
    let sheet = fs::read_to_string(deployment.get_path("hilltop/stocktake.csv")).unwrap();
    assert!(sheet.contains("count,amoxicillin,AX-7,2099-07-31,,"), "{sheet}");

    let output = deployment.run_block(&[hilltop], "set-ration");
    let id = output.rsplit_once("\nproposal ").unwrap().1.lines().next().unwrap();
    fs::write(deployment.get_path("proposal-id"), id).unwrap();
    deployment.run_block(&OFFICERS[..1], "admin approve");
    assert!(deployment.run_block(&OFFICERS[1..], "admin approve").contains(r#"1 of 2 approvals: ["amina"]"#));
    let household: Value = client.read("/v1/households/SV-0412-00731", &[]).unwrap();
    assert_eq!(household["home_depot_name"], "Hilltop");
    assert_eq!(household["allowances"][0]["remaining"], 3 * 10_000 - 12_500 - 6000);

    // Lakeside loses its disk, and Riverside its node.
    deployment.run_block(&[hilltop], "export archive");
    deployment.run_script(lakeside, "systemctl stop slotledger; rm -r /var/lib/slotledger");
    deployment.run_block(&[lakeside], "useradd");
    assert!(deployment.run_block(&[lakeside], "slotledger restore").contains("height was 0"));
    let block: BlockReply = deployment.connect_when_ready(lakeside).get_block(issue.height.unwrap()).unwrap();
    let entry = &block.entries[issue.index.unwrap() as usize];
    assert_eq!(json!([entry.submitted_by, entry.entry.household]), json!(["Amina", "SV-0412-00731"]));

    deployment.run_script(riverside, "systemctl stop slotledger");
    deployment.run_block(&[NEW_MACHINE], "useradd");
    deployment.run_block(&[NEW_MACHINE], "keygen --output /etc");
    let output = deployment.commit_operation("replace-key");
    let fingerprint = output.split_once("must print the fingerprint ").unwrap().1.lines().next().unwrap();
    deployment.run_block(&[hilltop], "export archive");
    // At Lakeside this is the second `genesis join`.
    assert!(deployment.run_block(&[NEW_MACHINE, lakeside], "genesis join").contains(fingerprint));
    deployment.run_block(&[NEW_MACHINE], "slotledger restore");
    assert_eq!(get_stock(&deployment.connect_when_ready(NEW_MACHINE), 0, "rice"), rice_stock);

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

    assert!(deployment.run_block(&[lakeside], "daemon-reload").contains("ready at height"));
    deployment.run_block(&[hilltop], "cluster up");
    wait_until("the cluster is up", || deployment.get_path("hilltop/valley/cluster.json").exists().then_some(()));
    assert_eq!(deployment.unused_blocks.take(), BTreeSet::new(), "blocks that the test does not run");
}
