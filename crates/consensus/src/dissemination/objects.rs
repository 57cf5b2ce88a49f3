//! The objects that a node is receiving or can pass on (rules D1 to D3).

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use slotledger_crypto::{NodeIndex, NodeSet};

use super::erasure::{Decoder, Encoder, KnownBytes};
use crate::wire::{Fragment, ObjectId, ObjectKind, Symbol};

const MAX_DECODER_COUNT: usize = 24;
const MAX_OBJECTS_PER_KIND: usize = 3;
/// A decoder outlasts this many later symbols of other objects for each symbol that it holds.
const RETENTION_PER_SYMBOL: u64 = 16;

/// The effect of one symbol.
#[derive(Default)]
pub struct Delivery {
    /// The object that the symbol completed.
    pub object: Option<Arc<Encoder>>,
    /// The senders of symbols that proved wrong.
    pub polluters: NodeSet,
    /// Whether almost none of the object's first transmission has arrived.
    pub has_faded: bool,
}

#[derive(Default)]
pub struct Dissemination {
    /// Each decoder with the value of `symbol_count` at its last symbol.
    decoders: Vec<(Decoder, u64)>,
    objects: VecDeque<Arc<Encoder>>,
    symbol_count: u64,
    /// The current plan's proposal, which no other object displaces.
    pinned_id: Option<ObjectId>,
    /// What this node knows of the current plan's proposal, until its decoder takes that.
    known_bytes: Option<KnownBytes>,
}

impl Dissemination {
    pub fn handle_symbol(
        &mut self,
        sender: Option<NodeIndex>,
        symbol: Symbol,
        suspects: &NodeSet,
        rng: &mut impl Rng,
    ) -> Delivery {
        self.symbol_count += 1;
        let Some(object) = self.objects.iter().find(|object| object.is_named_by(&symbol)) else {
            return self.decode_symbol(sender, symbol, suspects, rng);
        };
        let is_segment = symbol.kind == ObjectKind::Segment;
        if sender.is_none() && !is_segment || object.verify_symbol(&symbol) {
            return Delivery::default();
        }
        // A member can predict a segment, and send another object with its short tag first.
        let delivery = is_segment.then(|| self.decode_symbol(sender, symbol, suspects, rng));
        let blame = || Delivery { polluters: sender.into_iter().collect(), ..Delivery::default() };
        delivery.filter(|delivery| delivery.object.is_some()).unwrap_or_else(blame)
    }

    fn decode_symbol(
        &mut self,
        sender: Option<NodeIndex>,
        symbol: Symbol,
        suspects: &NodeSet,
        rng: &mut impl Rng,
    ) -> Delivery {
        let index = self.decoders.iter().position(|(decoder, _)| decoder.accepts_symbol(&symbol));
        let index = index.unwrap_or_else(|| self.add_decoder());
        self.decoders[index].1 = self.symbol_count;
        if let Some(known_bytes) = self.known_bytes.take_if(|known_bytes| known_bytes.is_named_by(&symbol)) {
            self.decoders[index].0.set_known_bytes(known_bytes, &symbol);
        }
        let Some((object, polluters)) = self.decoders[index].0.add_symbol(sender, symbol, suspects, rng) else {
            return Delivery::default();
        };
        let has_faded = 3 * self.decoders.swap_remove(index).0.count_first_symbols() < object.get_source_count();
        Delivery { object: Some(self.insert_object(object)), polluters, has_faded }
    }

    /// Adds the `fragment` with `index` to the fullest decoder of its plan. Returns the plan that it completes.
    pub fn handle_fragment(&mut self, index: u16, fragment: Fragment) -> Option<Arc<Encoder>> {
        let decoders = self.decoders.iter().enumerate().filter(|(_, (decoder, _))| decoder.accepts_fragment(&fragment));
        let (decoder_index, _) = decoders.max_by_key(|(_, (decoder, _))| decoder.get_symbol_count())?;
        let object = self.decoders[decoder_index].0.add_fragment(index, fragment)?;
        self.decoders.swap_remove(decoder_index);
        Some(self.insert_object(object))
    }

    /// Returns the new decoder's index. Single symbols of invented objects displace each other, not a real transfer.
    fn add_decoder(&mut self) -> usize {
        let get_expiry = |&index: &usize| {
            let (decoder, last_symbol) = &self.decoders[index];
            last_symbol + RETENTION_PER_SYMBOL * decoder.get_symbol_count() as u64
        };
        if self.decoders.len() >= MAX_DECODER_COUNT
            && let Some(index) = (0..self.decoders.len()).min_by_key(get_expiry)
        {
            self.decoders.swap_remove(index);
        }
        self.decoders.push(Default::default());
        self.decoders.len() - 1
    }

    /// Keeps `object`, so that this node can send its symbols.
    pub fn insert_object(&mut self, object: Encoder) -> Arc<Encoder> {
        let object = Arc::new(object);
        self.objects.push_front(object.clone());
        let is_rival = |known: &Encoder| known.kind() == object.kind() && Some(known.id()) != self.pinned_id;
        let mut same_kind = (0..self.objects.len()).filter(|&index| is_rival(&self.objects[index]));
        if let Some(index) = same_kind.nth(MAX_OBJECTS_PER_KIND) {
            self.objects.remove(index);
        }
        object
    }

    /// Lets the proposal that `known_bytes` name decode from fewer symbols (rule D11).
    pub fn set_known_bytes(&mut self, known_bytes: Option<KnownBytes>) {
        self.known_bytes = known_bytes;
    }

    /// Keeps the object with `id` until the next call.
    pub fn pin_object(&mut self, id: Option<ObjectId>) {
        self.pinned_id = id;
    }

    /// Forgets the decoded segments, so that one which came too early is delivered again when it is repeated.
    pub fn discard_segments(&mut self) {
        self.objects.retain(|object| object.kind() != ObjectKind::Segment);
    }

    pub fn find_object(&self, id: &ObjectId) -> Option<&Arc<Encoder>> {
        self.objects.iter().find(|object| object.id() == *id)
    }

    /// Returns how many more symbols the object with `id` needs, if any has arrived.
    pub fn count_missing_symbols(&self, id: &ObjectId) -> Option<usize> {
        self.decoders.iter().filter_map(|(decoder, _)| decoder.count_missing_symbols(id)).min()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn forged_object_with_the_same_tag_does_not_hide_a_segment() {
        let create_segment =
            |number: u32| Encoder::new(ObjectKind::Segment, &number.to_le_bytes().repeat(9), 20).unwrap();
        let (segment, mut rng) = (create_segment(0), ChaCha8Rng::seed_from_u64(1));
        let forgery = (1..).map(create_segment).find(|forgery| forgery.is_named_by(&segment.encode_symbol(0))).unwrap();
        let mut dissemination = Dissemination::default();
        for encoder in [&forgery, &segment] {
            let object = (0..encoder.get_source_count() as u16).find_map(|index| {
                dissemination
                    .handle_symbol(Some(1), encoder.encode_symbol(100 + index), &NodeSet::new(), &mut rng)
                    .object
            });
            assert_eq!(object.map(|object| object.id()), Some(encoder.id()));
        }
    }

    #[test]
    fn invented_objects_do_not_displace_a_transfer() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let encoder = Encoder::new(ObjectKind::Proposal, &[7; 394], 40).unwrap();
        let mut dissemination = Dissemination::default();
        for index in 0..10 {
            for _ in 0..20 {
                let symbol = Symbol { object_tag: rng.random(), source_count: 9, ..encoder.encode_symbol(0) };
                dissemination.handle_symbol(None, symbol, &NodeSet::new(), &mut rng);
            }
            let delivery = dissemination.handle_symbol(None, encoder.encode_symbol(index), &NodeSet::new(), &mut rng);
            assert_eq!(delivery.object.is_some(), index == 9);
        }
        assert!(dissemination.decoders.len() <= MAX_DECODER_COUNT);
    }
}
