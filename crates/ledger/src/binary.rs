//! The postcard form of values, and the compact form of a set of signatures.

use serde::{Serialize, de::DeserializeOwned};
use slotledger_crypto::{Aggregate, NodeSet, Signature};

use crate::DecodeError;

/// Appends the postcard form of `value` to `output`.
pub(crate) fn append_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("ledger types are representable in postcard");
}

/// Returns the postcard form of `value`.
pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(64);
    append_value(value, &mut output);
    output
}

/// Decodes a canonical postcard value from the start of `bytes` and advances `bytes` past it.
pub(crate) fn take_value<T: Serialize + DeserializeOwned>(
    bytes: &mut &[u8],
    field: &'static str,
) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes).map_err(|error| match error {
        postcard::Error::DeserializeUnexpectedEnd => DecodeError::Truncated,
        _ => DecodeError::OutOfRange(field),
    })?;
    // The only non-canonical form that postcard accepts for these values is a padded, and thus longer, integer.
    if postcard::experimental::serialized_size(&value) != Ok(bytes.len() - remainder.len()) {
        return Err(DecodeError::NonCanonical);
    }
    *bytes = remainder;
    Ok(value)
}

/// Appends the signer bitmap, without trailing zero bytes, and the signature.
pub(crate) fn write_aggregate(aggregate: &Aggregate, output: &mut Vec<u8>) {
    let bit_count = aggregate.signers.iter().last().map_or(0, |signer| usize::from(signer) + 1);
    append_value(&aggregate.signers.to_bitmap(bit_count), output);
    output.extend(aggregate.signature.0);
}

/// Decodes the output of [`write_aggregate`] and advances `bytes` past it.
pub(crate) fn take_aggregate(bytes: &mut &[u8]) -> Result<Aggregate, DecodeError> {
    let bitmap: Vec<u8> = take_value(bytes, "signers")?;
    if bitmap.last() == Some(&0) {
        return Err(DecodeError::NonCanonical);
    }
    let signers = NodeSet::from_bitmap(&bitmap).ok_or(DecodeError::OutOfRange("signers"))?;
    let (signature, remainder) = bytes.split_first_chunk().ok_or(DecodeError::Truncated)?;
    *bytes = remainder;
    Ok(Aggregate { signers, signature: Signature(*signature) })
}
