//! Provisions depots, and runs their nodes as processes on one machine.
//!
//! A [`ClusterDirectory`] holds the result of the key ceremony for all depots,
//! a [`Cluster`] runs it, [`Traffic`] submits a workload to it, and [`play_scenario`] adds faults and a run record.

mod clock;
mod cluster;
mod directory;
mod faults;
mod hostile;
mod manifest;
mod play;
mod ports;
mod process;
mod record;
mod traffic;
mod usage;

pub use cluster::{Cluster, ClusterOptions};
pub use directory::ClusterDirectory;
pub use hostile::HostileInterceptor;
pub use manifest::{Manifest, ManifestNode};
pub use play::play_scenario;
pub use ports::find_free_addresses;
pub use traffic::Traffic;
pub use usage::NodeUsage;
