//! Whatever symbols arrive, an assembler yields only the right object and blames only senders of wrong symbols.

use arbitrary::Arbitrary;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_protocol::erasure::{Assembler, MAX_OBJECT_BYTES, compute_checksum};
use slotledger_protocol::wire::{Symbol, Transfer};

use crate::harness::edit::Edits;

const ORIGIN: NodeIndex = 0;
const RELAY_COUNT: u8 = 12;
/// Random symbols fall short of full rank with probability 256^-`SPARE_SYMBOL_COUNT`.
const SPARE_SYMBOL_COUNT: u8 = 8;

#[derive(Debug, Arbitrary)]
pub struct Input {
    object_bytes: u16,
    /// Halves the object this many times, modulo 8, so that small objects are frequent.
    size_shift: u8,
    suspect_bits: u8,
    arrivals: [[Option<Arrival>; 32]; 4],
}

#[derive(Debug, Arbitrary)]
enum Arrival {
    Source(u8),
    Coded { relay: u8 },
    Polluted { relay: u8, edits: Edits },
}

pub fn check_assembler(input: &Input) {
    let mut object = vec![0; (usize::from(input.object_bytes) % (MAX_OBJECT_BYTES + 1)) >> (input.size_shift % 8)];
    blake3::Hasher::new().finalize_xof().fill(&mut object);
    let transfer = Transfer::sized_for(object.len(), 150);
    let mut origin = Assembler::new(ORIGIN, &transfer, None);
    origin.set_object(object.clone());
    let mut receiver = Assembler::new(ORIGIN, &transfer, Some(compute_checksum(&object)));
    let suspects = NodeSet::from_bitmap(&[input.suspect_bits & !1]).unwrap();
    let (mut polluters, mut window_start_us) = (NodeSet::new(), 0);
    let mut receive_symbol = |sender: NodeIndex, source_index: Option<u8>, edits: Option<&Edits>| {
        window_start_us += 20_000;
        let valid = origin.encode_symbol(window_start_us, source_index).unwrap();
        let symbol = edits.map_or(valid.clone(), |edits| Symbol(edits.edit_bytes(valid.0.clone())));
        if symbol != valid {
            polluters.insert(sender);
        }
        let blamed = receiver.add_symbol(sender, window_start_us, &symbol, &suspects);
        assert!(blamed.is_subset(&polluters), "blamed {blamed:?}, but only {polluters:?} polluted");
        assert!(receiver.object().is_none_or(|decoded| decoded == object));
        // Pollution must not spread through an honest relay.
        if let Some(recoded) = receiver.encode_symbol(window_start_us, None) {
            assert!(origin.clone().add_symbol(1, window_start_us, &recoded, &NodeSet::new()).is_empty());
        }
        receiver.object().is_some()
    };
    let get_relay = |relay: &u8| NodeIndex::from(1 + relay % RELAY_COUNT);
    for arrival in input.arrivals.iter().flatten().flatten() {
        match arrival {
            Arrival::Source(index) => receive_symbol(ORIGIN, Some(index % transfer.symbol_count), None),
            Arrival::Coded { relay } => receive_symbol(get_relay(relay), None, None),
            Arrival::Polluted { relay, edits } => receive_symbol(get_relay(relay), None, Some(edits)),
        };
    }
    let is_decoded = (0..transfer.symbol_count + SPARE_SYMBOL_COUNT).any(|_| receive_symbol(ORIGIN, None, None));
    assert!(is_decoded, "pollution by {polluters:?} blocks an object whose origin's symbols alone suffice");
}
