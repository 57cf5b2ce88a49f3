//! What has changed about an issue's card and lots since it was accepted.

use slotledger_crypto::NodeIndex;

use crate::{
    Card, Date, ItemIndex, Ledger, LotCode,
    kinds::LotHolds,
    state::{Flag, UndoRecord},
};

/// The card and the lots of an issue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IssuedGoods {
    /// The card, unless the goods went to a recipient.
    pub card: Option<Card>,
    /// Each lot with its item.
    pub lots: Vec<(ItemIndex, LotCode)>,
}

/// Why a lot must not leave its depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LotBlock {
    /// Officers have recalled it.
    Recalled,
    /// Its expiry date has passed.
    Expired,
    /// The depot has put it on hold.
    Held,
}

impl Ledger {
    /// Returns the goods of `depot`'s issue `sequence`, while that entry can be reversed.
    pub fn find_issued_goods(&self, depot: NodeIndex, sequence: u64) -> Option<IssuedGoods> {
        let record = self.state.get((depot, sequence)).filter(|record| !matches!(record, UndoRecord::LateIssue(_)))?;
        let handover = record.into_handover()?;
        let lots = (handover.lines.iter())
            .flat_map(|line| line.parcels.iter().filter_map(|parcel| Some((line.item, parcel.lot_code()?.clone()))));
        Some(IssuedGoods { card: handover.card.map(|card| self.get_card(card)), lots: lots.collect() })
    }

    /// Returns why `depot` must not hand over `lot` of `item` on `date`. The expiry date is known only while it is in stock.
    pub fn find_lot_block(&self, depot: NodeIndex, item: ItemIndex, lot: &LotCode, date: Date) -> Option<LotBlock> {
        if self.get_recalled_lots(item).contains(lot) {
            Some(LotBlock::Recalled)
        } else if self.get_item_lots(depot, item).iter().any(|view| view.lot == *lot && view.expires_on < date) {
            Some(LotBlock::Expired)
        } else {
            self.state.get::<LotHolds>(depot)?.find_sequence(item, lot).map(|_| LotBlock::Held)
        }
    }

    /// Returns whether an open flag names `depot`'s entry `sequence`.
    pub fn is_entry_flagged(&self, depot: NodeIndex, sequence: u64) -> bool {
        let mut later_flags = self.state.scan::<Flag>((depot, sequence)..=(depot, u64::MAX));
        later_flags.any(|(_, flag)| flag.target_sequence == Some(sequence))
    }
}
