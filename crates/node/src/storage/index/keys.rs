//! The keys under which a search finds an entry: its cards and its items.

use slotledger_ledger::{
    Beneficiary, Card, CardNumber, Confirm, ConfirmLines, Convoy, CorrectExpiry, Count, Entry, FlagTarget, Issue,
    ItemIndex, LateIssue, Line, Receive, ReplaceCard, Transfer, WriteOff,
};

/// The search key of an entry that has goods and no card, or is a return.
pub const NO_CARD_KEY: i64 = i64::MIN;

/// Keeps the keys of decisions and objections apart from each other, and from those of households and items.
const MAX_KEY_OFFSET: i64 = (1 << 60) - 1;

pub fn get_card_key(card: Card) -> i64 {
    match card {
        Card::Number(number) => number as i64,
        Card::Printed(_) => {
            let hash = blake3::hash(card.to_string().as_bytes());
            i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) & i64::MAX | 1 << 62
        }
    }
}

/// The key of an entry whose card is not its household's first, which no later change of cards makes obsolete.
pub fn get_household_key(number: CardNumber) -> i64 {
    NO_CARD_KEY + 1 + number as i64
}

/// The key of the submissions with a decision about the scan `target_id`. Other ids may share it.
pub fn get_decision_key(target_id: &str) -> i64 {
    let hash =
        i64::from_le_bytes(*blake3::hash(target_id.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes"));
    -(1 << 62) + (hash & MAX_KEY_OFFSET)
}

/// The key of the reversals and flags of the entry `sequence`.
pub fn get_objection_key(sequence: u64) -> i64 {
    -(1 << 61) + (sequence as i64 & MAX_KEY_OFFSET)
}

pub fn get_item_key(item: ItemIndex) -> i64 {
    -1 - i64::from(item)
}

pub fn is_item_key(key: i64) -> bool {
    (get_item_key(ItemIndex::MAX)..0).contains(&key)
}

pub fn list_search_keys(entry: &Entry) -> Vec<i64> {
    let (lines, cards): (&[Line], Vec<Card>) = match entry {
        Entry::Issue(Issue { beneficiary, lines }) | Entry::LateIssue(LateIssue { beneficiary, lines, .. }) => {
            match *beneficiary {
                Beneficiary::Household(card) => (lines, vec![card.into()]),
                Beneficiary::Recipient(_) => (lines, Vec::new()),
            }
        }
        Entry::Convoy(Convoy { lines, .. }) | Entry::ConfirmLines(ConfirmLines { lines, .. }) => (lines, Vec::new()),
        Entry::Receive(Receive { line, .. })
        | Entry::Transfer(Transfer { line, .. })
        | Entry::Confirm(Confirm { line, .. })
        | Entry::WriteOff(WriteOff { line, .. })
        | Entry::Count(Count { line, .. }) => (std::slice::from_ref(line), Vec::new()),
        &Entry::ReplaceCard(ReplaceCard { old_card, new_card }) => (&[], vec![old_card.into(), new_card]),
        Entry::Household(entry) => {
            (&[], entry.get_source().map(Card::from).into_iter().chain([entry.get_target()]).collect())
        }
        &Entry::Flag(FlagTarget::Card(card)) => (&[], vec![card.into()]),
        &Entry::CorrectExpiry(CorrectExpiry { item, .. }) => return vec![get_item_key(item)],
        Entry::LotHold(hold) => return vec![get_item_key(hold.item)],
        Entry::StockRequest(request) => (&request.lines, Vec::new()),
        Entry::Return(_) => return vec![NO_CARD_KEY],
        Entry::Reverse(_)
        | Entry::Flag(FlagTarget::Entry(_))
        | Entry::Message(_)
        | Entry::Admin(_)
        | Entry::DateReport(_)
        | Entry::Acknowledgement(_)
        | Entry::Boot(_) => return Vec::new(),
    };
    lines.iter().map(|line| get_item_key(line.item)).chain(cards.into_iter().map(get_card_key)).collect()
}

pub fn has_goods_without_card(search_keys: &[i64]) -> bool {
    // The keys of cards are above those of items.
    search_keys.iter().max().is_some_and(|&key| is_item_key(key))
}
