//! Releases that officers sign, and their installation for a stated takeover time.
//!
//! A *release directory* has an executable for each architecture, a [`Release`] file with their hashes, and the officers'
//! signatures on that file. A [`Host`] stages the executable, and later replaces the installed one in a single rename.
//! Neither the ledger nor the radio takes part, so the release that runs until then needs no support for it.

mod host;
mod release;
mod signatures;
mod time;

pub use host::{Host, HostState, SERVICE_NAME, TAKEOVER_SERVICE_NAME};
pub use release::{EXECUTABLE_PREFIX, Manifest, RELEASE_FILE, Release, get_executable_name};
pub use semver::Version;
pub use signatures::{sign_release, verify_signatures};
pub use time::{Time, check_clock, parse_time, read_clock};
