//! The committee and the link key after the operations of a proposal so far.

use std::path::{Path, PathBuf};

use slotledger_ceremony::files::{Access, create_file, format_json};
use slotledger_ceremony::{SealedLinkKey, compute_fingerprint};
use slotledger_client::Client;
use slotledger_crypto::{Digest, LinkKey, SecretKey};
use slotledger_ledger::{Committee, DepotWeight, LinkKeyRotation, Operation};

use crate::commands::admin::preconditions::fetch_committee;
use crate::output::print_diagnostic;

pub struct Draft {
    pub committee: Committee,
    pub suspended_depots: Vec<DepotWeight>,
    /// The last link key that the operations seal.
    link_key: Option<(LinkKey, SealedLinkKey)>,
    /// The files from which `genesis join` takes that key.
    link_key_paths: Vec<PathBuf>,
}

impl Draft {
    pub fn fetch(client: &Client) -> anyhow::Result<Self> {
        let suspended_depots = client.get_admin_view()?.content.suspended_depots;
        Ok(Self { committee: fetch_committee(client)?, suspended_depots, link_key: None, link_key_paths: Vec::new() })
    }

    /// Seals a new link key to `committee`. Each operation has its own, because a later one may evict a member.
    pub fn rotate_link_key(&mut self, committee: Committee, path: Option<&Path>) -> LinkKeyRotation {
        let link_key = LinkKey(rand::random());
        let rotation = LinkKeyRotation::seal(&link_key, &SecretKey::from_seed(&rand::random()), &committee);
        self.link_key = Some((link_key, SealedLinkKey::new(committee, rotation.clone())));
        self.link_key_paths.extend(path.map(PathBuf::from).filter(|path| !self.link_key_paths.contains(path)));
        rotation
    }

    pub fn add_operation(&mut self, operation: &Operation) -> anyhow::Result<()> {
        if let Operation::SuspendDepots { depots, .. } = operation {
            let get_weight = |&depot| DepotWeight { depot, weight: self.committee.get_weight(depot) };
            self.suspended_depots.extend(depots.iter().map(get_weight));
        }
        self.committee = operation.derive_committee(&self.committee)?;
        Ok(())
    }

    /// Writes the sealed key, and prints its fingerprint. The key itself is never written.
    pub fn write_link_keys(&self, chain_id: &Digest) -> anyhow::Result<()> {
        let Some((link_key, sealed_key)) = self.link_key.as_ref().filter(|_| !self.link_key_paths.is_empty()) else {
            return Ok(());
        };
        let text = format_json(sealed_key)?;
        self.link_key_paths.iter().try_for_each(|path| create_file(path, &text, Access::Public))?;
        let fingerprint = compute_fingerprint(chain_id, sealed_key.committee(), link_key);
        print_diagnostic(format!("`genesis join` must print the fingerprint {fingerprint}"));
        Ok(())
    }
}
