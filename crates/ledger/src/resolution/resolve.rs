//! Conversion of a request to an entry.

use crate::{
    Card, Catalog, EncodedEntry, Entry, Ledger, RequestError,
    request::{EntryKind, EntryRequest, FindCard},
    version::{FACTS_RULE_VERSION, HANDOVER_RULE_VERSION},
};

impl Ledger {
    /// Resolves the codes, units and cards of `request` and encodes the entry. It asks no question, so an entry that needs
    /// an answer is rejected in its block; a node uses [`crate::QueuePreview::prepare_entry`].
    pub fn resolve_request(&self, request: &EntryRequest) -> Result<EncodedEntry, RequestError> {
        // Before rule version 3 these entries have no such field, and `import` sets it for a whole file.
        if matches!(request.kind, EntryKind::Count | EntryKind::Return)
            && request.ignore_later_counts
            && self.rule_version() < 3
        {
            return self.resolve_request(&EntryRequest { ignore_later_counts: false, ..request.clone() });
        }
        if request.earlier_move_count.is_some() && self.rule_version() < HANDOVER_RULE_VERSION {
            return Err(RequestError::NewerRulesRequired(request.kind, HANDOVER_RULE_VERSION));
        }
        let entry = request.resolve_with(self.catalog(), &|card| self.find_card(card))?;
        let entry = if self.rule_version() < FACTS_RULE_VERSION { entry.decode().encode()? } else { entry };
        let rule_version = entry.decode().get_rule_version();
        if rule_version > self.rule_version() {
            return Err(RequestError::NewerRulesRequired(request.kind, rule_version));
        }
        Ok(entry)
    }
}

impl EntryRequest {
    /// Resolves the request without a register, so `household` must be a number. See [`Ledger::resolve_request`].
    pub fn resolve(&self, catalog: &Catalog) -> Result<EncodedEntry, RequestError> {
        self.resolve_with(catalog, &Card::to_number)
    }

    /// Checks everything but the register, and returns the request with `catalog`'s codes and in base units.
    pub fn normalize(&self, catalog: &Catalog) -> Result<Self, RequestError> {
        let entry = self.resolve_with(catalog, &|_| Some(0))?;
        let Self { household, ignore_later_counts, after_sequence, is_counted, is_counted_by_receiver, .. } = *self;
        Ok(Self {
            household,
            ignore_later_counts,
            after_sequence,
            is_counted,
            is_counted_by_receiver,
            precedes_shortage: self.precedes_shortage,
            counted_sequences: self.counted_sequences.clone(),
            uncounted_sequences: self.uncounted_sequences.clone(),
            ..Self::from_entry(&entry, catalog)
        })
    }

    fn resolve_with(&self, catalog: &Catalog, find_card: FindCard) -> Result<EncodedEntry, RequestError> {
        // Each field that the kind uses is taken out of the copy, so that any field left in it is unexpected.
        let mut remainder =
            Self { expected_lots: None, is_offline: false, offline_tag: None, offline_proof: None, ..self.clone() };
        let entry = Entry::take_fields(&mut remainder, catalog, find_card)?;
        remainder.remove_facts();
        if remainder != Self::new(self.kind) {
            let fields = serde_json::to_value(&remainder).expect("a request is representable in JSON");
            let field = fields.as_object().into_iter().flat_map(|fields| fields.keys()).find(|name| *name != "kind");
            return Err(RequestError::UnexpectedField(self.kind, field.cloned().unwrap_or_default()));
        }
        if entry.is_system() {
            return Err(RequestError::SystemKind(EntryKind::Boot));
        }
        Ok(entry.encode_with_facts(&self.get_stated_facts())?)
    }
}
