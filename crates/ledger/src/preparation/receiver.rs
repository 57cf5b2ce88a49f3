//! The questions to a sender about its receiver's counts of a load that it takes back.

use serde_json::json;
use slotledger_crypto::NodeIndex;

use super::{DepotHistory, Preparation, PrepareError, statements::FIRST_OTHER_ID};
use crate::{
    Answer, Question, Rejection,
    rules::{Document, Order, UndecidedGoods},
    state::CountOrigin,
};

/// The number in `counted_sequences` of the first parcel of a departed receiver's load.
const FIRST_PARCEL_ID: u64 = FIRST_OTHER_ID + (1 << 32);

impl<H: DepotHistory + ?Sized> Preparation<'_, H> {
    /// Returns for each of the `document`'s undecided loads, if it has any, whether the receiver has counted it.
    pub(super) fn collect_receiver_answers(
        &self,
        document: &Document,
    ) -> Result<Option<Vec<bool>>, PrepareError<H::Error>> {
        let (request, loads) = (self.request, &document.undecided_loads[..]);
        let (Some(first_load), Some(waybill)) = (loads.first(), document.timing.target_sequence) else {
            return Ok(None);
        };
        let shipment = self.ledger.create_executor().get_shipment(self.depot, waybill);
        let receiver = shipment.expect("a load is on a waybill").receiver;
        // `is_counted: true` is then about the sender's own count.
        let has_own_doubt = document.undecided_goods.iter().any(|undecided| undecided.order != Order::Presumed);
        let answer = request.is_counted.filter(|&is_counted| !is_counted || !has_own_doubt);
        let is_member = self.ledger.committee().members().contains(receiver);
        match request.is_counted_by_receiver.or(answer).or(request.ignore_later_counts.then_some(false)) {
            Some(true) if is_member => {
                Err(Rejection::LoadCounted { receiver, sequence: first_load.count.sequence }.into())
            }
            Some(is_counted) => Ok(Some(vec![is_counted; loads.len()])),
            None => {
                let get_answer = |id| request.find_listed_answer(id).filter(|_| !is_member);
                let answers = Vec::from_iter((FIRST_PARCEL_ID..).take(loads.len()).map_while(get_answer));
                match answers.len() == loads.len() {
                    true => Ok(Some(answers)),
                    false => {
                        Err(self.create_receiver_question((receiver, waybill), loads, answers.len(), has_own_doubt))?
                    }
                }
            }
        }
    }

    /// Returns the question about `loads`, of which the request's lists have answered `answered_count`.
    fn create_receiver_question(
        &self,
        (receiver, waybill): (NodeIndex, u64),
        loads: &[UndecidedGoods],
        answered_count: usize,
        has_own_doubt: bool,
    ) -> Question {
        let name = self.ledger.catalog().get_depot_name(receiver);
        let is_member = self.ledger.committee().members().contains(receiver);
        let descriptions = Vec::from_iter(loads[answered_count..].iter().map(|it| self.describe_undecided_goods(it)));
        let descriptions = &descriptions[..if answered_count == 0 { loads.len() } else { 1 }];
        let text = format!(
            "The load of waybill {waybill} may have been at {name} when that depot counted: {}. Did that count \
             include the load?",
            descriptions.join("; ")
        );
        let is_moved = loads.iter().any(|load| matches!(load.count.origin, CountOrigin::StockMove { .. }));
        let consequence = match (is_member, is_moved) {
            (true, _) => format!("{name} must book the return"),
            (false, false) if self.ledger.create_executor().has_version_5_rules() => {
                format!("the return waits until {name} is resumed, or its stock is moved")
            }
            (false, false) => format!("take it from the stock of {name}"),
            (false, true) => format!("the depot that got the stock of {name} has since counted without the load"),
        };
        let labels = [format!("Yes; {consequence}"), format!("No, {name} did not count the load")];
        let create_listed_answer =
            |is_counted| self.request.create_listed_answer(FIRST_PARCEL_ID + answered_count as u64, is_counted);
        let mut answers = Vec::from_iter(labels.into_iter().zip([true, false]).map(|(label, is_counted)| {
            let fields = match has_own_doubt {
                _ if answered_count > 0 => create_listed_answer(is_counted),
                true => json!({"is_counted_by_receiver": is_counted}),
                false => json!({"is_counted_by_receiver": is_counted, "is_counted": is_counted}),
            };
            Answer::new(label, fields)
        }));
        if let [first, _, ..] = descriptions
            && !is_member
        {
            answers.extend([("Yes", true), ("No", false)].map(|(label, is_counted)| {
                Answer::new(format!("{label}: {first}. Ask about the others"), create_listed_answer(is_counted))
            }));
        }
        Question::new("counted_by_receiver", text, answers)
    }
}
