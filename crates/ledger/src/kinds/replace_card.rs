//! `replace_card`: a household gets another card.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_REPLACE_CARD, TAG_REPLACE_CARD, write_subtag, write_tag},
};
use crate::{
    Card, CardNumber, Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, MAX_CARD_NUMBER, REGISTER_INDEX_BASE,
    Rejection, RequestError,
    fields::{CARD_ORDER, FieldReader, FieldWriter, check_card, read_card, write_card},
    request::{FindCard, take_field},
    rules::Executor,
    state::{CardRecord, Household, HouseholdStatus, ReplacementOrigin, ReversedChange, UndoRecord},
};

const MAX_REPLACEMENT_COUNT: u8 = 5;

/// Blocks a card and moves its household, with the allowance that it used, to a new card.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplaceCard {
    /// The card to block.
    pub old_card: CardNumber,
    /// The unused card that replaces it.
    pub new_card: Card,
}

impl ReplaceCard {
    pub(super) fn read_numeric_form(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            old_card: reader.read_golomb(CARD_ORDER, "household")?,
            new_card: Card::Number(reader.read_golomb(CARD_ORDER, "new_card")?),
        })
    }

    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let (old_card, text) = (read_card(reader)?, reader.read_text("new_card")?);
        Ok(Self { old_card, new_card: Card::parse_stored(&text).map_err(|_| DecodeError::OutOfRange("new_card"))? })
    }

    pub(super) fn take_fields(request: &mut EntryRequest, find_card: FindCard) -> Result<Self, RequestError> {
        Ok(Self {
            old_card: request.take_card(find_card, "household")?,
            new_card: take_field(&mut request.new_card, request.kind, "new_card")?,
        })
    }
}

impl Kind for ReplaceCard {
    fn get_properties(&self) -> Properties<'_> {
        let rule_version = if Card::Number(self.old_card).is_legacy() && self.new_card.is_legacy() { 1 } else { 2 };
        Properties { rule_version, class: Class::Register, lines: &[], card: Some(self.old_card) }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        match self.new_card {
            Card::Number(number) if number > MAX_CARD_NUMBER => Err(EncodeError::CardOutOfRange(number)),
            _ => check_card(self.old_card),
        }
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        if let (..REGISTER_INDEX_BASE, Card::Number(new_card)) = (self.old_card, self.new_card) {
            write_tag(writer, TAG_REPLACE_CARD);
            writer.write_golomb(CARD_ORDER, self.old_card);
            writer.write_golomb(CARD_ORDER, new_card);
        } else {
            write_subtag(writer, SUBTAG_REPLACE_CARD);
            write_card(writer, self.old_card);
            writer.write_text(&self.new_card.to_string());
        }
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest {
            household: Some(self.old_card.into()),
            new_card: Some(self.new_card),
            ..EntryRequest::new(EntryKind::ReplaceCard)
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_replace_card(self.old_card, self.new_card)
    }
}

impl Executor<'_> {
    fn execute_replace_card(&mut self, number: CardNumber, new_card: Card) -> Result<(), Rejection> {
        let old_card = self.resolve_card(number)?;
        let mut household = self.get_active_household(old_card)?.unwrap_or(Household::create_unregistered(self.depot));
        let other_home_depot = self.find_other_home_depot(&household);
        let HouseholdStatus::Registered { replacement_count, .. } = &mut household.status else {
            return Err(Rejection::UnregisteredCard(self.get_card(old_card)));
        };
        if let Some(home_depot) = other_home_depot {
            return Err(Rejection::NotHomeDepot(home_depot));
        }
        if *replacement_count >= MAX_REPLACEMENT_COUNT {
            return Err(Rejection::TooManyReplacements(*replacement_count));
        }
        let new_id = self.ensure_card_id(new_card);
        if let Some(former_household) = self.get_household(new_id).filter(|_| self.has_version_5_rules()) {
            self.delete_if_expired(new_id, former_household);
        }
        if !matches!(self.transaction.get(new_id), None | Some(CardRecord::Withdrawn { .. })) {
            return Err(Rejection::CardInUse(new_card));
        }
        *replacement_count += 1;
        household.first_card.get_or_insert(old_card);
        self.acquire_card_quota()?;
        self.transaction
            .put(old_card, &CardRecord::Replaced { new_card: new_id, depot: self.depot, date: self.globals.date });
        self.record_reassignment(new_id);
        self.put_household(new_id, household);
        if self.has_version_3_rules() {
            let (sequence, epoch) = (Some(self.depot_record.next_sequence), self.settings.get_epoch());
            self.transaction.put(old_card, &ReplacementOrigin { sequence, epoch, is_undone: false });
        }
        if !self.has_legacy_rules() {
            let limit = self.settings.depot_limits.daily_replacement_count;
            if self.increment_activity(|activity| &mut activity.replacement_count) > limit {
                return Err(Rejection::DailyReplacementLimit(limit));
            }
            self.append_undo_record(&UndoRecord::ReplaceCard { old_card, new_card: new_id });
        }
        Ok(())
    }

    pub(super) fn undo_replace_card(
        &mut self,
        sequence: u64,
        old_card: CardNumber,
        new_card: CardNumber,
    ) -> Result<(), Rejection> {
        let is_same_entry = |depot| {
            depot == self.depot && self.get_replacement_origin(old_card).sequence.is_none_or(|other| other == sequence)
        };
        let is_standing = matches!(Vec::from_iter(self.iter_replacements(old_card))[..],
            [(card, depot, _)] if card == new_card && (!self.has_version_3_rules() || is_same_entry(depot)));
        if !is_standing {
            return Err(Rejection::CardChanged(self.get_card(new_card)));
        }
        let replacement = self.get_replacement(old_card).filter(|replacement| !replacement.origin.is_undone);
        let first_card = self.get_household(new_card).and_then(|it| it.first_card).unwrap_or(old_card);
        self.record_reversal(
            sequence,
            replacement.map(|replacement| ReversedChange::Replacement { first_card, old_card, replacement }),
        );
        self.withdraw_replacements(old_card);
        // Replacements that officers had undone stood only because of this one.
        if let Some(card) = self.find_first_undone_card(old_card) {
            self.withdraw_replacements(card);
        }
        Ok(())
    }
}
