//! The files that travel between the coordinator and the officers. Neither holds a secret.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use slotledger_ceremony::files::{Access, create_file, format_json, read_json};
use slotledger_crypto::{Digest, PublicKey, Signature};
use slotledger_ledger::{Catalog, Proposal};

use super::description::describe_proposal;
use crate::output::{print_json, print_line};

/// Version 1 has no `catalog`.
pub const PROPOSAL_FILE_VERSION: u32 = 2;
pub const SIGNATURE_FILE_VERSION: u32 = 1;

/// Proposals with consecutive nonces.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub version: u32,
    #[serde(with = "hex")]
    pub chain_id: Digest,
    pub proposals: Vec<Proposal>,
    /// The units and names with which officers read the proposals. The fingerprint covers the resulting text, and
    /// `admin submit` compares it with the text that the ledger's catalog gives.
    #[serde(default)]
    pub catalog: Option<Catalog>,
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
        check_version(path, file.version, PROPOSAL_FILE_VERSION)?;
        let catalog_check = file.catalog.as_ref().map_or(Ok(()), Catalog::validate);
        catalog_check.with_context(|| format!("the catalog in {} is invalid", path.display()))?;
        ensure!(!file.proposals.is_empty(), "{} has no proposals", path.display());
        Ok(file)
    }

    pub fn write_and_print(&self, path: &Path, is_json: bool) -> anyhow::Result<()> {
        create_file(path, &format_json(self)?, Access::Public)?;
        self.print(is_json)
    }

    /// Returns the bytes to sign for each proposal.
    pub fn get_messages(&self) -> impl Iterator<Item = Vec<u8>> {
        self.proposals.iter().map(|proposal| proposal.get_message(&self.chain_id))
    }

    /// Prints what a signature authorizes, and a fingerprint that officers can compare by voice.
    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        let catalog = self.catalog.clone().unwrap_or_default();
        let lines = Vec::from_iter(self.proposals.iter().map(|proposal| describe_proposal(proposal, &catalog)));
        let text_bytes = lines.iter().flat_map(|line| line.bytes()).filter(|_| self.catalog.is_some());
        let digest = blake3::hash(&Vec::from_iter(self.get_messages().flatten().chain(text_bytes)));
        let fingerprint = digest.as_bytes()[..16].chunks(2).map(hex::encode).collect::<Vec<_>>().join("-");
        let chain_id = hex::encode(self.chain_id);
        if is_json {
            return print_json(
                &json!({"chain_id": chain_id, "fingerprint": fingerprint, "proposals": self.proposals, "descriptions": lines}),
            );
        }
        print_line(format!("chain {chain_id}\nproposal fingerprint {fingerprint}"))?;
        lines.iter().try_for_each(print_line)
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
    use slotledger_ledger::Operation;

    use super::*;

    /// Only `admin submit` compares the file's catalog with the ledger's.
    #[test]
    #[should_panic(expected = "known bug: a signature does not cover the units and names")]
    fn signature_on_a_text_with_another_unit_is_invalid() {
        let operation = Operation::SetRation { item: "rice".into(), household_limit: Some(9000), period_days: None };
        let proposal = Proposal { nonce: 0, effective_height: 0, operation };
        let [(text, messages), (other_text, other_messages)] = ["kg", "g"].map(|unit| {
            let mut catalog = Catalog::create_sample();
            catalog.items[0].unit = unit.into();
            let (text, proposals) = (describe_proposal(&proposal, &catalog), vec![proposal.clone()]);
            let file =
                ProposalFile { version: PROPOSAL_FILE_VERSION, chain_id: [0; 32], proposals, catalog: Some(catalog) };
            (text, Vec::from_iter(file.get_messages()))
        });
        assert_ne!(text, other_text);
        assert_ne!(messages, other_messages, "known bug: a signature does not cover the units and names");
    }
}
