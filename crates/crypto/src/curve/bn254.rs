//! BLS signatures over BN254, which halo2curves calls `bn256`. Messages are hashed to G1 by the SVDW map of RFC 9380.

use halo2curves::CurveExt;
use halo2curves::bn256::{Fq, Fr, G1, G1Affine, G2, G2Affine, multi_miller_loop};
use halo2curves::ff::{Field, FromUniformBytes};
use halo2curves::group::cofactor::CofactorGroup;
use halo2curves::group::prime::PrimeCurveAffine;
use halo2curves::group::{Curve, Group, GroupEncoding};
use halo2curves::pairing::MillerLoopResult;

use super::Signature;

/// The name of this build's curve.
pub const CURVE_NAME: &str = "BN254";
/// The prefix of the hash-to-curve domain of every signature except proofs of possession. The suite's identifier,
/// `BN254G1_XMD:SHA-256_SVDW_RO_`, follows it.
pub const SIGNATURE_DOMAIN: &str = "BLS_SIG_";
pub const POSSESSION_DOMAIN: &str = "BLS_POP_";
pub const SIGNATURE_BYTES: usize = 32;
pub const PUBLIC_KEY_BYTES: usize = 64;
/// The byte index and the mask of the only bit in which a compressed key differs from its negation.
pub const KEY_SIGN_BIT: (usize, u8) = (PUBLIC_KEY_BYTES - 1, 0x80);

/// The bits of a compressed point's last byte that hold the sign and identity flags.
const FLAG_MASK: u8 = 0xc0;

pub type Scalar = Fr;
pub type KeyPoint = G2Affine;

pub fn derive_scalar(seed: &[u8; 32]) -> Scalar {
    let mut uniform_bytes = [0; 64];
    blake3::Hasher::new_derive_key("slotledger 1 BN254 secret key")
        .update(seed)
        .finalize_xof()
        .fill(&mut uniform_bytes);
    Fr::from_uniform_bytes(&uniform_bytes)
}

pub fn decode_scalar(bytes: &[u8]) -> Option<Scalar> {
    let mut little_endian_bytes: [u8; 32] = bytes.try_into().ok()?;
    little_endian_bytes.reverse();
    Fr::from_bytes(&little_endian_bytes).into_option().filter(|scalar| *scalar != Fr::ZERO)
}

pub fn encode_scalar(scalar: &Scalar) -> [u8; 32] {
    let mut bytes = scalar.to_bytes();
    bytes.reverse();
    bytes
}

pub fn derive_key_point(scalar: &Scalar) -> KeyPoint {
    multiply_key_point(&G2Affine::generator(), scalar)
}

/// Returns `None` unless `bytes` are a non-identity point of the G2 subgroup.
pub fn decode_key_point(bytes: &[u8; PUBLIC_KEY_BYTES]) -> Option<KeyPoint> {
    // halo2curves 0.10 panics if either half of the x coordinate is not below the field modulus.
    let mut x_bytes = *bytes;
    x_bytes[PUBLIC_KEY_BYTES - 1] &= !FLAG_MASK;
    if x_bytes.as_chunks().0.iter().any(|half| Fq::from_bytes(half).is_none().into()) {
        return None;
    }
    let point = G2Affine::from_bytes(&(*bytes).into()).into_option()?;
    bool::from(!point.is_identity() & point.to_curve().is_torsion_free()).then_some(point)
}

pub fn encode_key_point(point: &KeyPoint) -> [u8; PUBLIC_KEY_BYTES] {
    point.to_bytes().into()
}

pub fn multiply_key_point(point: &KeyPoint, scalar: &Scalar) -> KeyPoint {
    (point * scalar).to_affine()
}

/// Returns the sum of `points`, or `None` if there is none.
pub fn add_key_points(points: &[&KeyPoint]) -> Option<KeyPoint> {
    (!points.is_empty()).then(|| points.iter().fold(G2::identity(), |sum, &point| sum + point).to_affine())
}

pub fn sign_message(scalar: &Scalar, message: &[u8], domain: &str) -> Signature {
    encode_signature(G1::hash_to_curve(domain)(message) * scalar)
}

pub fn add_signatures<'a>(signatures: impl Iterator<Item = &'a Signature>) -> Option<Signature> {
    let points: Vec<_> = signatures.map(decode_signature).collect::<Option<_>>()?;
    (!points.is_empty()).then(|| encode_signature(points.iter().fold(G1::identity(), |sum, point| sum + point)))
}

/// Rejects a signature or a key that is the identity, which the Miller loop would skip.
pub fn verify_pairings(terms: &[(KeyPoint, &[u8])], signature: &Signature, domain: &str) -> bool {
    let Some(point) = decode_signature(signature) else { return false };
    if bool::from(point.is_identity()) || terms.iter().any(|(key, _)| key.is_identity().into()) {
        return false;
    }
    let hash_message = G1::hash_to_curve(domain);
    let mut pairs = vec![(-point, G2Affine::generator())];
    pairs.extend(terms.iter().map(|(key, message)| (hash_message(message).to_affine(), *key)));
    let pair_references: Vec<_> = pairs.iter().map(|(g1_point, g2_point)| (g1_point, g2_point)).collect();
    multi_miller_loop(&pair_references).final_exponentiation().is_identity().into()
}

/// G1 has cofactor 1, so every curve point is in the subgroup.
fn decode_signature(signature: &Signature) -> Option<G1Affine> {
    G1Affine::from_bytes(&signature.0.into()).into_option()
}

fn encode_signature(point: G1) -> Signature {
    Signature(point.to_bytes().into())
}
