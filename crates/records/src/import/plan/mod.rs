//! Compares the entries of a file with those of the depot, so that each event is booked once.

mod checks;
mod claims;
mod comparison;
mod history;
pub mod line;
pub mod note;
pub mod planner;
mod questions;
mod sheets;
pub mod source;
pub mod steps;
pub mod submission;
pub mod unread;
