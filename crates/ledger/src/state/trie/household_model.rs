//! Codes the record of a household field by field. Its bytes are packed bits, which a model of bytes cannot predict.

use super::Key;
use super::coder::{BitCoder, Contexts, Model, combine_contexts};
use crate::state::{CardRecord, Household, HouseholdStatus, Record, Usage};
use crate::{CardNumber, Date};

/// A number below this is one byte. Any other is this plus its byte count minus 1, and then its bytes.
const MIN_LONG_NUMBER: u8 = 248;

/// The bits of a usage's *change mask*, which names the fields that differ from their prediction.
const DEPOT_CHANGE: u8 = 1;
const DATE_CHANGE: u8 = 2;
const RARE_CHANGE: u8 = 4;
const POSITION_CHANGE: u8 = 16;
/// In place of a change mask, ends the usages.
const END_MARKER: u8 = 8;

#[derive(Clone, Copy)]
#[repr(u8)]
enum Field {
    /// 0 for an unregistered household, or else its size plus 1.
    Size,
    Depot,
    ReplacementCount,
    HasOption,
    FirstCard,
    ChangeMask,
    FirstDate,
    DayCount,
    Item,
    Quantity,
    DelayDays,
    Epoch,
    Ordinal,
    Position,
}

/// Returns whether `key` is in the table of [`CardRecord`].
pub fn is_card_key(key: Key) -> bool {
    (CardRecord::to_key(0)..=CardRecord::to_key(CardNumber::MAX)).contains(&key)
}

/// Returns the household whose record is exactly `value`.
pub fn parse_household(value: &[u8]) -> Option<Household> {
    let CardRecord::Active(household) = postcard::from_bytes(value).ok()? else { return None };
    (serialize_household(household.clone())? == value).then_some(household)
}

/// Returns the record of `household`.
pub fn serialize_household(household: Household) -> Option<Vec<u8>> {
    postcard::to_stdvec(&CardRecord::Active(household)).ok()
}

fn get_change_mask(usage: &Usage, previous: &Usage) -> u8 {
    let is_common = (usage.delay_days, usage.epoch, usage.ordinal) == (0, previous.epoch, Some(0));
    (u8::from(usage.collection.depot != previous.collection.depot) * DEPOT_CHANGE)
        | (u8::from(usage.collection.date != previous.collection.date) * DATE_CHANGE)
        | (u8::from(!is_common) * RARE_CHANGE)
        | (u8::from(usage.position.is_some()) * POSITION_CHANGE)
}

/// Describes both directions at once: a decoder ignores the values that its methods take. They return `None` unless
/// the decoded symbols are those that an encoder gives for the result.
pub struct HouseholdCoder<'a, Coder> {
    pub model: &'a mut Model,
    pub coder: &'a mut Coder,
}

impl<Coder: BitCoder> HouseholdCoder<'_, Coder> {
    pub fn code_household(&mut self, household: &Household) -> Option<Household> {
        let status = self.code_status(household)?;
        let first_card = self.code_option(Field::FirstCard, household.first_card)?;
        let mut coded = Household { status, usages: Vec::new(), first_card };
        let mut previous = Usage::default();
        previous.collection.depot = match status {
            HouseholdStatus::Unregistered { sponsor } => sponsor,
            HouseholdStatus::Registered { home_depot, .. } => home_depot.unwrap_or_default(),
        };
        // The items of the current visit, which is a run of usages with one depot and date.
        let mut visit_context = 0;
        while coded.usages.len() <= u16::MAX.into() {
            let usage = household.usages.get(coded.usages.len());
            let count_context = coded.usages.len().min(u8::MAX.into()) as u32;
            let date_context = previous.collection.date.to_epoch_days().into();
            let mask = usage.map_or(END_MARKER, |usage| get_change_mask(usage, &previous));
            let contexts = [count_context, visit_context, combine_contexts(date_context, previous.item.into())];
            let mask = self.model.code_byte(self.coder, Field::ChangeMask as u8, contexts, mask);
            if mask == END_MARKER {
                return Some(coded);
            }
            if mask & (DEPOT_CHANGE | DATE_CHANGE) != 0 {
                visit_context = 0;
            }
            let usage = self.code_usage(usage.copied().unwrap_or_default(), mask, &previous, &coded, visit_context)?;
            (get_change_mask(&usage, &previous) == mask).then_some(())?;
            (previous, visit_context) = (usage, combine_contexts(visit_context, u32::from(usage.item) + 1));
            coded.usages.push(usage);
        }
        None
    }

    fn code_status(&mut self, household: &Household) -> Option<HouseholdStatus> {
        let (size_code, sponsor, replacement_count) = match household.status {
            HouseholdStatus::Unregistered { sponsor } => (0, sponsor, 0),
            HouseholdStatus::Registered { size, replacement_count, .. } => (u16::from(size) + 1, 0, replacement_count),
        };
        Some(match self.code_number(Field::Size, [0; _], size_code)?.checked_sub(1) {
            None => HouseholdStatus::Unregistered { sponsor: self.code_number(Field::Depot, [0; _], sponsor)? },
            Some(size) => HouseholdStatus::Registered {
                size: size.try_into().ok()?,
                home_depot: self.code_option(Field::Depot, household.get_home_depot())?,
                replacement_count: self.code_number(Field::ReplacementCount, [0; _], replacement_count)?,
            },
        })
    }

    /// `household` has the earlier usages.
    fn code_usage(
        &mut self,
        usage: Usage,
        mask: u8,
        previous: &Usage,
        household: &Household,
        visit_context: u32,
    ) -> Option<Usage> {
        let mut coded = Usage { delay_days: 0, ordinal: Some(0), position: None, ..*previous };
        if mask & DEPOT_CHANGE != 0 {
            coded.collection.depot = self.code_number(Field::Depot, [0; _], usage.collection.depot)?;
        }
        if mask & DATE_CHANGE != 0 {
            let previous_days = previous.collection.date.to_epoch_days();
            let field = if household.usages.is_empty() { Field::FirstDate } else { Field::DayCount };
            let day_count = usage.collection.date.to_epoch_days().wrapping_sub(previous_days);
            let day_count = self.code_number(field, [0, previous_days.into(), 0], day_count)?;
            coded.collection.date = Date::from_epoch_days(previous_days.wrapping_add(day_count));
        }
        let date_context = u32::from(coded.collection.date.to_epoch_days());
        let previous_context = if visit_context == 0 { date_context << 16 } else { previous.item.into() };
        coded.item =
            self.code_number(Field::Item, [(visit_context == 0).into(), previous_context, visit_context], usage.item)?;
        // A ration usually follows from the household's size, and repeats. The search is bounded for hostile input.
        let earlier_usage =
            household.usages.iter().rev().take(u8::MAX.into()).find(|earlier| earlier.item == coded.item);
        let size_context =
            if household.is_registered() { household.get_size().into() } else { previous.quantity as u32 };
        let contexts = [0, size_context, earlier_usage.map_or(0, |earlier| earlier.quantity as u32)];
        let contexts = contexts.map(|context| combine_contexts(coded.item.into(), context));
        coded.quantity = self.code_number(Field::Quantity, contexts, usage.quantity)?;
        if mask & RARE_CHANGE != 0 {
            coded.delay_days = self.code_number(Field::DelayDays, [0; _], usage.delay_days)?;
            coded.epoch = self.code_number(Field::Epoch, [0; _], usage.epoch)?;
            coded.ordinal = self.code_option(Field::Ordinal, usage.ordinal)?;
        }
        if mask & POSITION_CHANGE != 0 {
            coded.position = Some(self.code_number(Field::Position, [0; _], usage.position.unwrap_or(0))?);
        }
        Some(coded)
    }

    fn code_option<T: Into<u64> + TryFrom<u64> + Default>(
        &mut self,
        field: Field,
        value: Option<T>,
    ) -> Option<Option<T>> {
        match self.model.code_byte(self.coder, Field::HasOption as u8, [field as u32; _], value.is_some().into()) {
            0 => Some(None),
            1 => self.code_number(field, [0; _], value.unwrap_or_default()).map(Some),
            _ => None,
        }
    }

    fn code_number<T: Into<u64> + TryFrom<u64>>(&mut self, field: Field, contexts: Contexts, value: T) -> Option<T> {
        let get_first_byte = |value: u64| match u8::try_from(value) {
            Ok(byte @ ..MIN_LONG_NUMBER) => byte,
            _ => MIN_LONG_NUMBER + (value.ilog2() / u8::BITS) as u8,
        };
        let value = value.into();
        let first_byte = self.model.code_byte(self.coder, field as u8, contexts, get_first_byte(value));
        let Some(last_index) = first_byte.checked_sub(MIN_LONG_NUMBER) else {
            return u64::from(first_byte).try_into().ok();
        };
        let (mut coded_value, mut history) = (0, u32::from(first_byte));
        for index in (0..=last_index).rev() {
            let contexts = contexts.map(|context| combine_contexts(context, history));
            let byte = self.model.code_byte(self.coder, field as u8, contexts, (value >> (8 * index)) as u8);
            (coded_value, history) = (coded_value << 8 | u64::from(byte), history << 8 | u32::from(byte));
        }
        (get_first_byte(coded_value) == first_byte).then_some(coded_value)?.try_into().ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Collection;
    use crate::state::trie::coder::{Decoder, Encoder};

    fn encode_household(household: &Household) -> Vec<u8> {
        let mut coder = Encoder::new();
        let coded = HouseholdCoder { model: &mut Model::new(), coder: &mut coder }.code_household(household);
        assert_eq!(coded.as_ref(), Some(household));
        coder.into_bytes()
    }

    /// Draws values of every length, of which the small ones often repeat.
    fn generate_number() -> impl Strategy<Value = u64> {
        prop_oneof![0..2_u64, 240..260_u64, (any::<u64>(), 0..64).prop_map(|(value, shift)| value >> shift)]
    }

    fn generate_usage() -> impl Strategy<Value = Usage> {
        (prop::array::uniform6(generate_number()), prop::array::uniform2(prop::option::of(generate_number()))).prop_map(
            |([item, quantity, depot, days, delay_days, epoch], [ordinal, position])| Usage {
                item: item as u16,
                quantity,
                collection: Collection { depot: depot as u16, date: Date::from_epoch_days(days as u16) },
                delay_days: delay_days as u16,
                epoch: epoch as u32,
                ordinal: ordinal.map(|ordinal| ordinal as u32),
                position: position.map(|height| height as u32),
            },
        )
    }

    proptest! {
        #[test]
        fn any_household_is_decoded_from_its_code(
            usages in prop::collection::vec(generate_usage(), 0..6),
            registration: Option<(u8, Option<u16>, u8)>,
            sponsor: u16,
            first_card: Option<u64>,
        ) {
            let status = registration.map_or(HouseholdStatus::Unregistered { sponsor }, |(size, home_depot, replacement_count)| {
                HouseholdStatus::Registered { size, home_depot, replacement_count }
            });
            let household = Household { status, usages, first_card };
            let bytes = encode_household(&household);
            let mut coder = Decoder::new(&bytes);
            let decoded = HouseholdCoder { model: &mut Model::new(), coder: &mut coder }
                .code_household(&Household::create_unregistered(0));
            prop_assert!(coder.is_at_end());
            prop_assert_eq!(decoded.as_ref(), Some(&household));
            prop_assert_eq!(parse_household(&serialize_household(household).unwrap()), decoded);
        }
    }

    #[test]
    fn long_form_of_a_small_number_is_refused() {
        let (mut model, mut encoder) = (Model::new(), Encoder::new());
        model.code_byte(&mut encoder, Field::Item as u8, [0; _], MIN_LONG_NUMBER);
        model.code_byte(&mut encoder, Field::Item as u8, [combine_contexts(0, MIN_LONG_NUMBER.into()); _], 5);
        let bytes = encoder.into_bytes();
        let mut coder = HouseholdCoder { model: &mut Model::new(), coder: &mut Decoder::new(&bytes) };
        assert_eq!(coder.code_number(Field::Item, [0; _], 0_u16), None);
    }
}
