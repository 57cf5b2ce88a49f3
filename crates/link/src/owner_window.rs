//! Divides the node's owner windows between the link layer and the core. Beacons take even slots first, and key grants
//! odd ones.

/// How much the core needs its next owner window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// The core has nothing to send.
    Idle,
    /// The core has something to send that can wait.
    Normal,
    /// The core keeps the window unless the link layer would starve.
    Urgent,
    /// The core keeps the window, an own or a guest one, for a frame that needs no link key.
    Cleartext,
}

/// How much the other nodes need this node's beacons, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BeaconNeed {
    /// Only a node that boots needs them.
    Steady,
    /// The node hears only a minority on its grid, or more than f members with other settings.
    Unsettled,
    /// The grid is new or split, or the node's last beacon is outdated.
    Immediate,
}

pub fn is_beacon_slot(slot: u32, need: BeaconNeed, demand: Demand) -> bool {
    let interval = match (need, demand) {
        (BeaconNeed::Steady, Demand::Idle) => 4,
        (BeaconNeed::Steady, _) => 10,
        (BeaconNeed::Unsettled, _) => 2,
        (BeaconNeed::Immediate, _) => 1,
    };
    slot.is_multiple_of(if demand == Demand::Urgent { 2 * interval } else { interval })
}

/// How much other members need this node's key grants, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GrantNeed {
    /// No running member is known to lack the key of a recent rotation.
    Steady,
    /// Some member is.
    Raised,
    /// A laggard lacks the key to which the others are switching.
    Immediate,
}

pub fn is_grant_slot(slot: u32, need: GrantNeed, demand: Demand) -> bool {
    let interval = match (need, demand) {
        (GrantNeed::Immediate, _) => 2,
        (GrantNeed::Steady, Demand::Urgent) => 10,
        _ => 4,
    };
    slot % interval == 1
}
