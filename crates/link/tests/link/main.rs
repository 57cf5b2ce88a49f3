//! Networks of links on the medium model. `LINK_SEED_COUNT` multiplies the number of seeds, `LINK_SEED`
//! selects one, and `LINK_TRACE` prints the grids every second.

mod clock;
mod frames;
mod keys;
mod network;

use std::ops::Range;

fn list_seeds(count: u64) -> Range<u64> {
    if let Ok(text) = std::env::var("LINK_SEED") {
        let seed = text.parse().expect("LINK_SEED is an integer");
        return seed..seed + 1;
    }
    0..count * std::env::var("LINK_SEED_COUNT").map_or(1, |text| text.parse().expect("LINK_SEED_COUNT is an integer"))
}
