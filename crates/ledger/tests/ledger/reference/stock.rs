//! The model's goods: quantities by location, and the moves that each entry made.

use std::collections::BTreeMap;

use slotledger_ledger::{Date, Line, LotCode};

/// An item and its lot. Lot codes sort in order of expiry.
pub type Goods = (u16, Option<LotCode>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    Depot(u16),
    Transit { receiver: u16, sender: u16, waybill: u64 },
    Outside,
}

pub type Move = (Location, Location, Goods, u64);

#[derive(Clone, Default)]
pub struct Stock {
    /// Only positive quantities, and none of [`Location::Outside`].
    pub quantities: BTreeMap<(Location, Goods), u64>,
    /// The moves of the executing entry.
    pub moves: Vec<Move>,
    /// What has run out in the executing step.
    pub emptied_goods: Vec<(Location, Goods)>,
}

/// Lot `n` expires `40 * n + 20` days after the genesis.
pub fn get_expiry_date(lot: &LotCode) -> Date {
    crate::fixture::parse_date("2027-03-21").add_days(40 * lot.as_str().parse::<u16>().unwrap())
}

impl Stock {
    pub fn get_quantity(&self, location: Location, goods: &Goods) -> u64 {
        self.quantities.get(&(location, goods.clone())).copied().unwrap_or(0)
    }

    pub fn list_goods(&self, location: Location) -> Vec<(Goods, u64)> {
        let entries = self.quantities.iter().filter(|((other, _), _)| *other == location);
        entries.map(|((_, goods), &quantity)| (goods.clone(), quantity)).collect()
    }

    pub fn move_goods(&mut self, from: Location, to: Location, goods: &Goods, quantity: u64) -> Option<()> {
        if from != Location::Outside {
            self.quantities.insert((from, goods.clone()), self.get_quantity(from, goods).checked_sub(quantity)?);
            self.emptied_goods.extend((self.get_quantity(from, goods) == 0).then(|| (from, goods.clone())));
        }
        *self.quantities.entry((to, goods.clone())).or_default() += quantity;
        self.quantities.retain(|(location, _), quantity| *quantity > 0 && *location != Location::Outside);
        self.moves.extend((quantity > 0).then(|| (from, to, goods.clone(), quantity)));
        Some(())
    }

    /// Moves up to `quantity` of the selected goods, in order of expiry, and returns what is missing.
    pub fn move_up_to(
        &mut self,
        from: Location,
        to: Location,
        mut quantity: u64,
        is_selected: impl Fn(&Goods) -> bool,
    ) -> u64 {
        for (goods, held_quantity) in self.list_goods(from).into_iter().filter(|(goods, _)| is_selected(goods)) {
            self.move_goods(from, to, &goods, held_quantity.min(quantity)).unwrap();
            quantity -= held_quantity.min(quantity);
        }
        quantity
    }

    /// Fails if `from` is empty.
    pub fn move_all(&mut self, from: Location, to: Location) -> Option<()> {
        (self.move_up_to(from, to, u64::MAX, |_| true) < u64::MAX).then_some(())
    }
}

pub fn is_match(line: &Line, (item, lot): &Goods) -> bool {
    line.item == *item && (line.lot.is_none() || line.lot == *lot)
}
