//! Frame encryption: the SIV construction over keyed BLAKE3, with the frame's time as an implicit nonce.

use constant_time_eq::constant_time_eq_n;
use slotledger_crypto::{Digest, LinkKey};

use crate::RADIO_FORMAT_VERSION;
use crate::time::GridTime;

/// The bytes that the link layer adds to the body of an owner frame.
pub const OWNER_OVERHEAD_BYTES: usize = 4;
/// The bytes that the link layer adds to the body of a lent frame.
pub const LENT_OVERHEAD_BYTES: usize = 2;

/// A public fingerprint of a link key.
pub type KeyId = [u8; 8];
pub type OwnerTag = [u8; OWNER_OVERHEAD_BYTES];

/// What a tag covers besides the body. At 8 bytes, a vote and its context fit in one BLAKE3 block.
type Context = [u8; 8];

#[derive(Clone, Copy)]
enum FrameClass {
    Owner,
    Lent,
    Beacon,
}

fn create_context(class: FrameClass, position: i64) -> Context {
    (position << 16 | (class as i64) << 8 | i64::from(RADIO_FORMAT_VERSION)).to_le_bytes()
}

fn create_owner_context(slot: u32, ring_size: u16) -> Context {
    create_context(FrameClass::Owner, i64::from(ring_size) << 32 | i64::from(slot))
}

/// Replaces the tag's last bit with the parity of `tick`.
fn mark_parity(tag: [u8; LENT_OVERHEAD_BYTES], tick: i64) -> [u8; LENT_OVERHEAD_BYTES] {
    [tag[0], tag[1] & !1 | (tick & 1) as u8]
}

/// A link key with the subkeys that it has on one chain.
pub struct Cipher {
    pub key: LinkKey,
    pub key_id: KeyId,
    tag_key: [u8; 32],
    stream_key: [u8; 32],
}

impl Cipher {
    pub fn new(chain_id: &Digest, key: LinkKey) -> Self {
        let material = [&chain_id[..], &key.0].concat();
        let fingerprint = blake3::derive_key("slotledger 2 link key id", &material);
        Self {
            key,
            key_id: std::array::from_fn(|index| fingerprint[index]),
            tag_key: blake3::derive_key("slotledger 2 link tag", &material),
            stream_key: blake3::derive_key("slotledger 2 link stream", &material),
        }
    }

    pub fn seal_owner(&self, slot: u32, ring_size: u16, body: &[u8]) -> Vec<u8> {
        let context = create_owner_context(slot, ring_size);
        self.encrypt_body(context, &self.compute_tag::<OWNER_OVERHEAD_BYTES>(context, body), body)
    }

    pub fn open_owner(&self, slot: u32, ring_size: u16, payload: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, tag) = payload.split_last_chunk::<OWNER_OVERHEAD_BYTES>()?;
        let context = create_owner_context(slot, ring_size);
        let body = self.apply_keystream(context, tag, ciphertext);
        constant_time_eq_n(&self.compute_tag(context, &body), tag).then_some(body)
    }

    /// The nonce is `start`, rounded to a tick of twice `tolerance_us`. The tag carries the tick's parity, from which a
    /// receiver whose timestamp is within `tolerance_us` recovers the tick without a second trial.
    pub fn seal_lent(&self, start: GridTime, tolerance_us: i64, body: &[u8]) -> Vec<u8> {
        let tick = (start.0 + tolerance_us).div_euclid(2 * tolerance_us);
        let context = create_context(FrameClass::Lent, tick);
        self.encrypt_body(context, &mark_parity(self.compute_tag(context, body), tick), body)
    }

    pub fn open_lent(&self, start: GridTime, tolerance_us: i64, payload: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, tag) = payload.split_last_chunk::<LENT_OVERHEAD_BYTES>()?;
        let earlier_tick = start.0.div_euclid(2 * tolerance_us);
        let tick = earlier_tick + ((earlier_tick ^ i64::from(tag[1])) & 1);
        let context = create_context(FrameClass::Lent, tick);
        let body = self.apply_keystream(context, tag, ciphertext);
        constant_time_eq_n(&mark_parity(self.compute_tag(context, &body), tick), tag).then_some(body)
    }

    pub fn compute_beacon_tag(&self, content: &[u8]) -> OwnerTag {
        self.compute_tag(create_context(FrameClass::Beacon, 0), content)
    }

    fn compute_tag<const TAG_BYTES: usize>(&self, context: Context, body: &[u8]) -> [u8; TAG_BYTES] {
        let hash = blake3::Hasher::new_keyed(&self.tag_key).update(&context).update(body).finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn encrypt_body(&self, context: Context, tag: &[u8], body: &[u8]) -> Vec<u8> {
        let mut payload = self.apply_keystream(context, tag, body);
        payload.extend(tag);
        payload
    }

    fn apply_keystream(&self, context: Context, tag: &[u8], input: &[u8]) -> Vec<u8> {
        let mut output = input.to_vec();
        blake3::Hasher::new_keyed(&self.stream_key).update(&context).update(tag).finalize_xof().fill(&mut output);
        output.iter_mut().zip(input).for_each(|(output_byte, input_byte)| *output_byte ^= input_byte);
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOLERANCE_US: i64 = 1_250;

    fn create_cipher(key_byte: u8) -> Cipher {
        Cipher::new(&[1; 32], LinkKey([key_byte; 16]))
    }

    #[test]
    fn lent_frame_opens_within_the_tolerance_and_in_no_other_window() {
        let cipher = create_cipher(2);
        for start in (0..100).map(|index| GridTime(515_000 + 53 * index)) {
            let payload = cipher.seal_lent(start, TOLERANCE_US, b"vote");
            assert_eq!(payload.len(), 4 + LENT_OVERHEAD_BYTES);
            for error_us in [-TOLERANCE_US, 0, TOLERANCE_US] {
                assert_eq!(cipher.open_lent(start + error_us, TOLERANCE_US, &payload).unwrap(), b"vote");
            }
            for error_us in [-3 * TOLERANCE_US, 3 * TOLERANCE_US, 100_000] {
                assert_eq!(cipher.open_lent(start + error_us, TOLERANCE_US, &payload), None);
            }
        }
    }

    #[test]
    fn forgery_rates_and_keystream_reuse_are_as_documented() {
        let (cipher, start) = (create_cipher(2), GridTime(515_000));
        let payloads = (0..=u16::MAX).map(|tag| [b"vote".as_slice(), &tag.to_le_bytes()].concat());
        let starts = (0..32).map(|index| start + 100_000 * index);
        let accepted_count: usize = starts
            .map(|start| payloads.clone().filter(|it| cipher.open_lent(start, TOLERANCE_US, it).is_some()).count())
            .sum();
        // The expected number is 32 * 2^16 * 2^-15, with a standard deviation of 8.
        assert!((40..=88).contains(&accepted_count), "{accepted_count}");
        let get_keystream = |start, body: [u8; 8]| {
            let payload = cipher.seal_lent(start, TOLERANCE_US, &body);
            Vec::from_iter(body.iter().zip(payload).map(|(plain, encrypted)| plain ^ encrypted))
        };
        assert_ne!(get_keystream(start, [0; 8]), get_keystream(start, [1; 8]));
        assert_ne!(get_keystream(start, [0; 8]), get_keystream(start + 100_000, [0; 8]));
        let manual = include_str!("../../../docs/protocol.md");
        for bit_count in [8 * OWNER_OVERHEAD_BYTES, 8 * LENT_OVERHEAD_BYTES - 1] {
            assert!(manual.contains(&format!("2^-{bit_count}")), "protocol.md lacks the bound 2^-{bit_count}");
        }
        assert!(!manual.contains("no nonce"), "a frame's time is its nonce, and times can repeat");
    }

    #[test]
    fn owner_frame_is_bound_to_key_slot_ring_size_and_every_bit() {
        let cipher = create_cipher(2);
        let payload = cipher.seal_owner(7, 150, b"status");
        assert_eq!(cipher.open_owner(7, 150, &payload).unwrap(), b"status");
        assert_eq!(create_cipher(3).open_owner(7, 150, &payload), None);
        assert_eq!(cipher.open_owner(8, 150, &payload), None);
        assert_eq!(cipher.open_owner(7, 151, &payload), None);
        for bit in 0..8 * payload.len() {
            let mut damaged = payload.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(cipher.open_owner(7, 150, &damaged), None);
        }
    }
}
