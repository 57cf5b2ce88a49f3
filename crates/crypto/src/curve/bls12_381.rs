//! BLS signatures over BLS12-381, with the proof-of-possession ciphersuite of the IETF BLS signature draft.

use blst::{BLST_ERROR, MultiPoint, min_sig};

use super::Signature;

/// The name of this build's curve.
pub const CURVE_NAME: &str = "BLS12-381";
/// The hash-to-curve domain of every signature except proofs of possession.
pub const SIGNATURE_DOMAIN: &str = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub const POSSESSION_DOMAIN: &str = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub const SIGNATURE_BYTES: usize = 48;
pub const PUBLIC_KEY_BYTES: usize = 96;
/// The byte index and the mask of the only bit in which a compressed key differs from its negation.
pub const KEY_SIGN_BIT: (usize, u8) = (0, 0x20);

pub type Scalar = min_sig::SecretKey;
pub type KeyPoint = min_sig::PublicKey;

pub fn derive_scalar(seed: &[u8; 32]) -> Scalar {
    Scalar::key_gen(seed, &[]).expect("a 32-byte seed is long enough")
}

pub fn decode_scalar(bytes: &[u8]) -> Option<Scalar> {
    Scalar::from_bytes(bytes).ok()
}

pub fn encode_scalar(scalar: &Scalar) -> [u8; 32] {
    scalar.to_bytes()
}

pub fn derive_key_point(scalar: &Scalar) -> KeyPoint {
    scalar.sk_to_pk()
}

/// Returns `None` unless `bytes` are a non-identity point of the G2 subgroup.
pub fn decode_key_point(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Option<KeyPoint> {
    KeyPoint::uncompress(bytes).ok().filter(|point| point.validate().is_ok())
}

pub fn encode_key_point(point: &KeyPoint) -> [u8; PUBLIC_KEY_BYTES] {
    point.compress()
}

pub fn multiply_key_point(point: &KeyPoint, scalar: &Scalar) -> KeyPoint {
    let mut scalar_bytes = scalar.to_bytes();
    // blst multiplies by little-endian scalars of 255 bits, in constant time only for a single point.
    scalar_bytes.reverse();
    [*point].mult(&scalar_bytes, 255).to_public_key()
}

/// Returns the sum of `points`, or `None` if there is none.
pub fn add_key_points(points: &[&KeyPoint]) -> Option<KeyPoint> {
    Some(min_sig::AggregatePublicKey::aggregate(points, false).ok()?.to_public_key())
}

pub fn sign_message(scalar: &Scalar, message: &[u8], domain: &str) -> Signature {
    Signature(scalar.sign(message, domain.as_bytes(), &[]).compress())
}

pub fn add_signatures<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Option<Signature> {
    let points: Vec<_> =
        signatures.map(|signature| min_sig::Signature::uncompress(&signature.0).ok()).collect::<Option<_>>()?;
    let sum = min_sig::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false).ok()?;
    Some(Signature(sum.to_signature().compress()))
}

/// Every key is validated on construction, so blst's key checks are off; it still rejects a key that is the identity.
pub fn verify_pairings(terms: &[(KeyPoint, &[u8])], signature: &Signature, domain: &str) -> bool {
    let (keys, messages): (Vec<_>, Vec<_>) = terms.iter().map(|(key, message)| (key, *message)).unzip();
    min_sig::Signature::uncompress(&signature.0).is_ok_and(|point| {
        point.validate(true).is_ok()
            && point.aggregate_verify(false, &messages, domain.as_bytes(), &keys, false) == BLST_ERROR::BLST_SUCCESS
    })
}
