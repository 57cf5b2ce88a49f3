//! `slotledger admin show` and `slotledger admin sign`. Neither needs a node.

use std::path::PathBuf;

use slotledger_ceremony::files::{Access, create_file, format_json};
use slotledger_ceremony::read_secret_key;
use slotledger_crypto::Scheme;

use super::documents::{ProposalFile, SIGNATURE_FILE_VERSION, SignatureFile};

/// Print what a proposal file would change
#[derive(clap::Args)]
pub struct ShowArguments {
    /// The proposal file
    #[arg(value_name = "PROPOSAL")]
    proposal_path: PathBuf,
    /// Print every field as JSON
    #[arg(long)]
    json: bool,
}

/// As an officer, sign a proposal file; this needs no node
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    proposal: ShowArguments,
    /// The officer's .key file
    #[arg(long = "secret-key", value_name = "FILE")]
    secret_key_path: PathBuf,
    /// The signature file to create
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
}

pub fn show_proposals(arguments: ShowArguments) -> anyhow::Result<()> {
    ProposalFile::read(&arguments.proposal_path)?.print(arguments.json)
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let file = ProposalFile::read(&arguments.proposal.proposal_path)?;
    let secret_key = read_secret_key(&arguments.secret_key_path)?;
    let signatures = file.list_messages()?.iter().map(|message| Scheme::bls().sign(&secret_key, message)).collect();
    let signature_file =
        SignatureFile { version: SIGNATURE_FILE_VERSION, public_key: secret_key.public_key(), signatures };
    create_file(&arguments.output_path, &format_json(&signature_file)?, Access::Public)?;
    file.print(arguments.proposal.json)
}
