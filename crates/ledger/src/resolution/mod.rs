//! The conversions between requests and encoded entries, and the comparison of a retry with its first try.

mod answers;
mod display;
mod item_history;
mod resolve;

pub use self::item_history::{ItemHistory, RepeatMatch};
