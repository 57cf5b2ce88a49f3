//! The node process: storage, radio driver and HTTP API around the protocol core.

mod config;

pub use config::{Config, ConfigError, Limits, Role, Token};
