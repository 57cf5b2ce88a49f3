//! Frames that a link must refuse or name.

use rand::Rng;
use slotledger_link::{ForeignCause, GridTime, Reception, SLOT_US};

use crate::network::{Conditions, Network, get_link_key};

/// Returns a network and its current slot.
fn start_network() -> (Network, u32) {
    let network = Network::start(Conditions { node_count: 4, ..Conditions::DEFAULT }, 0);
    let slot = network.get_grid_time(0, network.now_us).unwrap().slot();
    (network, slot)
}

fn open_frame(network: &mut Network, start: GridTime, payload: &[u8]) -> Reception {
    let now = network.get_local_time(0);
    let link = &mut network.get_node_mut(0).link;
    let reception = link.open(now, link.to_local(start).unwrap(), payload);
    while let Some(job) = link.poll_job() {
        link.handle_computed(now, (job.work)());
    }
    reception
}

#[test]
fn recorded_frames_are_invalid_at_any_other_time() {
    let (mut network, first_slot) = start_network();
    let link = &network.get_node(1).link;
    let slot = (first_slot..).find(|slot| link.get_owner(*slot) == 1).unwrap();
    let start = GridTime::of_slot(slot);
    let (owner_payload, lent_payload) = (link.seal_owner(slot, b"height"), link.seal_lent(start + 20_000, b"vote"));
    assert_eq!(
        open_frame(&mut network, start, &owner_payload),
        Reception::Owner { slot, sender: 1, body: b"height".into() }
    );
    assert!(
        matches!(open_frame(&mut network, start + 20_000, &lent_payload), Reception::Lent { body, .. } if body == b"vote")
    );
    for delay_us in [10_000, SLOT_US, 4 * SLOT_US] {
        assert_eq!(open_frame(&mut network, start + delay_us, &owner_payload), Reception::Invalid);
        assert_eq!(open_frame(&mut network, start + 20_000 + delay_us, &lent_payload), Reception::Invalid);
    }
}

#[test]
fn damaged_and_truncated_beacons_are_invalid() {
    let (mut network, slot) = start_network();
    let (beacon, generation) = (network.get_node(1).link.seal_beacon(slot), network.get_node(0).link.generation());
    for _ in 0..5_000 {
        let mut payload = beacon.clone();
        payload[network.rng.random_range(0..beacon.len())] ^= network.rng.random_range(1..=255);
        if network.rng.random() {
            payload.resize(network.rng.random_range(0..=255), 0);
        }
        let reception = open_frame(&mut network, GridTime::of_slot(slot), &payload);
        assert_eq!(reception, Reception::Invalid, "{payload:?}");
    }
    assert_eq!(network.get_node(0).link.generation(), generation);
}

#[test]
fn beacon_of_radio_format_1_names_its_sender() {
    let (mut network, slot) = start_network();
    for (sender, key_height) in [(2, 9), (3, 0)] {
        let header = [0b0010_0000, sender];
        let sealed = get_link_key(key_height).seal(&[&header[..], &[0; 4]].concat(), &[7; 55], 4);
        assert_eq!(
            open_frame(&mut network, GridTime::of_slot(slot), &[&header[..], &sealed].concat()),
            Reception::Invalid
        );
    }
    let senders = network.get_node(0).link.list_foreign_senders(network.get_local_time(0));
    assert_eq!(senders, [(3, ForeignCause::RadioFormat(1))]);

    // The depot has been upgraded, and sends only beacons so far.
    let payload = network.get_node(3).link.seal_beacon(slot + 1);
    open_frame(&mut network, GridTime::of_slot(slot + 1), &payload);
    assert_eq!(network.get_node(0).link.list_foreign_senders(network.get_local_time(0)), []);
}

/// A node that has just booted joins the grid of any member's beacon, and times before slot 0 have no slot number.
#[test]
fn beacon_of_the_first_slots_starts_no_grid() {
    for (slot, has_grid) in [(1, false), (36_000, true)] {
        let (mut network, _) = start_network();
        let beacon = network.get_node(1).link.seal_beacon(slot);
        let height = network.stop_node(0);
        network.start_node(0, height, 0);
        let now = network.get_local_time(0);
        let link = &mut network.get_node_mut(0).link;
        link.open(now, now, &beacon);
        while let Some(job) = link.poll_job() {
            link.handle_computed(now, (job.work)());
        }
        assert_eq!(link.to_grid(now).is_some(), has_grid, "slot {slot}");
    }
}
