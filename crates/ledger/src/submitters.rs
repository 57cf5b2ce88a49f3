//! Who submitted an entry.

use slotledger_crypto::NodeIndex;

use crate::{
    EncodedEntry, Entry, FIRST_RULE_VERSION, Ledger,
    fields::{MAX_SUBMITTER_BYTES, Submitter},
    state::SubmitterName,
};

impl Ledger {
    /// Returns `entry` with `name` as its submitter. A name is sent in full, cut to 40 bytes, until one of `depot`'s
    /// entries with it is applied, and then takes one byte, or two from the depot's seventh name.
    ///
    /// The entry is returned unchanged if `name` is blank, under the first rule version, for `admin` and system entries,
    /// and if the result would exceed [`crate::MAX_ENTRY_BYTES`].
    pub fn attribute_entry(&self, depot: NodeIndex, entry: &EncodedEntry, name: &str) -> EncodedEntry {
        if self.rule_version() == FIRST_RULE_VERSION {
            return entry.clone();
        }
        let name = name.trim().replace(char::is_control, " ");
        let name = name[..name.floor_char_boundary(MAX_SUBMITTER_BYTES)].trim();
        let known_name = self.state.scan::<SubmitterName>((depot, 0)..=(depot, u8::MAX)).find(|(_, it)| it.0 == name);
        let submitter = known_name.map_or(Submitter::Name(name), |((_, index), _)| Submitter::Index(index));
        let bytes = [&submitter.to_bytes(), entry.split_submitter().1].concat();
        EncodedEntry::from_bytes(&bytes).unwrap_or_else(|_| entry.clone())
    }

    /// Returns whether `entry`, the result of [`Ledger::attribute_entry`], lacks `name` only because of its length.
    pub fn is_submitter_omitted(&self, entry: &EncodedEntry, name: &str) -> bool {
        self.rule_version() > FIRST_RULE_VERSION
            && entry.get_submitter().is_none()
            && !name.replace(char::is_control, " ").trim().is_empty()
            && !matches!(entry.decode(), Entry::Admin(_))
    }

    /// Returns the submitter of `depot`'s `entry`. Names are never removed, so any later ledger gives the same result.
    pub fn get_submitter(&self, depot: NodeIndex, entry: &EncodedEntry) -> Option<String> {
        match entry.get_submitter()? {
            Submitter::Name(name) => Some(name.to_owned()),
            Submitter::Index(index) => self.state.get((depot, index)).map(|SubmitterName(name)| name),
        }
    }
}
