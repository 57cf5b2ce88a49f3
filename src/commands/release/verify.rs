//! `slotledger release verify`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use slotledger_ledger::{Date, UtcOffset};
use slotledger_node::{Config, read_certified_state};
use slotledger_release::{Release, verify_signatures};

use super::Report;

/// On a node's host, check a release directory against the officers in that node's data; this changes nothing
#[derive(clap::Args)]
pub struct Arguments {
    /// The release directory
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    /// The node's configuration file
    #[arg(
        long = "config",
        env = "SLOTLEDGER_CONFIG",
        value_name = "FILE",
        default_value = "/etc/slotledger/node.toml"
    )]
    pub config_path: PathBuf,
    /// Has no effect, since any process may answer at a port
    #[arg(long, aliases = ["token", "state-dir", "ca-certificate"], hide = true)]
    url: Vec<String>,
}

/// A release file that enough of the ledger's officers have signed.
pub struct SignedRelease {
    pub release: Release,
    /// How many officers have signed, and how recent the node's list of them is.
    pub signer_summary: String,
    pub config: Config,
    /// The ledger's date in the state that has that list.
    pub ledger_date: Date,
    pub utc_offset: UtcOffset,
}

impl Arguments {
    pub fn read_signed_release(&self) -> anyhow::Result<SignedRelease> {
        let release = Release::read(&self.directory)?;
        let config = Config::load(&self.config_path)
            .context("the officers are read from a node's data, so run this as root on a node's host")?;
        let genesis = config.load_genesis()?;
        ensure!(
            release.manifest().chain_id == genesis.chain_id(),
            "the release is for the chain {}, but the node has the chain {}",
            hex::encode(release.manifest().chain_id),
            hex::encode(genesis.chain_id())
        );
        let ledger = read_certified_state(&config.data_dir, &genesis, config.index)
            .context("cannot verify the ledger's officers")?;
        let (height, date) = (ledger.height(), ledger.date());
        ensure!(
            height > 0,
            "the node has no block, so it knows only the officers of the genesis, who may have been replaced; let it catch \
             up, or run `slotledger restore`"
        );
        let signer_count = verify_signatures(&release, &self.directory, &ledger.get_admin_view().officers)?;
        let signer_summary =
            format!("{signer_count} officers have signed the release, by the node's list at height {height} ({date})");
        Ok(SignedRelease {
            release,
            signer_summary,
            config,
            ledger_date: date,
            utc_offset: ledger.catalog().utc_offset,
        })
    }
}

pub fn run(arguments: &Arguments) -> anyhow::Result<Report> {
    let SignedRelease { release, signer_summary, .. } = arguments.read_signed_release()?;
    release.check_files(&arguments.directory)?;
    let explanation = format!("{signer_summary}, and every file has its hash");
    Ok(Report { release: Some(release), state: "verified", explanation })
}
