//! `slotledger release verify`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::Deserialize;
use slotledger_crypto::Digest;
use slotledger_ledger::Officers;
use slotledger_release::{Release, Version, verify_signatures};

use super::Report;
use crate::connection::ConnectionArguments;

/// Check a release directory against the officers that a node knows; this changes nothing
#[derive(clap::Args)]
pub struct Arguments {
    /// The release directory
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// The fields of the node's replies that every release has, since the node may run an earlier one.
#[derive(Deserialize)]
struct NodeIdentity {
    #[serde(with = "hex")]
    chain_id: Digest,
    software_version: String,
    height: u64,
    state: String,
}

#[derive(Deserialize)]
struct Administration {
    officers: Officers,
}

/// A release file that enough of the node's officers have signed.
pub struct SignedRelease {
    pub release: Release,
    /// How many officers have signed, and how recent the node's list of them is.
    pub signer_summary: String,
    /// The version that the node runs.
    pub running_version: Version,
}

impl Arguments {
    pub fn read_signed_release(&self) -> anyhow::Result<SignedRelease> {
        let release = Release::read(&self.directory)?;
        // A node that has missed a takeover is cut off. The client's history belongs to the installed release.
        let client = self.connection.create_client()?.with_stale_reads(true);
        let identity: NodeIdentity = client.read_status().context("cannot ask the node for its ledger")?;
        ensure!(
            release.manifest().chain_id == identity.chain_id,
            "the release is for the chain {}, but the node has the chain {}",
            hex::encode(release.manifest().chain_id),
            hex::encode(identity.chain_id)
        );
        ensure!(
            identity.height > 0,
            "the node has no block, so it knows only the officers of the genesis, who may have been replaced; let it catch \
             up, or run `slotledger restore`"
        );
        let Administration { officers } = client.read_admin_view().context("cannot ask the node for its officers")?;
        let signer_count = verify_signatures(&release, &self.directory, &officers)?;
        let running_version = identity.software_version.parse().context("the node's software_version is invalid")?;
        let NodeIdentity { height, state, .. } = identity;
        let signer_summary =
            format!("{signer_count} officers have signed the release, by the node's list at height {height} ({state})");
        Ok(SignedRelease { release, signer_summary, running_version })
    }
}

pub fn run(arguments: &Arguments) -> anyhow::Result<Report> {
    let SignedRelease { release, signer_summary, .. } = arguments.read_signed_release()?;
    release.check_files(&arguments.directory)?;
    let explanation = format!("{signer_summary}, and every file has its hash");
    Ok(Report { release: Some(release), state: "verified", explanation })
}
