//! Networks of links on the medium model. `LINK_SEED_COUNT` multiplies the number of seeds.

mod clock;
mod frames;
mod keys;
mod network;

use std::ops::Range;

fn list_seeds(count: u64) -> Range<u64> {
    0..count * std::env::var("LINK_SEED_COUNT").map_or(1, |text| text.parse().expect("LINK_SEED_COUNT is an integer"))
}
