//! Who may schedule the lent time (rules L1 to L10, O1 to O7, C3 and C4).

pub(crate) mod absence;
pub(crate) mod candidacy;
pub(crate) mod censorship;
pub(crate) mod fallback;
pub mod leadership;
pub mod lottery;
pub mod pace;
pub mod roster;
mod standby;
pub mod suspicion;
pub(crate) mod term;
#[cfg(test)]
mod tests;
mod traffic;
pub mod vacancy;
