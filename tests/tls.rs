//! The commands, against a node that serves TLS.

mod fixture;

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use fixture::{BackgroundProcess, TestCluster, create_command, expect_failure, expect_success, wait_until};
use serde_json::Value;
use slotledger_client::Client;
use slotledger_node::Config;

/// Writes a self-signed certificate for 127.0.0.1 and its key, as `NAME.crt` and `NAME.key`.
fn write_certificate(directory: &Path, name: &str) {
    let certified_key = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(directory.join(format!("{name}.crt")), certified_key.cert.pem()).unwrap();
    let key_path = directory.join(format!("{name}.key"));
    fs::write(&key_path, certified_key.signing_key.serialize_pem()).unwrap();
    fs::set_permissions(key_path, fs::Permissions::from_mode(0o600)).unwrap();
}

#[test]
fn commands_work_over_tls_and_refuse_another_certificate() {
    let mut cluster = TestCluster::start(4);
    let node = cluster.manifest().nodes[0].clone();
    let config_path = Path::new(node.command.last().unwrap());
    let directory = config_path.parent().unwrap();
    cluster.kill_node(0).unwrap();
    ["tls", "other"].into_iter().for_each(|name| write_certificate(directory, name));
    let text = fs::read_to_string(config_path).unwrap();
    let configure_key = |key_file: &str| {
        fs::write(config_path, format!("{text}\n[tls]\ncertificate_file = \"tls.crt\"\nkey_file = \"{key_file}\"\n"))
            .unwrap();
        let mut command = create_command(directory);
        command.args(&node.command[1..]);
        command
    };
    expect_failure(configure_key("other.key").output().unwrap(), "does not fit");
    expect_failure(configure_key("node.key").output().unwrap(), "private key in PEM format");
    let _node_process = BackgroundProcess::start(&mut configure_key("tls.key"));
    let url = format!("https://{}", Config::load(config_path).unwrap().listen_address);
    let run_command = |url: &str, certificate: &str, arguments: &[&str]| {
        let mut command = create_command(directory);
        command.args(arguments).args(["--url", url, "--token", &node.token]);
        command.args(
            (!certificate.is_empty()).then(|| format!("--ca-certificate={}", directory.join(certificate).display())),
        );
        command.output().unwrap()
    };
    wait_until("the node is ready", || run_command(&url, "tls.crt", &["balance"]).status.success().then_some(()));

    let run_trusting = |arguments: &[&str]| expect_success(run_command(&url, "tls.crt", arguments));
    // Neither idle connections nor unfinished handshakes keep a client out.
    let connect = |first_bytes: &[u8]| {
        let mut connection = TcpStream::connect(url.trim_start_matches("https://")).unwrap();
        connection.write_all(first_bytes).map(|()| connection).unwrap()
    };
    let _idle_connections = Vec::from_iter((0..200).map(|index| connect(&[22][..index % 2])));
    run_trusting(&["submit", "write_off", "diesel", "20000"]);
    run_trusting(&["submit", "request_stock", "diesel", "2 drums"]);
    run_trusting(&["submit", "message", "--text", "=No fuel", "--counterparty", "2"]);
    assert!(run_trusting(&["messages", "--depot", "2"]).contains("=No fuel"));
    assert!(run_trusting(&["resupply", "requests"]).contains("400 l"));
    assert!(run_trusting(&["resupply", "plan"]).contains("diesel"));
    assert!(run_trusting(&["export", "register"]).starts_with("household,size,home_depot"));
    let register_path = directory.join("register.csv");
    let register_file = fs::File::create(&register_path).unwrap();
    register_file.set_permissions(fs::Permissions::from_mode(0o644)).unwrap();
    let mut command = create_command(directory);
    command.args(["export", "register", "--url", &url, "--token", &node.token, "--state-dir", "new-state"]);
    expect_success(
        command.current_dir(directory).args(["--ca-certificate", "tls.crt"]).stdout(register_file).output().unwrap(),
    );
    for name in ["register.csv", "new-state", "new-state/client.sqlite"] {
        assert_eq!(directory.join(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name} may have cards");
    }

    // The client has seen blocks that the ledger has given up.
    let client = Client::new(&url, &node.token).unwrap();
    let client = client.with_trusted_certificates(&fs::read(directory.join("tls.crt")).unwrap()).unwrap();
    client.attach_history(&directory.join("new-state/client.sqlite")).unwrap().raise_height(1_000_000).unwrap();
    let state_option = format!("--state-dir={}", directory.join("new-state").display());
    expect_failure(run_command(&url, "tls.crt", &["balance", &state_option]), "status --reset-height");
    run_trusting(&["status", "--reset-height", &state_option]);
    run_trusting(&["balance", &state_option]);

    let output = run_trusting(&["export", "movements"]);
    let pages = Vec::from_iter(output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(pages[0]["movements"][0]["quantity"], -20_000);
    let cursor = pages.last().unwrap()["cursor"].as_str().unwrap();
    assert!(run_trusting(&["export", "movements", "--after", cursor]).contains(r#""movements":[]"#));

    for certificate in ["other.crt", ""] {
        expect_failure(run_command(&url, certificate, &["submit", "receive", "rice", "5"]), "certificate");
    }
    expect_failure(run_command(&url, "node.pub", &["balance"]), "PEM");
    expect_failure(run_command(&node.url, "", &["balance"]), "no reply");
}
