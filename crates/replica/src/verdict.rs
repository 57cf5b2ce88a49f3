//! Decides whether the goods of an entry may be handed over. Clients display this verdict, and derive none of their own.

use slotledger_crypto::NodeIndex;
use slotledger_http_api::{Decision, DecisionKind, Handover, HandoverCode};
use slotledger_ledger::{
    Beneficiary, CardStatus, Date, EncodedEntry, Entry, Issue, IssuedGoods, Ledger, LotBlock, Movement, Outcome,
    Rejection,
};

use crate::records::{Submission, SubmissionState};
use crate::store::Store;

/// One of the depot's entries, and what the node's history says about it.
pub struct JudgedEntry<'a> {
    /// The state at the height of the store.
    pub ledger: &'a Ledger,
    /// The node's depot.
    pub depot: NodeIndex,
    /// The later of the ledger's date and the depot's.
    pub date: Date,
    /// The entry's submission, unless it is committed in a block that the node has skipped.
    pub submission: Option<&'a Submission>,
    /// The entry's number, if it is committed.
    pub sequence: Option<u64>,
    /// The entry's stored movements.
    pub movements: &'a [Movement],
    /// Whether a stored block or the officers have undone the entry.
    pub is_undone: bool,
    /// Whether the node may lack a block that reverses the entry.
    pub is_stale: bool,
    /// Why the node will learn the outcome of none of its pending entries.
    pub eviction_reason: Option<&'a str>,
}

/// Returns the verdict on `entry`, and the decision about it.
pub fn decide_handover<S: Store>(entry: &JudgedEntry, store: &S) -> Result<(Handover, Option<Decision>), S::Error> {
    let scan_id = entry.submission.filter(|it| it.is_household_issue()).and_then(|it| it.id.as_deref());
    let decision = merge_decisions(&scan_id.map_or(Ok(Vec::new()), |id| store.list_decisions(id))?);
    let objections = entry.sequence.map_or(Ok(Vec::new()), |sequence| store.list_pending_objections(sequence))?;
    let (code, reason) = entry.find_code(decision.as_ref(), &objections);
    Ok((Handover::new(code, reason), decision))
}

/// Returns the decision that `submissions` state about one scan. A later one with an entry overrides an earlier one.
pub(crate) fn merge_decisions(submissions: &[Submission]) -> Option<Decision> {
    let withdrawal = submissions.iter().rfind(|it| it.is_withdrawal());
    let is_failed_paper_issue = |it: &Submission| {
        // A mark has no id, and is no entry that could fail.
        it.id.is_some()
            && it.decision.as_ref().is_some_and(|decision| decision.replacement_id.is_some())
            && !matches!(it.state, SubmissionState::Pending | SubmissionState::Committed(_, Outcome::Applied))
    };
    let standing_submissions = submissions.iter().filter(|it| !is_failed_paper_issue(it));
    let decision = match withdrawal {
        Some(withdrawal) => withdrawal.decision.as_ref(),
        None => standing_submissions.filter_map(|it| it.decision.as_ref()).max_by_key(|it| it.kind),
    }?;
    let withdrawal_id = withdrawal.and_then(|it| it.id.clone());
    Some(Decision { kind: decision.kind, withdrawal_id, replacement_id: decision.replacement_id.clone() })
}

impl JudgedEntry<'_> {
    /// `objections` are the pending reversals and flags of the entry.
    fn find_code(&self, decision: Option<&Decision>, objections: &[EncodedEntry]) -> (HandoverCode, String) {
        use HandoverCode::*;
        let Self { ledger, depot, sequence, .. } = *self;
        let is_offline = self.submission.is_some_and(|it| it.entry.get_offline_tag().is_some());
        let is_given = decision.is_some_and(|it| it.kind == DecisionKind::Given);
        let given_verdict = (AlreadyGiven, "the goods were given on paper, so give nothing more".into());
        match decision.map(|it| (it.kind, &it.withdrawal_id)) {
            Some((DecisionKind::Withdrawn, None)) if !self.is_undone => {
                return (Withdrawn, "the scan was withdrawn after its commit, so a supervisor must reverse it".into());
            }
            Some((DecisionKind::Withdrawn, _)) => return (Withdrawn, "the scan was withdrawn".into()),
            Some((DecisionKind::ServedOffline, _)) => {
                return (ServedOffline, "the offline counter has served this scan under another entry".into());
            }
            Some((DecisionKind::Given, Some(_))) => return given_verdict,
            Some((DecisionKind::Given, None)) if decision.is_some_and(|it| it.replacement_id.is_some()) => {
                return given_verdict;
            }
            _ => {}
        }
        if let Some((code, reason)) = self.submission.and_then(|submission| self.find_failure(submission)) {
            let is_unbooked = is_given && code == Rejected;
            return (
                code,
                if is_unbooked { format!("{reason}; book its tally row, since its goods have left") } else { reason },
            );
        }
        let reversing_sequence = sequence.and_then(|sequence| ledger.get_reversing_sequence(depot, sequence));
        if let Some(reversing_sequence) = reversing_sequence {
            return (Reversed, format!("reversed by entry {reversing_sequence}"));
        } else if self.is_undone {
            return (Reversed, "it was reversed or undone".into());
        } else if objections.iter().any(|objection| objection.get_reversed_sequence().is_some()) {
            return (Reversing, "a supervisor is reversing it".into());
        } else if is_given {
            return given_verdict;
        } else if sequence.is_none() && !is_offline {
            return (Waiting, "the other depots have not confirmed it yet".into());
        }
        let goods = self.find_goods();
        if let Some(verdict) = goods.as_ref().and_then(|goods| self.find_block(goods, !objections.is_empty())) {
            return verdict;
        }
        // The offline counter decides without the later blocks.
        match (goods, sequence) {
            _ if self.is_stale && !is_offline => {
                (Unchecked, "the node lacks later blocks and cannot tell whether it was reversed".into())
            }
            (Some(_), None) => (HandOverOffline, "no other depot has seen it yet".into()),
            (Some(_), Some(_)) => {
                (if is_offline { HandOverOffline } else { HandOver }, "it is now in the ledger".into())
            }
            (None, None) => (StoredOffline, "no other depot has seen it yet".into()),
            (None, Some(_)) => (Recorded, "it is in the ledger".into()),
        }
    }

    /// Returns the verdict on a submission that is not applied and never will be.
    fn find_failure(&self, submission: &Submission) -> Option<(HandoverCode, String)> {
        let verdict = match &submission.state {
            // A backup may have sent it again.
            SubmissionState::Committed(_, Outcome::Rejected(Rejection::AlreadyReversed { reversed_by, .. }))
                if submission.is_withdrawal() =>
            {
                return Some((HandoverCode::Recorded, format!("entry {reversed_by} has reversed its scan already")));
            }
            // Its own rejection has used up its tag.
            SubmissionState::Committed(_, Outcome::Rejected(rejection @ Rejection::NothingToWithdraw)) => {
                return Some((HandoverCode::Rejected, rejection.describe(self.ledger.catalog())));
            }
            SubmissionState::Pending => (HandoverCode::Unknown, self.eviction_reason?.into()),
            SubmissionState::Unknown => (HandoverCode::Unknown, LOST_OUTCOME_REASON.into()),
            SubmissionState::Committed(_, outcome) => {
                (HandoverCode::Rejected, outcome.rejection()?.describe(self.ledger.catalog()))
            }
        };
        let is_copy = self.ledger.is_offline_entry_booked(self.depot, &submission.entry);
        Some(if is_copy { (HandoverCode::Recorded, "an earlier copy has booked it".into()) } else { verdict })
    }

    /// Returns the goods that leave on the entry's verdict. Those of a dated issue had left before.
    fn find_goods(&self) -> Option<IssuedGoods> {
        let Some(Submission { entry, .. }) = self.submission else {
            return self.ledger.find_issued_goods(self.depot, self.sequence?);
        };
        let Entry::Issue(Issue { beneficiary, lines }) = entry.decode() else { return None };
        let stated_lots = lines.into_iter().filter_map(|line| Some((line.item, line.lot?)));
        let picked_lots = self.movements.iter().filter_map(|movement| Some((movement.item, movement.lot.clone()?)));
        let card = if let Beneficiary::Household(card) = beneficiary { Some(self.ledger.get_card(card)) } else { None };
        (entry.get_occurred_on().is_none() || entry.get_offline_tag().is_some())
            .then(|| IssuedGoods { card, lots: stated_lots.chain(picked_lots).collect() })
    }

    /// Returns what has come to forbid the handover of `goods`, although their issue stands.
    fn find_block(&self, goods: &IssuedGoods, has_pending_flag: bool) -> Option<(HandoverCode, String)> {
        let Self { ledger, depot, sequence, date, .. } = *self;
        let card_reason = goods.card.and_then(|card| match ledger.get_household(card).status {
            CardStatus::Replaced => Some("this card has been replaced"),
            CardStatus::Suspended => Some("this card is suspended"),
            CardStatus::Merged => Some("this household has joined another"),
            // A pending entry may follow the pending replacement that introduces its card.
            CardStatus::Unknown if sequence.is_some() => Some("this card is no longer in the register"),
            _ => None,
        });
        if let Some(reason) = card_reason {
            return Some((HandoverCode::CardBlocked, reason.into()));
        }
        let find_lot_block =
            |(item, lot): &(_, _)| Some((Clone::clone(lot), ledger.find_lot_block(depot, *item, lot, date)?));
        let find_emptied_lot = || Some((ledger.find_expired_lot(depot, sequence?, date)?, LotBlock::Expired));
        if let Some((lot, block)) = goods.lots.iter().find_map(find_lot_block).or_else(find_emptied_lot) {
            let state = match block {
                LotBlock::Recalled => "recalled",
                LotBlock::Expired => "expired",
                LotBlock::Held => "on hold",
            };
            return Some((HandoverCode::LotBlocked, format!("lot {lot} is now {state}")));
        }
        (has_pending_flag || ledger.is_entry_flagged(depot, sequence?))
            .then(|| (HandoverCode::Flagged, "flagged as a wrong card".into()))
    }
}

/// The reason of the status `unknown`, unless a reply has another.
pub const LOST_OUTCOME_REASON: &str = "the node lost its disk and cannot tell whether it was recorded";
