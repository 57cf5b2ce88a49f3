//! The questions about a movement, a return or a reversal that the last count may already reflect.

use serde_json::json;

use super::{
    DepotHistory, Preparation, PrepareError,
    statements::{Doubt, FIRST_OTHER_ID, Wording},
    wording::{describe_count, describe_goods, name_goods},
};
use crate::{
    Answer, Entry, ItemIndex, LotCode, Movement, MovementKind, Question, Rejection, Return,
    execution::Preview,
    fields::{Answers, Facts},
    rules::{Document, Order, UndecidedGoods},
    state::CountOrigin,
};

/// An answer for each undecided item and lot, and the doubts for which that is provisional.
type CollectedAnswers = (Vec<bool>, Vec<Doubt>);

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Adds to the stated `facts` the answers that the entry's execution needs.
    pub(super) fn prepare_movement(&self, mut facts: Facts) -> Result<Facts, PrepareError<H::Error>> {
        // Counted goods need no stock, so this execution meets every question that any of the answers leads to.
        let has_counted_ids = self.request.counted_sequences.as_ref().is_some_and(|ids| !ids.is_empty());
        let is_load = matches!(self.entry, Entry::Return(Return { counterparty: Some(_), .. }));
        let answers = match facts.answers {
            _ if is_load => Answers::None,
            _ if has_counted_ids => Answers::All(true),
            ref answers => answers.clone(),
        };
        let preview = self.preview_entry(&Facts { answers, ..facts.clone() })?;
        let document = &preview.document;
        if let Some((item, lots)) = &document.missing_lot {
            return Err(self.create_lot_question(*item, lots).into());
        }
        if preview.outcome.rejection().is_some_and(|it| !matches!(it, Rejection::AnswerRequired(_))) {
            return Ok(facts);
        }
        let (answers, mut doubts) = self.collect_answers(document)?;
        facts.post_count_flags = self.collect_post_count_flags(&preview, &mut doubts);
        if let Some(counted_loads) = self.collect_receiver_answers(document)? {
            let loads = document.undecided_loads.iter().zip(&counted_loads).filter(|(_, is_counted)| **is_counted);
            for (UndecidedGoods { goods: (item, lot), count, .. }, _) in loads {
                self.ledger.create_executor().check_moved_load(count, *item, lot.as_ref())?;
            }
            facts.receiver_end_sequence = document.undecided_loads.iter().map(|load| load.count.sequence + 1).max();
            facts.counted_loads = if counted_loads.contains(&true) { counted_loads } else { Vec::new() };
            let outcome = self.preview_entry(&Facts { answers: Answers::All(true), ..facts.clone() })?.outcome;
            if let Some(rejection @ Rejection::LoadAtDepartedDepot(_)) = outcome.rejection() {
                return Err(rejection.clone().into());
            }
        } else {
            facts.receiver_end_sequence = None;
        }
        if !doubts.is_empty() {
            let create_fields = |is_counted| json!({"is_counted": is_counted});
            let mut question = self.request.create_question(self.get_wording(document), &doubts, create_fields);
            if question.code == "counted_goods" && doubts.iter().all(|doubt| doubt.id < FIRST_OTHER_ID) {
                question.count_sequences = doubts.iter().map(|doubt| doubt.id).collect();
            }
            return Err(question.into());
        }
        let is_needed = |(undecided, &answer): (&UndecidedGoods, &bool)| answer || undecided.order == Order::Open;
        facts.answers = match answers[..] {
            _ if facts.answers == Answers::IgnoreCounts => Answers::IgnoreCounts,
            _ if !document.undecided_goods.iter().zip(&answers).any(is_needed) => Answers::None,
            [first, ..] if answers.iter().all(|&answer| answer == first) => Answers::All(first),
            _ => Answers::Each(answers),
        };
        Ok(facts)
    }

    fn collect_answers(&self, document: &Document) -> Result<CollectedAnswers, PrepareError<H::Error>> {
        let mut orders = Vec::with_capacity(document.undecided_goods.len());
        let first_try_sequence = self.history.get_request_time().first_try_sequence;
        for undecided in &document.undecided_goods {
            let needs_history = matches!(undecided.count.origin, CountOrigin::EarlierRules { .. })
                && (undecided.order != Order::Presumed || self.request.is_counted == Some(true));
            orders.push(match undecided.order {
                _ if needs_history && !self.may_have_earlier_count(undecided, document.timing.target_sequence)? => {
                    Order::Decided { is_counted: false }
                }
                Order::Possible => Order::Open,
                // The count's statement that everything was booked may have relied on the first try.
                Order::Presumed if first_try_sequence.is_some_and(|it| it <= undecided.count.sequence) => Order::Open,
                order => order,
            });
        }
        // An answer to a question says nothing about the goods that the question did not name.
        let has_open_order = orders.contains(&Order::Open);
        let (request, mut doubts) = (self.request, Vec::new());
        let last_sequence = request.after_sequence.map(|it| self.find_last_sequence(it)).transpose()?.flatten();
        let answers =
            document.undecided_goods.iter().zip(orders).zip(FIRST_OTHER_ID..).map(|((it, order), other_id)| {
                let id = if it.count.origin == CountOrigin::Count { it.count.sequence } else { other_id };
                let follows_count = it.count.origin != CountOrigin::EarlierRules { is_logged: false }
                    && last_sequence >= Some(it.count.sequence);
                let answer = match order {
                    Order::Decided { is_counted } => Some(is_counted),
                    Order::Presumed => {
                        request.find_listed_answer(id).or(Some(!has_open_order && request.is_counted == Some(true)))
                    }
                    Order::Possible | Order::Open => request
                        .find_listed_answer(id)
                        .or(follows_count.then_some(false))
                        .or(request.get_general_answer()),
                };
                answer.unwrap_or_else(|| {
                    doubts.push(Doubt { id, description: self.describe_undecided_goods(it) });
                    false
                })
            });
        Ok((answers.collect(), doubts))
    }

    /// Returns [`Facts::post_count_flags`] for the entry of `preview`, and adds the open ones to `doubts`. A document that
    /// precedes the last count changes no stock, but the count of its own date decides whose difference it explains.
    fn collect_post_count_flags(
        &self,
        Preview { document, movements, .. }: &Preview,
        doubts: &mut Vec<Doubt>,
    ) -> Vec<bool> {
        let date = document.timing.occurred_on.to_date().filter(|_| document.timing.target_sequence.is_none());
        let (Some(date), executor) = (date, self.ledger.create_executor()) else { return Vec::new() };
        let mut is_post_count = |Movement { item, lot, quantity, .. }: &Movement| {
            executor.find_last_count(self.depot, *item, lot.as_ref()).filter(|count| date < count.dates.0)?;
            let id = executor.find_incomplete_count(self.depot, *item, lot.as_ref(), date)?;
            let is_counted = self.request.find_listed_answer(id).or(self.request.is_counted);
            if is_counted.is_none() && doubts.iter().all(|doubt| doubt.id != id) {
                let goods = describe_goods(self.ledger.catalog(), *item, lot.as_ref(), quantity.unsigned_abs());
                doubts.push(Doubt {
                    id,
                    description: format!("{goods} (count {id} of {})", date.format_day_and_month()),
                });
            }
            is_counted.map(|is_counted| !is_counted)
        };
        let reclassifications =
            movements.iter().filter(|it| it.kind == MovementKind::CountAdjustment && !it.is_reversal);
        let flags = Vec::from_iter(reclassifications.map(|movement| is_post_count(movement) == Some(true)));
        if flags.contains(&true) { flags } else { Vec::new() }
    }

    pub(super) fn describe_undecided_goods(&self, undecided: &UndecidedGoods) -> String {
        let UndecidedGoods { goods: (item, lot), quantity, count, .. } = undecided;
        let goods = describe_goods(self.ledger.catalog(), *item, lot.as_ref(), quantity.unsigned_abs());
        format!("{goods} ({})", describe_count(count))
    }

    fn get_wording(&self, document: &Document) -> Wording<'static> {
        let is_increase =
            document.undecided_goods.iter().any(|undecided| undecided.quantity > 0) || self.entry.is_arrival();
        // Such a count may have been taken before the target was booked, and has then kept the target's movements.
        let has_unknown_cut_off = document.timing.target_sequence.is_some()
            && document.undecided_goods.iter().any(|it| matches!(it.count.origin, CountOrigin::EarlierRules { .. }));
        match self.entry {
            Entry::Return(Return { counterparty: Some(_), .. }) => Wording {
                code: "counted_load",
                text: "This load may have been here during a count. Did that count include the load?",
                labels: ["Yes, the load was counted", "No, it was not counted"],
            },
            _ if has_unknown_cut_off && is_increase => Wording {
                code: "counted_reversal",
                text: "When these goods were counted, were they already booked out, and yet here?",
                labels: [
                    "Yes, they were booked out, but never left or were back by then",
                    "No, they were booked out after the counting, were away, or will be booked out again",
                ],
            },
            _ if has_unknown_cut_off => Wording {
                code: "counted_reversal",
                text: "When these goods were counted, were they already booked in, and yet missing?",
                labels: [
                    "Yes, they were booked in, but never came or had left by then",
                    "No, they were booked in after the counting, or were here and were counted",
                ],
            },
            _ if document.timing.target_sequence.is_some() && is_increase => Wording {
                code: "counted_reversal",
                text: "These goods were booked out before a count. Were they here when it was taken?",
                labels: [
                    "Yes, they never left, or were back by then",
                    "No, they were away, or will be booked out again",
                ],
            },
            _ if document.timing.target_sequence.is_some() => Wording {
                code: "counted_reversal",
                text: "These goods were booked in before a count. Were they missing when it was taken?",
                labels: ["Yes, they never came, or had left by then", "No, they were here and were counted"],
            },
            _ if is_increase => Wording {
                code: "counted_goods",
                text: "Did these goods arrive before the count?",
                labels: ["Yes, they were counted", "No, they arrived after the count"],
            },
            _ => Wording {
                code: "counted_goods",
                text: "Were these goods already gone when the count was taken?",
                labels: ["Yes, they were gone before the count", "No, they were counted and left after it"],
            },
        }
    }

    /// Returns the question which of `lots` the request's first line of `item` without a lot is.
    fn create_lot_question(&self, item: ItemIndex, lots: &[LotCode]) -> Question {
        let catalog = self.ledger.catalog();
        let create_answer = |lot: &LotCode| {
            let fields = self.request.lines.clone().map_or(json!({"lot": lot}), |mut lines| {
                let line = lines.iter_mut().find(|it| it.lot.is_none() && catalog.find_item(&it.item) == Some(item));
                line.expect("the entry has a line without a lot").lot = Some(lot.clone());
                json!({"lines": lines})
            });
            Answer::new(format!("Lot {lot}"), fields)
        };
        let cause = if lots.len() > 1 { " The depot has held more than one since." } else { "" };
        let text = format!("Which lot of {} was it?{cause}", name_goods(catalog, item, None));
        Question::new("lot", text, lots.iter().map(create_answer))
    }
}
