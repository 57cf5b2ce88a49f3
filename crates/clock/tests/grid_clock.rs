//! One clock against computed inputs. `docs/clock.md` numbers the rules.

use std::cell::Cell;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_clock::{Beacon, GridClock, SLOT_US};

const NODE_COUNT: usize = 10;
const FIRST_SLOT: u32 = 5_000;

/// The start of the `index`th slot on a local clock that is 100 ppm fast.
fn get_start_us(index: u32) -> i64 {
    i64::from(index) * (SLOT_US + 10)
}

/// Returns a clock that heard all nine peers during the first 100 slots.
fn create_synchronized_clock() -> GridClock {
    let mut clock = GridClock::new(0, 0, NODE_COUNT, 1);
    clock.handle_beacon(Beacon { sender: 1, slot: FIRST_SLOT, is_established: true }, 0, || true);
    (1..100).for_each(|index| clock.handle_sample(1 + index as u16 % 9, FIRST_SLOT + index, get_start_us(index)));
    clock
}

#[test]
fn line_has_the_samples_rate_and_the_leak() {
    let clock = create_synchronized_clock();
    let grid_us = i64::from(FIRST_SLOT + 200) * SLOT_US;
    // T3: the grid is 100 ppm slow against the crystal, so the line is advanced by 15 us.
    let local_us = clock.to_local_us(grid_us).unwrap();
    assert!((local_us - (get_start_us(200) - 15)).abs() <= 1, "local_us is {local_us}");
    assert!((clock.to_grid_us(local_us).unwrap() - grid_us).abs() <= 1);
    assert_eq!((clock.is_synchronized(), clock.generation()), (true, 1));
}

#[test]
fn lone_node_listens_then_founds_a_grid_and_beacons_ever_less() {
    let mut clock = GridClock::new(0, 0, NODE_COUNT, 1);
    assert_eq!(clock.to_grid_us(0), None);
    let mut beacon_times_us = Vec::new();
    for now_us in (0..36_000).map(|index| index * SLOT_US) {
        if let Some(slot) = clock.poll(now_us) {
            assert!(clock.to_local_us(i64::from(slot) * SLOT_US).unwrap() >= now_us + 25_000);
            beacon_times_us.push(now_us);
        }
    }
    assert!((1_500_000..=4_500_000).contains(&beacon_times_us[0]));
    // T5: 10 + 10 ln(3600 / 2) = 85 are expected in an hour, divided by 1 to 5 for a late founder.
    assert!((10..110).contains(&beacon_times_us.len()), "{} beacons", beacon_times_us.len());
}

#[test]
fn established_node_does_not_verify_foreign_beacons_until_commits_stop() {
    let mut clock = create_synchronized_clock();
    clock.handle_commit(get_start_us(100));
    for (first_index, expected_count, expected_generation) in [(100, 0, 1), (501, 5, 2)] {
        let verification_count = Cell::new(0);
        for sender in 1..=5 {
            let index = first_index + u32::from(sender);
            let beacon = Beacon { sender, slot: 2 * FIRST_SLOT + index, is_established: false };
            clock.handle_beacon(beacon, get_start_us(index), || verification_count.replace(sender) < sender);
        }
        assert_eq!((verification_count.get(), clock.generation()), (expected_count, expected_generation));
    }
}

#[test]
fn forged_beacons_have_no_effect_and_cost_a_bounded_number_of_verifications() {
    let mut clock = GridClock::new(0, 0, NODE_COUNT, 1);
    let mut verification_count = 0;
    for slot in 0..1_000 {
        clock.handle_beacon(Beacon { sender: 1, slot, is_established: true }, i64::from(slot) * 10_000, || {
            verification_count += 1;
            false
        });
    }
    assert_eq!((verification_count, clock.generation()), (20 + 199, 0));
}

#[test]
fn beacon_with_an_invalid_sender_or_a_slot_near_the_end_is_not_followed() {
    let mut clock = GridClock::new(0, 0, NODE_COUNT, 1);
    for (sender, slot) in [(0, 1), (10, 1), (u16::MAX, 1), (1, u32::MAX), (1, (3 << 30) + 1)] {
        clock.handle_beacon(Beacon { sender, slot, is_established: true }, 0, || true);
    }
    assert_eq!(clock.generation(), 0);
    clock.grow_node_count(11);
    clock.handle_beacon(Beacon { sender: 10, slot: 1, is_established: true }, 0, || true);
    assert_eq!(clock.to_grid_us(0), Some(SLOT_US));
}

/// Abuses T10: the liars send five beacons per slot, also just before and after each outage of the receiver.
#[test]
fn beacon_flood_around_outages_does_not_move_an_established_node() {
    const HONEST_COUNT: u16 = 101;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut clock = GridClock::new(0, 0, 150, 1);
    clock.handle_beacon(Beacon { sender: 1, slot: FIRST_SLOT, is_established: true }, 0, || true);
    for index in 1..36_000 {
        let start_us = get_start_us(index);
        clock.poll(start_us);
        if index % 600 >= 400 {
            continue;
        }
        let owner = (index % 150) as u16;
        if owner < HONEST_COUNT && rng.random_bool(0.7) {
            clock.handle_sample(owner, FIRST_SLOT + index, start_us);
            clock.handle_commit(start_us);
        }
        for position in (1..=5).filter(|_| index > 300) {
            let sender = HONEST_COUNT + ((5 * index + position) % 49) as u16;
            let beacon = Beacon { sender, slot: position * 864_000 + index, is_established: true };
            clock.handle_beacon(beacon, start_us + i64::from(position) * 16_000, || true);
        }
    }
    assert_eq!((clock.is_synchronized(), clock.generation()), (true, 1));
}
