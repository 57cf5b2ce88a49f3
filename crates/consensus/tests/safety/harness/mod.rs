//! One real node under a scripted leader, which holds the keys of all other members.

mod host;
mod steps;

use slotledger_crypto::{NodeIndex, SecretKey};
use slotledger_ledger::{
    Beneficiary, Category, EncodedEntry, Entry, Genesis, GenesisParameters, Issue, Item, Line, Officers,
};

pub use self::{
    host::{Disk, Host},
    steps::Script,
};

/// The node under test.
pub const TARGET: NodeIndex = 0;
pub const LEADER: NodeIndex = 1;
/// The other members, which are a quorum.
pub const PEERS: [NodeIndex; 3] = [1, 2, 3];
pub const OFFICER_KEY_INDEX: NodeIndex = 100;

pub fn create_key(index: NodeIndex) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

pub fn create_genesis(rule_version: u32) -> Genesis {
    let items = vec![Item::new("rice", Category::Ration, "kg", 1_000_000)];
    let officers = Officers { threshold: 1, public_keys: vec![create_key(OFFICER_KEY_INDEX).public_key()] };
    let parameters = GenesisParameters::new(items, (0..4).map(|index| create_key(index).public_key()));
    Genesis::from_parameters(GenesisParameters { rule_version, officers, ..parameters }).unwrap()
}

pub fn create_issue(card: u64) -> EncodedEntry {
    let lines = vec![Line { item: 0, quantity: 1, lot: None }];
    Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines }).encode().unwrap()
}
