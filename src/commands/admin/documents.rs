//! The files that travel between the coordinator and the officers. Neither holds a secret.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotledger_ceremony::files::{Access, create_file, format_json, read_json};
use slotledger_crypto::{Digest, PublicKey, Signature};
use slotledger_ledger::{AdminError, Bundle, EntryRequest, Fingerprint, Labels, Officers, Proposal};

use crate::output::{print_json, print_line};

/// Version 1 has no `labels`.
const PROPOSAL_FILE_VERSION: u32 = 2;
pub const SIGNATURE_FILE_VERSION: u32 = 1;

/// Proposals with consecutive nonces.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    version: u32,
    #[serde(with = "hex")]
    pub chain_id: Digest,
    proposals: Vec<Proposal>,
    /// The units and names with which officers read the proposals. With them, the proposals are one [`Bundle`], whose
    /// signature covers them. Without them, each proposal is signed by itself, and read in base units and indexes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    labels: Option<Labels>,
}

/// What one signature authorizes.
pub enum Signable {
    Proposal(Box<Proposal>),
    Bundle(Bundle),
}

/// One officer's signatures, in the order of the proposals.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignatureFile {
    pub version: u32,
    pub public_key: PublicKey,
    pub signatures: Vec<Signature>,
}

impl Signable {
    /// Returns the bytes to sign.
    pub fn get_message(&self, chain_id: &Digest) -> Vec<u8> {
        match self {
            Self::Proposal(proposal) => proposal.get_message(chain_id),
            Self::Bundle(bundle) => bundle.get_message(chain_id),
        }
    }

    pub fn list_proposals(&self) -> Vec<Proposal> {
        match self {
            Self::Proposal(proposal) => vec![Proposal::clone(proposal)],
            Self::Bundle(bundle) => bundle.to_proposals(bundle.nonce),
        }
    }

    /// Checks `signatures` against `officers`, and returns the requests to submit.
    pub fn to_requests(
        &self,
        chain_id: &Digest,
        officers: &Officers,
        signatures: &[(PublicKey, Signature)],
    ) -> Result<Vec<EntryRequest>, AdminError> {
        match self {
            Self::Proposal(proposal) => {
                proposal.clone().attach_signatures(chain_id, officers, signatures)?.to_requests()
            }
            Self::Bundle(bundle) => {
                bundle.to_signed_requests(officers.sum_signatures(&bundle.get_message(chain_id), signatures)?)
            }
        }
    }
}

impl ProposalFile {
    pub fn new(chain_id: Digest, proposals: Vec<Proposal>, labels: Option<Labels>) -> Self {
        Self { version: if labels.is_some() { PROPOSAL_FILE_VERSION } else { 1 }, chain_id, proposals, labels }
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version, PROPOSAL_FILE_VERSION)?;
        ensure!(!file.proposals.is_empty(), "{} has no proposals", path.display());
        file.list_signables().with_context(|| format!("{} is invalid", path.display()))?;
        Ok(file)
    }

    pub fn write_and_print(&self, path: &Path, is_json: bool) -> anyhow::Result<()> {
        // A proposal may name cards.
        create_file(path, &format_json(self)?, Access::Secret)?;
        self.print(is_json)
    }

    pub fn list_signables(&self) -> Result<Vec<Signable>, AdminError> {
        Ok(match &self.labels {
            Some(labels) => vec![Signable::Bundle(Bundle::from_proposals(&self.proposals, labels)?)],
            None => self.proposals.iter().cloned().map(Box::new).map(Signable::Proposal).collect(),
        })
    }

    /// Returns the bytes to sign for each of [`ProposalFile::list_signables`].
    pub fn list_messages(&self) -> Result<Vec<Vec<u8>>, AdminError> {
        Ok(self.list_signables()?.iter().map(|signable| signable.get_message(&self.chain_id)).collect())
    }

    /// Prints what a signature authorizes, and a fingerprint that officers can compare by voice.
    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        let lines = self.describe_proposals();
        let fingerprint = Fingerprint::compute(&self.list_messages()?.concat()).to_string();
        let chain_id = hex::encode(self.chain_id);
        if is_json {
            return print_json(
                &json!({"chain_id": chain_id, "fingerprint": fingerprint, "proposals": self.proposals, "descriptions": lines}),
            );
        }
        print_line(format!("chain {chain_id}\nproposal fingerprint {fingerprint}"))?;
        lines.iter().try_for_each(print_line)
    }

    fn describe_proposals(&self) -> Vec<String> {
        let labels = self.labels.clone().unwrap_or_default();
        self.proposals.iter().map(|proposal| proposal.describe(&labels)).collect()
    }
}

impl SignatureFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_json(path)?;
        check_version(path, file.version, SIGNATURE_FILE_VERSION).map(|()| file)
    }
}

fn check_version(path: &Path, version: u32, max_version: u32) -> anyhow::Result<()> {
    ensure!((1..=max_version).contains(&version), "{} has version {version}; expected {max_version}", path.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use slotledger_ledger::{Catalog, Operation};

    use super::*;

    #[test]
    fn signature_on_a_text_with_another_unit_is_invalid() {
        let operation = Operation::SetRation { item: "rice".into(), household_limit: Some(9000), period_days: None };
        let proposal = Proposal { nonce: 0, effective_height: 0, operation };
        let [(text, messages), (other_text, other_messages)] = ["kg", "g"].map(|unit| {
            let mut catalog = Catalog::create_sample();
            catalog.items[0].unit = unit.into();
            let labels = Labels::collect([&proposal.operation], &catalog);
            let file = ProposalFile::new([0; 32], vec![proposal.clone()], Some(labels));
            (file.describe_proposals(), file.list_messages().unwrap())
        });
        assert_ne!(text, other_text);
        assert_ne!(messages, other_messages);
    }
}
