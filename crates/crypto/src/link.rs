//! The group key that encrypts and authenticates frames, and its distribution to depots.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{PublicKey, SecretKey};

/// The secret that all depots share. It serializes as hexadecimal text, and `Debug` does not print it.
///
/// `slotledger-link` derives its ciphers from it, and calls [`LinkKey::open`] to name a node of radio format 1. That
/// format uses the SIV construction over keyed BLAKE3: the tag is a MAC of the context and the plaintext, and the
/// keystream depends on the context and the tag.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkKey(#[serde(with = "hex")] pub [u8; 16]);

impl LinkKey {
    /// Returns the ciphertext of `plaintext` followed by a tag of `tag_bytes` (at most 32) that also covers `context`.
    pub fn seal(&self, context: &[u8], plaintext: &[u8], tag_bytes: usize) -> Vec<u8> {
        let tag = &self.compute_tag(context, plaintext)[..tag_bytes];
        let mut sealed = self.apply_keystream(context, tag, plaintext);
        sealed.extend(tag);
        sealed
    }

    /// Reverses [`LinkKey::seal`]. Returns `None` if the key, the context or any byte differs.
    pub fn open(&self, context: &[u8], sealed: &[u8], tag_bytes: usize) -> Option<Vec<u8>> {
        let (ciphertext, tag) = sealed.split_at(sealed.len().checked_sub(tag_bytes)?);
        let plaintext = self.apply_keystream(context, tag, ciphertext);
        let expected_tag = self.compute_tag(context, &plaintext);
        constant_time_eq::constant_time_eq(&expected_tag[..tag_bytes], tag).then_some(plaintext)
    }

    fn compute_tag(&self, context: &[u8], plaintext: &[u8]) -> [u8; 32] {
        self.start_hash(*b"slotledger 1 tag", context).update(plaintext).finalize().into()
    }

    fn apply_keystream(&self, context: &[u8], tag: &[u8], input: &[u8]) -> Vec<u8> {
        let mut output = vec![0; input.len()];
        self.start_hash(*b"slotledger 1 pad", context).update(tag).finalize_xof().fill(&mut output);
        output.iter_mut().zip(input).for_each(|(output_byte, input_byte)| *output_byte ^= input_byte);
        output
    }

    fn start_hash(&self, domain: [u8; 16], context: &[u8]) -> blake3::Hasher {
        let mut key = [0; 32];
        key[..16].copy_from_slice(&self.0);
        key[16..].copy_from_slice(&domain);
        let mut hasher = blake3::Hasher::new_keyed(&key);
        hasher.update(&(context.len() as u32).to_le_bytes()).update(context);
        hasher
    }
}

impl fmt::Debug for LinkKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LinkKey(..)")
    }
}

/// A link key, encrypted to one depot's public key by hashed ElGamal. The officers' signatures authenticate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkKeyEnvelope {
    /// The sender's single-use key. All envelopes of one rotation may share it.
    pub ephemeral_key: PublicKey,
    /// The encrypted link key.
    #[serde(with = "hex")]
    pub ciphertext: [u8; 16],
}

/// Encrypts `link_key` to `recipient`. `ephemeral_key` must be random and used for no other link key.
pub fn seal_link_key(link_key: &LinkKey, ephemeral_key: &SecretKey, recipient: &PublicKey) -> LinkKeyEnvelope {
    let ciphertext = apply_shared_pad(link_key.0, ephemeral_key, recipient);
    LinkKeyEnvelope { ephemeral_key: ephemeral_key.public_key(), ciphertext }
}

/// Decrypts an envelope that was sealed to `secret_key`'s public key.
pub fn open_link_key(envelope: &LinkKeyEnvelope, secret_key: &SecretKey) -> LinkKey {
    LinkKey(apply_shared_pad(envelope.ciphertext, secret_key, &envelope.ephemeral_key))
}

fn apply_shared_pad(input: [u8; 16], secret_key: &SecretKey, peer: &PublicKey) -> [u8; 16] {
    let pad = secret_key.derive_shared_secret(peer, "slotledger 1 link key envelope");
    std::array::from_fn(|index| input[index] ^ pad[index])
}
