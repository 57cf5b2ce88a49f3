//! A proposal that travels inside its plan (rule D9).

use serde::{Deserialize, Serialize};

use super::codec::encode;
use super::fields::Votes;
use super::symbols::Parity;

/// An encoded proposal, without the certificate that the previous plan has published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InlineProposal {
    /// The size of the proposal's symbols in a later repair.
    pub symbol_bytes: u8,
    /// The index in `bytes` at which the encoded certificate belongs, if it is left out.
    pub votes_offset: Option<u16>,
    /// The other bytes.
    pub bytes: Vec<u8>,
    /// Names the chunks whose batches the proposal leaves out, and adds to the parity over them (rule D10).
    pub parity: Option<Parity>,
}

impl InlineProposal {
    /// Returns the encoded proposal `object` without `published_votes`, if it holds them.
    pub fn new(object: &[u8], symbol_bytes: u8, published_votes: Option<Votes>) -> Self {
        let votes = published_votes.map(|votes| encode(&votes));
        let find_offset = |votes: &Vec<u8>| object.windows(votes.len()).position(|window| window == votes);
        let votes_offset = votes.as_ref().and_then(find_offset).and_then(|offset| u16::try_from(offset).ok());
        let mut bytes = object.to_vec();
        if let Some((offset, votes)) = votes_offset.map(usize::from).zip(votes) {
            bytes.drain(offset..offset + votes.len());
        }
        Self { symbol_bytes, votes_offset, bytes, parity: None }
    }

    /// Reverses [`Self::new`]. Returns `None` if the certificate is needed and absent, or `votes_offset` is out of range.
    pub fn expand(&self, published_votes: Option<Votes>) -> Option<Vec<u8>> {
        let Some(offset) = self.votes_offset else { return Some(self.bytes.clone()) };
        let (head, tail) = self.bytes.split_at_checked(offset.into())?;
        Some([head, &encode(&published_votes?), tail].concat())
    }
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::{Aggregate, NodeSet, Signature};

    use super::*;

    #[test]
    fn published_certificate_is_left_out_and_restored() {
        let create_votes =
            |count| Votes(Aggregate { signers: NodeSet::full(count), signature: Signature([7; Signature::BYTES]) });
        let object = encode(&(1_u8, create_votes(3), 2_u8));
        let inline = InlineProposal::new(&object, 40, Some(create_votes(3)));
        assert_eq!((&inline.bytes, inline.expand(None)), (&vec![1, 2], None));
        assert_eq!(inline.expand(Some(create_votes(3))), Some(object.clone()));
        assert_eq!(InlineProposal { votes_offset: Some(3), ..inline }.expand(Some(create_votes(3))), None);
        assert_eq!(InlineProposal::new(&object, 40, Some(create_votes(4))).expand(None), Some(object));
    }
}
