//! The node process: storage, radio driver and HTTP API around the protocol core.
//!
//! Five threads run. `radio` and `timer` give the core its frames and timeouts, and `worker` runs its jobs. `storage`
//! makes the core's writes durable, confirms them to the core and publishes the durable view.
//! The main thread serves HTTP from that view.
//!
//! An entry goes from `http::entries` through the replica and `driver` into the core, and its block comes back through
//! `write_queue`, `persister` and `storage`.

mod airtime_marker;
mod block_store;
mod clear_text;
mod clock_steps;
mod commit_log;
mod config;
mod config_edits;
mod descriptors;
mod diagnosis;
mod driver;
mod error;
mod file_id;
mod frame_interceptor;
mod host_clock;
mod http;
mod metrics;
mod offline_record;
mod persister;
mod restore;
mod resupply;
mod runtime;
mod shared;
mod status;
mod storage;
#[cfg(test)]
mod tests;
mod threads;
mod trusted_committee;
mod unix_time;
mod vote_record;
mod write_queue;

pub use config::{Config, ConfigError, Limits, TlsConfig, Token};
pub use config_edits::{TokenError, add_token, edit_config, generate_token, revoke_token};
pub use error::NodeError;
pub use frame_interceptor::{FrameInterceptor, NullInterceptor};
pub use offline_record::OfflineRecordError;
pub use restore::{Loss, RestoreError, RestoreSummary, restore, restore_with_loss};
pub use runtime::{Server, check_files, configure_allocator, run, wait_for_signal};
pub use slotledger_core_api::TrustedCommittee;
pub use slotledger_http_api::{Role, decode_history};
pub use storage::{StorageError, StorageFault, read_certified_state};
pub use trusted_committee::{TrustedCommitteeError, write_trusted_committee};
pub use vote_record::{
    VoteRecordError, adopt_vote_record, create_founding_marker, create_vote_record, move_founding_marker, record_join,
};
