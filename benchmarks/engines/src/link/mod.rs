//! The link layer that carries an engine's messages, the depots' batches and the blocks over the radio.
//!
//! A [`Station`] holds what one node has received. A [`Schedule`] decides who transmits what, and when.

mod certificates;
mod demand;
mod entries;
mod frame;
mod retransmission;
mod slotted;
mod station;

pub use demand::{DemandSchedule, DemandSettings};
pub use frame::Frame;
pub use slotted::{SlottedSchedule, SlottedSettings};
pub use station::{RepairSettings, Station};

use anyhow::Result;

use crate::engine::Engine;

/// One period of the channel.
pub struct Window<M> {
    /// The frame that starts the period, if any.
    pub frame: Option<Frame<M>>,
    /// The length of the period, without the guard time.
    pub duration_us: i64,
}

/// A collision-free medium access rule.
pub trait Schedule<E: Engine> {
    /// Fills the window that starts at `start_us`, from what `stations` know at `now_us`. Silent nodes have no station.
    fn fill_window(&mut self, stations: &mut [Station<E>], now_us: i64, start_us: i64) -> Result<Window<E::Message>>;

    /// Reports that `station` has received `frame` at `now_us`.
    fn handle_frame(&mut self, station: &Station<E>, frame: &Frame<E::Message>, now_us: i64);
}
