//! What physically happens. Nothing here uses the ledger.

use serde_json::{Value, json};
use slotledger_ledger::AfterSequence;

pub const STEPS_PER_DAY: u64 = 8;
pub const OPENING_STOCK: i64 = 100_000;
/// Rice, and two lots of one medicine.
pub const GOODS: [(&str, Option<&str>); 3] = [("rice", None), ("amoxicillin", Some("A")), ("amoxicillin", Some("B"))];

pub fn get_day(time: u64) -> u16 {
    (time / STEPS_PER_DAY) as u16
}

pub fn create_line(goods: usize, quantity: i64) -> Value {
    json!({"item": GOODS[goods].0, "lot": GOODS[goods].1, "quantity": quantity})
}

/// One depot's goods of one kind.
#[derive(Clone, Copy)]
pub struct Shelf {
    pub quantity: i64,
    /// What has vanished without a document.
    pub loss_total: i64,
    /// The number of movements whose document is not booked yet, and of loads that stand here unconfirmed.
    pub unbooked_count: u32,
    /// The newest count that a node has accepted.
    pub last_count: Option<Count>,
}

impl Shelf {
    pub const OPENING: Self = Self { quantity: OPENING_STOCK, loss_total: 0, unbooked_count: 0, last_count: None };

    /// Returns what the book must show once every document is booked.
    pub fn get_expected_stock(&self) -> i64 {
        self.quantity + self.loss_total - self.last_count.map_or(0, |count| count.loss_total)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Count {
    pub time: u64,
    pub loss_total: i64,
    /// The depot's last entry when it was taken, and its own entry.
    pub after_sequence: AfterSequence,
    /// The last ticket of the depot's node.
    pub ticket: u64,
    pub sequence: u64,
}

/// How an entry relates to the physical world.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The goods moved at this time. An entry that never happened has the time at which it was booked.
    Movement(u64),
    /// The load stood unconfirmed at its receiver between these times.
    Load(u64, u64),
}

impl Event {
    /// Returns whether a count at `time` reflects the movement, or includes the load.
    pub fn is_counted(self, time: u64) -> bool {
        match self {
            Self::Movement(movement_time) => movement_time < time,
            Self::Load(arrival_time, departure_time) => (arrival_time..departure_time).contains(&time),
        }
    }
}
