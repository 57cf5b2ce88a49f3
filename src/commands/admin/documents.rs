//! The files that travel between the coordinator and the officers. Neither holds a secret.

use std::path::Path;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotledger_ceremony::files::read_json;
use slotledger_crypto::{Digest, PublicKey, Signature};
use slotledger_ledger::{Operation, Proposal};

use crate::output::{print_json, print_line};

pub const FORMAT_VERSION: u32 = 1;

/// Proposals with consecutive nonces.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub version: u32,
    #[serde(with = "hex")]
    pub chain_id: Digest,
    pub proposals: Vec<Proposal>,
}

/// One officer's signatures, in the order of the proposals.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignatureFile {
    pub version: u32,
    pub public_key: PublicKey,
    pub signatures: Vec<Signature>,
}

impl ProposalFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version)?;
        ensure!(!file.proposals.is_empty(), "{} has no proposals", path.display());
        Ok(file)
    }

    /// Returns the bytes to sign for each proposal.
    pub fn get_messages(&self) -> impl Iterator<Item = Vec<u8>> {
        self.proposals.iter().map(|proposal| proposal.get_message(&self.chain_id))
    }

    /// Prints what a signature authorizes, and a fingerprint that officers can compare by voice.
    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        let digest = blake3::hash(&self.get_messages().flatten().collect::<Vec<_>>());
        let fingerprint = digest.as_bytes()[..16].chunks(2).map(hex::encode).collect::<Vec<_>>().join("-");
        let chain_id = hex::encode(self.chain_id);
        if is_json {
            return print_json(&json!({"chain_id": chain_id, "fingerprint": fingerprint, "proposals": self.proposals}));
        }
        print_line(format!("chain {chain_id}\nproposal fingerprint {fingerprint}"))?;
        self.proposals.iter().try_for_each(|proposal| print_line(describe_proposal(proposal)))
    }
}

impl SignatureFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version).map(|()| file)
    }
}

fn check_version(path: &Path, version: u32) -> anyhow::Result<()> {
    ensure!(version == FORMAT_VERSION, "{} has version {version}; expected {FORMAT_VERSION}", path.display());
    Ok(())
}

/// Returns one line with the nonce, the effective height and the parameters.
pub fn describe_proposal(proposal: &Proposal) -> String {
    let parameters = match &proposal.operation {
        Operation::RegisterHouseholds(households) if households.len() > 1 => {
            let person_count: usize = households.iter().map(|household| usize::from(household.size)).sum();
            format!("{} households with {person_count} persons", households.len())
        }
        Operation::Update(update) => {
            let mut parameters = json!(update)[proposal.operation.name()].take();
            parameters.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
            parameters.to_string()
        }
        operation => {
            let mut parameters = json!(operation)[operation.name()].take();
            if let Some(rotation) = parameters.get_mut("rotation") {
                *rotation = "a new link key".into();
            }
            parameters.to_string()
        }
    };
    let effective_time = describe_effective_time(proposal);
    format!("nonce {}, effective {effective_time}: {} {parameters}", proposal.nonce, proposal.operation.name())
}

/// Returns when `proposal` applies, as in "from 2027-03-01".
pub fn describe_effective_time(proposal: &Proposal) -> String {
    match (proposal.get_effective_date(), proposal.effective_height) {
        (Some(date), _) => format!("from {date}"),
        (None, 0) => "on commit".to_owned(),
        (None, height) => format!("from height {height}"),
    }
}
