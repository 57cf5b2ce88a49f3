//! Whether the last count already reflects a movement. If it does, the movement gets an opposite count adjustment, so
//! that allowances, waybills and reports change and the stock does not.

use super::{Executor, stock::Cause};
use crate::{
    Date, ItemIndex, LotCode, MovementKind, OccurredOn, Rejection,
    fields::{Answers, Facts},
    state::{CountEffects, CountOrigin, Goods, LastCount, Parcel, Stock, WaybillFacts},
};

/// The time of an entry's movements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Timing {
    pub occurred_on: OccurredOn,
    /// The depot's entry that this one takes back.
    pub target_sequence: Option<u64>,
}

impl Default for Timing {
    fn default() -> Self {
        Self { occurred_on: OccurredOn::Now, target_sequence: None }
    }
}

impl Timing {
    /// Returns whether the movements precede a count that was taken within `dates`, if their time decides that.
    pub fn precedes_count(self, (first_date, last_date): (Date, Date)) -> Option<bool> {
        match self.occurred_on {
            OccurredOn::Now => Some(false),
            OccurredOn::Date(date) if !(first_date..=last_date).contains(&date) => Some(date < first_date),
            OccurredOn::Date(_) | OccurredOn::Unknown => None,
        }
    }
}

/// What the ledger knows about whether a count reflects a movement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Decided {
        is_counted: bool,
    },
    /// It does not, unless the submitter says so.
    Presumed,
    /// As [`Self::Open`] if an earlier rule version has a count that the state lacks. Only a node's history tells that.
    Possible,
    /// The submitter must say.
    Open,
}

/// Goods for which no date decides whether `count` reflects the entry.
#[derive(Clone, Debug)]
pub(crate) struct UndecidedGoods {
    pub goods: Goods,
    /// The change of the stock, unless the count reflects it.
    pub quantity: i64,
    pub count: LastCount,
    pub order: Order,
}

/// The facts of the executing entry, and what its execution has found out about counts.
#[derive(Debug, Default)]
pub(crate) struct Document {
    pub facts: Facts,
    pub timing: Timing,
    /// Whether an earlier rule version booked the waybill that is being confirmed.
    pub has_earlier_waybill: bool,
    pub effects: CountEffects,
    pub undecided_goods: Vec<UndecidedGoods>,
    /// The goods that a sender takes back, and that their receiver may have counted.
    pub undecided_loads: Vec<UndecidedGoods>,
    /// An item whose line needs a lot, with the lots that it may be.
    pub missing_lot: Option<(ItemIndex, Vec<LotCode>)>,
}

impl Document {
    /// Returns whether `count` reflects the change of `goods` by `quantity`.
    ///
    /// An open question counts as yes. That needs no stock, so the entry goes on to meet all its questions.
    pub(super) fn decide_order(&mut self, goods: Goods, quantity: i64, count: LastCount, order: Order) -> bool {
        if let Order::Decided { is_counted } = order {
            return is_counted && self.facts.answers != Answers::IgnoreCounts;
        }
        let index = self.undecided_goods.iter().position(|other| other.goods == goods).unwrap_or_else(|| {
            self.undecided_goods.push(UndecidedGoods { goods, quantity: 0, count, order });
            self.undecided_goods.len() - 1
        });
        let undecided = &mut self.undecided_goods[index];
        undecided.quantity = undecided.quantity.saturating_add(quantity);
        self.facts.answers.get_answer(index).unwrap_or(undecided.order == Order::Open)
    }

    /// Returns the item of a question that the entry has met, and that its facts do not answer.
    pub(super) fn find_unanswered_item(&self) -> Option<ItemIndex> {
        let (goods, Facts { answers, receiver_end_sequence, .. }) = (&self.undecided_goods, &self.facts);
        let unanswered_goods = match answers {
            Answers::None => goods.iter().find(|undecided| undecided.order == Order::Open),
            Answers::Each(answers) if answers.len() != goods.len() => goods.first(),
            Answers::All(_) | Answers::Each(_) | Answers::IgnoreCounts => None,
        };
        let is_unanswered = |load: &&UndecidedGoods| {
            load.order == Order::Open && receiver_end_sequence.is_none_or(|end| load.count.sequence >= end)
        };
        unanswered_goods.or(self.undecided_loads.iter().find(is_unanswered)).map(|undecided| undecided.goods.0)
    }
}

impl LastCount {
    /// Returns the order of a movement that needs an answer if the count exists and follows the entry `sequence`.
    pub(crate) fn get_open_order(&self, sequence: Option<u64>) -> Order {
        match self.origin {
            CountOrigin::EarlierRules { is_logged } if !is_logged || sequence >= Some(self.sequence) => Order::Possible,
            _ => Order::Open,
        }
    }
}

impl Executor<'_> {
    /// Returns whether a count may reflect the executing entry's movements with `cause`. Under earlier rule versions,
    /// every entry has the default timing.
    pub(super) fn may_be_counted(&self, cause: Cause) -> bool {
        self.document.timing.occurred_on != OccurredOn::Now && cause.kind != MovementKind::CountAdjustment
    }

    /// Calls [`Self::reclassify_parcel`] if the last count reflects the movement, and returns whether it does.
    pub(super) fn reclassify_if_counted(&mut self, item: ItemIndex, parcel: &Parcel, sign: i64, cause: Cause) -> bool {
        let is_counted = self.may_be_counted(cause)
            && self.decide_last_count(item, parcel.lot_code(), sign * parcel.quantity as i64);
        if is_counted {
            self.reclassify_parcel(item, parcel, sign, cause);
        }
        is_counted
    }

    /// Returns whether the last count of `item` and `lot` reflects the executing entry's change by `quantity`.
    pub fn decide_last_count(&mut self, item: ItemIndex, lot: Option<&LotCode>, quantity: i64) -> bool {
        let Some(count) = self.find_last_count(self.depot, item, lot) else { return false };
        let goods = (item, lot.cloned());
        let order = self.get_order(&count, &goods);
        self.document.decide_order(goods, quantity, count, order)
    }

    pub(super) fn get_order(&self, count: &LastCount, goods: &Goods) -> Order {
        let timing = self.document.timing;
        if timing.target_sequence.is_some_and(|sequence| !self.is_covered(count, sequence, goods)) {
            return Order::Decided { is_counted: false };
        }
        if let Some(is_counted) = timing.precedes_count(count.dates) {
            return Order::Decided { is_counted };
        }
        let is_open = timing.target_sequence.is_some()
            || timing.occurred_on != OccurredOn::Unknown
            || count.has_unbooked_documents
            || count.has_retracted_entry
            || self.document.has_earlier_waybill && matches!(count.origin, CountOrigin::EarlierRules { .. });
        if is_open { count.get_open_order(timing.target_sequence) } else { Order::Presumed }
    }

    /// Returns whether the movement of `goods` in the depot's entry `sequence` precedes `count`.
    fn is_covered(&self, count: &LastCount, sequence: u64, goods: &Goods) -> bool {
        let id = (self.depot, sequence);
        sequence < count.end_sequence
            || count.counted_ranges.iter().any(|range| range.contains(&sequence))
            || self.transaction.inspect(id, |it: &CountEffects| it.counted_goods.contains(goods))
            || self.transaction.inspect(id, |it: &WaybillFacts| it.counted_goods.contains(goods))
    }

    /// Records the movement of `parcel` and the adjustment that cancels it. `sign` is 1 for an increase, or -1.
    pub fn reclassify_parcel(&mut self, item: ItemIndex, parcel: &Parcel, sign: i64, cause: Cause) {
        let (lot, quantity) = (parcel.lot_code(), parcel.quantity as i64);
        let mut movements = [(sign * quantity, cause), (-sign * quantity, MovementKind::CountAdjustment.into())];
        // The increase comes first, so that a running balance is never negative.
        movements.sort_by_key(|&(quantity, _)| quantity < 0);
        movements.into_iter().for_each(|(quantity, cause)| self.record_movement(item, lot, quantity, cause));
        self.make_count_irreversible(item, lot);
        if self.document.timing.target_sequence.is_some() && cause.kind != MovementKind::CountAdjustment {
            self.record_retracted_entry(item, lot);
        }
        if lot.is_some()
            && self.transaction.inspect((self.depot, item), |stock: &Stock| stock.get_lot_quantity(lot) == 0)
        {
            self.record_emptied_lots(item, std::slice::from_ref(parcel), &Stock::default());
        }
        let goods = (item, lot.cloned());
        if !self.document.effects.counted_goods.contains(&goods) {
            self.document.effects.counted_goods.push(goods);
        }
    }

    /// Runs `rule` with `document` as the executing entry's, and rejects it if it meets an unanswered question.
    pub fn execute_document(
        &mut self,
        document: Document,
        rule: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        if let Some(date) = document.facts.occurred_on.and_then(OccurredOn::to_date)
            && date > self.globals.date
        {
            return Err(Rejection::FutureDate { date, ledger_date: self.globals.date });
        }
        let depot_record = self.depot_record;
        self.document = document;
        rule(self)?;
        let Some(item) = self.document.find_unanswered_item() else { return Ok(()) };
        self.depot_record = depot_record;
        Err(Rejection::AnswerRequired(self.get_item(item)?.code.clone()))
    }
}
