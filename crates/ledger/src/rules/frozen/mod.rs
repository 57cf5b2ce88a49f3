//! Code that only blocks of rule versions 1 to 3 execute.
//!
//! Stored blocks must give their recorded results, so this code never changes and keeps its faults. The rules of the
//! current version do not call it.

mod allowances;
mod calendar;
mod cancelled_arrivals;
mod count_history;
mod counted_arrivals;
mod counts;
mod date_history;
mod earlier_operations;
mod late_issues;
mod lot_history;
mod recorded_dates;
mod stock_moves;
