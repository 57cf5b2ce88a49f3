//! `slotledger release create` and `slotledger release sign`. Neither needs a node.

use std::path::PathBuf;

use anyhow::ensure;
use slotledger_ceremony::files::read_json;
use slotledger_ceremony::read_secret_key;
use slotledger_ledger::Genesis;
use slotledger_release::{Release, Time, Version, parse_time};

use super::Report;

/// Write the release file, with the hash of every file in the directory
#[derive(clap::Args)]
pub struct CreateArguments {
    /// A directory with the executables slotledger-x86_64 and slotledger-aarch64, or one of them
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The genesis file of the ledger
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: PathBuf,
    /// When every depot switches, with the UTC offset, such as "2027-03-20 02:00 +08:00"
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    takeover_time: Time,
    /// The version of the executables
    #[arg(long, value_name = "VERSION", default_value = env!("CARGO_PKG_VERSION"))]
    release_version: Version,
}

/// As an officer, check a release directory and add a signature to it; this needs no node
#[derive(clap::Args)]
pub struct SignArguments {
    /// The release directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The officer's .key file
    #[arg(long = "secret-key", value_name = "FILE")]
    secret_key_path: PathBuf,
    /// The fingerprint that the organizer has given by voice
    #[arg(long, value_name = "FINGERPRINT")]
    fingerprint: String,
}

pub fn create_release(arguments: CreateArguments) -> anyhow::Result<Report> {
    let CreateArguments { directory, genesis_path, takeover_time, release_version } = arguments;
    let genesis: Genesis = read_json(&genesis_path)?;
    let release = Release::create(&directory, genesis.chain_id(), release_version, takeover_time)?;
    let explanation = "give the fingerprint to the officers, who pass it to `release sign`".into();
    Ok(Report { release: Some(release), state: "created", explanation })
}

pub fn sign_release(arguments: &SignArguments) -> anyhow::Result<Report> {
    let SignArguments { directory, secret_key_path, fingerprint } = arguments;
    let release = Release::read(directory)?;
    ensure!(
        release.compute_fingerprint().is_equal_to(fingerprint),
        "the release file in {} has the fingerprint {}, not {fingerprint}",
        directory.display(),
        release.compute_fingerprint()
    );
    let path = slotledger_release::sign_release(&release, directory, &read_secret_key(secret_key_path)?)?;
    Ok(Report { release: Some(release), state: "signed", explanation: format!("signed in {}", path.display()) })
}
