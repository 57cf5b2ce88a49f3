//! The committee and the link key after the operations of a proposal so far.

use std::path::{Path, PathBuf};

use slotledger_ceremony::files::{Access, create_file, format_json};
use slotledger_ceremony::{LinkKeyOrigin, SealedLinkKey};
use slotledger_client::Client;
use slotledger_crypto::{Digest, LinkKey, NodeIndex};
use slotledger_ledger::{BUNDLE_RULE_VERSION, Committee, DepotWeight, LinkKeyRotation, Operation};

use crate::commands::admin::preconditions::fetch_committee;
use crate::output::print_diagnostic;

pub struct Draft {
    pub committee: Committee,
    pub suspended_depots: Vec<DepotWeight>,
    rule_version: u32,
    /// It is absent under rule versions whose nodes may not read it.
    origin: Option<LinkKeyOrigin>,
    /// The last link key that the operations seal.
    link_key: Option<(LinkKey, SealedLinkKey)>,
    /// The files from which `genesis join` takes that key.
    link_key_paths: Vec<PathBuf>,
}

impl Draft {
    pub fn fetch(client: &Client) -> anyhow::Result<Self> {
        let (view, committee, catalog) =
            (client.get_admin_view()?.content, fetch_committee(client)?, client.get_catalog()?);
        let depot_names = (0..committee.node_count() as NodeIndex).map(|depot| catalog.get_depot_name(depot)).collect();
        let origin = Some(LinkKeyOrigin { committee_hash: committee.hash(), depot_names });
        let (origin, suspended_depots) =
            (origin.filter(|_| view.rule_version >= BUNDLE_RULE_VERSION), view.suspended_depots);
        Ok(Self {
            committee,
            suspended_depots,
            rule_version: view.rule_version,
            origin,
            link_key: None,
            link_key_paths: Vec::new(),
        })
    }

    /// Seals a new link key to `committee`. Each operation has its own, because a later one may evict a member.
    pub fn rotate_link_key(&mut self, committee: Committee, path: Option<&Path>) -> LinkKeyRotation {
        let link_key = LinkKey(rand::random());
        let rotation = LinkKeyRotation::seal(&link_key, &committee, self.rule_version);
        self.link_key = Some((link_key, SealedLinkKey::new(committee, rotation.clone())));
        self.link_key_paths.extend(path.map(PathBuf::from).filter(|path| !self.link_key_paths.contains(path)));
        rotation
    }

    pub fn add_operation(&mut self, operation: &Operation) -> anyhow::Result<()> {
        if let Operation::SuspendDepots { depots, .. } = operation {
            let get_weight = |&depot| DepotWeight { depot, weight: self.committee.get_weight(depot) };
            self.suspended_depots.extend(depots.iter().map(get_weight));
        }
        if let (Operation::AddDepots { depots, .. }, Some(LinkKeyOrigin { depot_names, .. })) =
            (operation, &mut self.origin)
        {
            depot_names.resize(self.committee.node_count(), String::new());
            depot_names.extend(depots.iter().map(|depot| depot.name.clone()));
        }
        self.committee = operation.derive_committee(&self.committee)?;
        Ok(())
    }

    /// Writes the sealed key, and prints its fingerprint. The key itself is never written.
    pub fn write_link_keys(&self, chain_id: &Digest) -> anyhow::Result<()> {
        let Some((link_key, sealed_key)) = self.link_key.as_ref().filter(|_| !self.link_key_paths.is_empty()) else {
            return Ok(());
        };
        let mut sealed_key = sealed_key.clone();
        sealed_key.origin = self.origin.clone();
        let text = format_json(&sealed_key)?;
        self.link_key_paths.iter().try_for_each(|path| create_file(path, &text, Access::Public))?;
        let fingerprint = sealed_key.compute_fingerprint(chain_id, link_key);
        print_diagnostic(format!("`genesis join` must print the fingerprint {fingerprint}"));
        Ok(())
    }
}
