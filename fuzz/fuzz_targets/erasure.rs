//! Whatever symbols arrive, a decoder yields only the right object and blames only senders of wrong symbols.

#![no_main]

use rand::SeedableRng;
use slotledger_consensus::dissemination::erasure::{Decoder, Encoder};
use slotledger_consensus::wire::{ObjectKind, SYMBOL_INDEX_COUNT};
use slotledger_crypto::NodeSet;

/// A sender, a symbol's index, and the bits that are flipped in the symbol's last byte.
type Arrival = (u8, u16, u8);

libfuzzer_sys::fuzz_target!(|input: (Vec<u8>, Vec<Arrival>)| {
    let (object, arrivals) = input;
    let Some(encoder) = Encoder::new(ObjectKind::Proposal, &object, 16) else { return };
    let (mut decoder, mut polluters, mut rng) =
        (Decoder::default(), NodeSet::new(), rand::rngs::StdRng::seed_from_u64(1));
    for (sender, index, error_bits) in arrivals {
        let mut symbol = encoder.encode_symbol(index % SYMBOL_INDEX_COUNT);
        *symbol.data.last_mut().unwrap() ^= error_bits;
        if error_bits != 0 {
            polluters.insert(sender.into());
        }
        if let Some((decoded, blamed)) = decoder.add_symbol(Some(sender.into()), symbol, &NodeSet::new(), &mut rng) {
            assert_eq!(decoded.object(), object);
            assert!(blamed.is_subset(&polluters), "blamed {blamed:?}, but only {polluters:?} polluted");
            return;
        }
    }
});
