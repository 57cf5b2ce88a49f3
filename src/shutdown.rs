//! Ctrl-C, SIGTERM and SIGHUP, for commands that must stop their child processes before they exit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Records termination signals in place of their default action.
pub struct ShutdownSignal(Arc<AtomicBool>);

impl ShutdownSignal {
    pub fn register() -> anyhow::Result<Self> {
        let flag = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&flag))?;
        }
        Ok(Self(flag))
    }

    pub fn is_received(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Replaces an error that follows a signal: a terminal sends Ctrl-C to the nodes too, whose exits are no failure.
    pub fn attribute_error<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<T> {
        result.map_err(|error| if self.is_received() { anyhow::anyhow!("interrupted") } else { error })
    }
}
