//! Decides what the offline counter may accept, from a committed state and the depot's queue, and turns it into an entry.

use slotledger_crypto::NodeIndex;

use super::{Acceptance, DepotHistory, PrepareError, QueuePreview};
use crate::{
    Beneficiary, Card, Date, EncodedEntry, Entry, EntryKind, EntryRequest, Issue, Ledger, Line, MovementKind,
    OccurredOn, OfflineTag, Outcome, Rejection, RequestError, Reverse, Withdrawal,
    fields::{Answers, Facts},
    state::ChangeId,
};

/// The state that a depot's offline counter serves from on one date.
pub struct OfflinePreview {
    committed_ledger: Ledger,
    /// The queue after the committed state on that date.
    queue: QueuePreview,
    next_number: u16,
    /// The queued issues that wait for a commit and are not withdrawn.
    waiting_scans: Vec<WaitingScan>,
    /// The cards that queued splits and merges take persons from.
    source_cards: Vec<crate::CardNumber>,
}

struct WaitingScan {
    /// Its sequence number if the queue commits next.
    sequence: u64,
    card: crate::CardNumber,
}

/// Why the offline counter refuses a request that is well formed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfflineRefusal {
    /// The counter takes no such entry.
    #[error(
        "the offline counter takes only receipts, confirmations, issues that a household gets now, and withdrawals"
    )]
    UnsupportedEntry,
    /// A scan of the household may still commit.
    #[error(
        "an earlier scan of card {0} still waits for the ledger; mark it as given or withdraw it, on its device or under Entries"
    )]
    WaitingScan(Card),
    /// The household may not be what the queue makes of it.
    #[error("a change of the household of card {0} has not committed; it can collect once it has")]
    PendingChange(Card),
    /// The entry would move other lots than its `expected_lots`.
    #[error("{0}")]
    UnexpectedLots(String),
    /// No waybill in the committed state has the goods of a confirmation.
    #[error("this node knows no waybill with these goods; confirm them with their date when the radio returns")]
    UnknownLoad,
    /// The entry breaks a rule.
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// The entry to queue, or why there is none.
pub type OfflineVerdict = Result<EncodedEntry, OfflineRefusal>;

impl EncodedEntry {
    /// Returns whether the entry is a household's issue whose goods leave only after its commit. The offline counter can
    /// withdraw it until then.
    pub fn is_scan(&self) -> bool {
        matches!(self.decode(), Entry::Issue(Issue { beneficiary: Beneficiary::Household(_), .. }))
            && self.get_occurred_on().is_none()
    }
}

impl OfflinePreview {
    /// Returns the empty queue of `depot` after `ledger`, on the depot's own `date`.
    pub fn new(ledger: &Ledger, depot: NodeIndex, date: Date) -> Self {
        let dated_ledger = ledger.replace_unhashed_state(ledger.create_executor().preview_date(depot, date));
        let queue = QueuePreview::new(&dated_ledger, depot);
        Self {
            committed_ledger: ledger.clone(),
            queue,
            next_number: 0,
            waiting_scans: Vec::new(),
            source_cards: Vec::new(),
        }
    }

    /// Returns the height of the committed ledger, and the date.
    pub fn get_base(&self) -> (u64, Date) {
        (self.committed_ledger.height(), self.queue.committed_ledger.date())
    }

    /// Returns the number of queued entries.
    pub fn count_entries(&self) -> usize {
        self.queue.entries.len()
    }

    /// See [`QueuePreview::get_next_client_sequence`].
    pub fn get_next_client_sequence(&self) -> u64 {
        self.queue.get_next_client_sequence()
    }

    /// Appends `entry`.
    pub fn push_entry(&mut self, entry: EncodedEntry, acceptance: Acceptance) {
        let sequence = self.committed_ledger.get_next_sequence(self.queue.depot) + self.count_entries() as u64;
        let tag = entry.get_offline_tag();
        if let Some(tag) = tag.filter(|tag| u64::from(tag.base_height) == self.committed_ledger.height()) {
            self.next_number = self.next_number.max(tag.number.saturating_add(1));
        }
        match entry.decode() {
            Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), .. }) if entry.is_scan() => {
                self.waiting_scans.push(WaitingScan { sequence, card });
            }
            Entry::Reverse(Reverse { sequence, .. }) => self.waiting_scans.retain(|scan| scan.sequence != sequence),
            Entry::Household(change) => self.source_cards.extend(change.get_source()),
            _ => {}
        }
        self.queue.push_entry(entry, acceptance);
    }

    /// Returns the offline withdrawal of the household's issue with `ticket`, if that is queued.
    pub fn prepare_withdrawal(&self, ticket: u64) -> Option<EncodedEntry> {
        let mut client_entries = self.queue.entries.iter().filter(|entry| !entry.is_system()).zip(0..=u16::MAX);
        let (scan, queue_index) = client_entries.find(|(it, _)| it.acceptance.is_some_and(|it| it.ticket == ticket))?;
        let Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), .. }) = scan.entry.as_ref()?.decode()
        else {
            return None;
        };
        let tag = OfflineTag { withdrawal: Some(Withdrawal { queue_index, card }), ..self.create_tag() };
        // The goods never left, so every count has included them.
        let facts = Facts { answers: Answers::All(true), offline_tag: Some(tag), ..Facts::default() };
        let sequence = self.committed_ledger.get_next_sequence(self.queue.depot) + u64::from(queue_index);
        Some(crate::withdrawal_entry::encode_withdrawal(sequence, &facts))
    }

    /// Returns the entry for the new offline `request`, which is dated and names the lots that leave.
    pub fn prepare_entry<H: DepotHistory + ?Sized>(
        &mut self,
        request: &EntryRequest,
        history: &H,
    ) -> Result<OfflineVerdict, PrepareError<H::Error>> {
        let stated_time = request.occurred_on;
        let is_supported = match request.kind {
            EntryKind::Issue | EntryKind::Basket => {
                stated_time.is_none_or(|time| time == OccurredOn::Now) && request.household.is_some()
            }
            kind => matches!(kind, EntryKind::Receive | EntryKind::Confirm),
        };
        if !is_supported {
            return Ok(Err(OfflineRefusal::UnsupportedEntry));
        }
        // A scheduled operation may yet be cancelled, so it must give no card or item its number.
        self.committed_ledger.resolve_request(request)?;
        let live_entry = self.queue.prepare_entry(request, history)?;
        let (depot, (_, date), tag) = (self.queue.depot, self.get_base(), self.create_tag());
        if let Some(Err(refusal)) = request.household.map(|card| self.check_household(card)) {
            return Ok(Err(refusal));
        }
        let ledger = self.queue.execute_entries();
        let (outcome, movements) = ledger.predict_movements(depot, &live_entry);
        match outcome {
            // The entry could commit before the sender's, and would then be rejected.
            Outcome::Rejected(Rejection::UnknownWaybill { .. } | Rejection::InsufficientTransit { .. }) => {
                return Ok(Err(OfflineRefusal::UnknownLoad));
            }
            Outcome::Rejected(rejection) => return Ok(Err(rejection.into())),
            Outcome::Applied => {}
        }
        if let Some(Err(error)) =
            request.expected_lots.as_ref().map(|it| ledger.check_expected_lots(depot, &live_entry, it))
        {
            return Ok(Err(OfflineRefusal::UnexpectedLots(error.to_string())));
        }
        let (mut entry, mut facts) = (live_entry.decode(), Facts { offline_tag: Some(tag), ..live_entry.get_facts() });
        if live_entry.get_occurred_on().is_none() {
            // An offline entry needs a date, which must not follow a count that has seen its goods.
            let counted_goods = movements.iter().filter(|it| it.kind == MovementKind::CountAdjustment);
            let counts = counted_goods
                .filter_map(|it| ledger.create_executor().find_last_count(depot, it.item, it.lot.as_ref()));
            if let Some(count_date) = counts.map(|count| count.dates.1).min() {
                return self
                    .prepare_entry(&EntryRequest { occurred_on: Some(count_date.into()), ..request.clone() }, history);
            }
            (facts.occurred_on, facts.answers) = (Some(date.into()), Answers::IgnoreCounts);
        }
        if let Entry::Issue(Issue { lines, .. }) = &mut entry {
            *lines = list_issued_lines(lines, &movements, self.committed_ledger.rule_version());
        }
        let entry = entry.encode_with_facts(&facts).map_err(RequestError::from)?;
        self.queue.mark_overtaken_arrival(entry, request, history).map(Ok)
    }

    /// Returns the outcome and the movements that `entry` would have after the queue.
    pub fn predict_movements(&mut self, entry: &EncodedEntry) -> (Outcome, Vec<crate::Movement>) {
        let depot = self.queue.depot;
        self.queue.execute_entries().predict_movements(depot, entry)
    }

    /// Refuses `card` while a scan of its household may still commit, under the date of that commit.
    pub fn check_no_waiting_scan(&self, card: Option<Card>) -> Result<(), OfflineRefusal> {
        let (Some(card), ledger) = (card, &self.committed_ledger) else { return Ok(()) };
        let number = ledger.find_household_number(card, None);
        let is_waiting = |scan: &WaitingScan| ledger.find_household_number(ledger.get_card(scan.card), None) == number;
        if self.waiting_scans.iter().any(is_waiting) { Err(OfflineRefusal::WaitingScan(card)) } else { Ok(()) }
    }

    /// Accepts only a home household that no queued entry and no scheduled operation changes.
    fn check_household(&mut self, card: Card) -> Result<(), OfflineRefusal> {
        let (depot, ledger) = (self.queue.depot, &self.committed_ledger);
        let number = ledger.find_household_number(card, None);
        self.check_no_waiting_scan(Some(card))?;
        let describe_household = |ledger: &Ledger| {
            let executor = ledger.create_executor();
            let household = executor.find_card_id(card).and_then(|id| executor.get_household(id));
            let changes = number.into_iter().flat_map(|number| executor.iter_changes(number));
            (household.and_then(|it| it.get_home_depot()), Vec::<ChangeId>::from_iter(changes.map(|(id, ..)| id)))
        };
        let ((home_depot, changes), (next_home_depot, next_changes)) =
            (describe_household(ledger), describe_household(self.queue.execute_entries()));
        // A change that this state would reject may apply to the later one that it meets.
        let is_source =
            self.source_cards.iter().any(|&it| ledger.find_household_number(ledger.get_card(it), None) == number);
        // The rules name the cause for a replaced card.
        let is_replaced = self.queue.execute_entries().get_replacement(card).is_some();
        match () {
            _ if is_replaced => Ok(()),
            _ if is_source || changes != next_changes || home_depot.is_none() && next_home_depot.is_some() => {
                Err(OfflineRefusal::PendingChange(card))
            }
            _ if [home_depot, next_home_depot] != [Some(depot); 2] => Err(Rejection::NotHomeHousehold(card).into()),
            _ => Ok(()),
        }
    }

    fn create_tag(&self) -> OfflineTag {
        let base_height = self.committed_ledger.height().try_into().unwrap_or(u32::MAX);
        let create_tag = |number| OfflineTag { base_height, number, withdrawal: None };
        // A resent entry may have this height from blocks that were given up.
        let is_free = |&tag: &OfflineTag| !self.committed_ledger.is_offline_tag_booked(self.queue.depot, tag);
        (self.next_number..=u16::MAX).map(create_tag).find(is_free).unwrap_or(create_tag(u16::MAX))
    }
}

/// Returns a line for each lot that the issue of `lines` draws in `movements`. If those are too many for one entry, it keeps
/// `lines`, from which rule version 5 draws the same lots.
fn list_issued_lines(lines: &[Line], movements: &[crate::Movement], rule_version: u32) -> Vec<Line> {
    let issues = movements.iter().filter(|movement| movement.kind == MovementKind::Issue);
    let issued_lines = Vec::from_iter(issues.map(|it| Line {
        item: it.item,
        quantity: it.quantity.unsigned_abs(),
        lot: it.lot.clone(),
    }));
    if issued_lines.len() > crate::MAX_BASKET_LINES && rule_version >= 5 { lines.to_vec() } else { issued_lines }
}
