//! A node's private estimates of the others. Every node keeps them, so that a new leader needs no survey.
//!
//! Each [`Peer`] has one part per concern, whose fields only that part's methods change. [`Peers`] passes each
//! observation to the parts that it concerns.

mod channel;
mod demand;
mod link_matrix;
mod link_quality;
mod neighbor_lists;
mod progress;
mod remote_nodes;
mod reputation;
mod rounds;
mod service;
mod starvation;
mod summaries;
mod table;
#[cfg(test)]
mod tests;

pub use channel::Channel;
pub use demand::Demand;
pub use link_matrix::LinkMatrix;
pub use link_quality::{DEAD_LINK_QUALITY, LinkQuality, OUTAGE_ODDS, WEAK_LINK_QUALITY};
pub use neighbor_lists::{NeighborLists, create_neighbor_list};
pub use progress::{MAX_NEAR_LAG_BLOCKS, PeerProgress};
pub use reputation::Reputation;
pub use rounds::MIN_LARGE_BLOCK_BYTES;
pub use rounds::Rounds;
pub use table::{Peer, Peers};
