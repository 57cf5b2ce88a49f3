//! The channel in real time over UDP. The module `wire` specifies the protocol.

mod client;
mod clock_estimate;
mod connector;
mod server;
mod sessions;
mod wire;

pub use client::UdpRadio;
pub use connector::UdpConnector;
pub use server::{MediumConfig, MediumError, MediumServer};
pub use sessions::MediumStatistics;

use std::io::{self, ErrorKind};

/// Returns whether a socket's receive call failed because of a timeout, a signal or an ICMP error.
fn is_transient(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind(),
        WouldBlock
            | TimedOut
            | Interrupted
            | ConnectionRefused
            | ConnectionReset
            | HostUnreachable
            | NetworkUnreachable
    )
}
