//! The limit on open files, which HTTP clients must not be able to reach.

use std::io;
use std::num::NonZeroU16;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The descriptors of the database, the checkpoints, the radio, the runtime and the refused connections, with a margin.
const RESERVED_DESCRIPTORS: u64 = 96;
/// The socket, and a file that a reply reads.
const DESCRIPTORS_PER_CONNECTION: u64 = 2;

/// Raises the soft limit as far as `connection_count` needs. Returns the number of connections that it then allows.
pub(crate) fn reserve_descriptors(connection_count: NonZeroU16) -> io::Result<NonZeroU16> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let required_count = RESERVED_DESCRIPTORS + DESCRIPTORS_PER_CONNECTION * u64::from(connection_count.get());
    let limit = required_count.min(maximum.unwrap_or(u64::MAX));
    if current.is_some_and(|current| current < limit) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum })?;
    }
    let allowed_count = (limit.saturating_sub(RESERVED_DESCRIPTORS) / DESCRIPTORS_PER_CONNECTION) as u16;
    if allowed_count < connection_count.get() {
        tracing::warn!(limit, required_count, allowed_count, "the hard limit on open files lowers connection_count");
    }
    NonZeroU16::new(allowed_count).ok_or_else(|| {
        io::Error::other(format!("the limit on open files is {limit}, and connection_count needs {required_count}"))
    })
}
