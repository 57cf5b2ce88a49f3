//! Reads the stored state of every release.

use slotledger_core_api::SetupError;
use slotledger_voting::ChainedVoter;

use super::state::{DecodeResult, FORMAT_VERSION, VotingState};
use super::{version_1, version_2};

impl VotingState {
    /// Decodes the state of a node whose ledger ends at `ledger_height`. Votes at committed heights are dropped.
    pub fn from_bytes(bytes: &[u8], ledger_height: u64) -> Result<Self, SetupError> {
        let state = match bytes {
            [1, content @ ..] => version_1::decode_state(content),
            [2, content @ ..] => version_2::decode_state(content),
            [3, content @ ..] => decode_state(content),
            [FORMAT_VERSION, content @ ..] => decode_bound_state(content),
            [version, ..] => return Err(SetupError::UnknownVersion(*version)),
            [] => Err("the state is empty".into()),
        };
        let state = Self { is_legacy: predates_vote_record(bytes), ..state.map_err(SetupError::CorruptVotingState)? };
        match state.height.cmp(&(ledger_height + 1)) {
            std::cmp::Ordering::Less => {
                Ok(Self { record: ChainedVoter::default(), attestation: None, block: None, ..state })
            }
            std::cmp::Ordering::Equal => Ok(state),
            std::cmp::Ordering::Greater => {
                Err(SetupError::MissingBlocks { voting_height: state.height, ledger_height })
            }
        }
    }
}

fn decode_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let (state, rest): (VotingState, _) = postcard::take_from_bytes(bytes)?;
    state.decode_block(rest)
}

fn decode_bound_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let (binding, rest) = postcard::take_from_bytes(bytes)?;
    Ok(VotingState { binding, ..decode_state(rest)? })
}

/// Returns whether the stored voting state in `bytes` is from a release that kept no vote record.
pub fn predates_vote_record(bytes: &[u8]) -> bool {
    matches!(bytes, [1..=3, ..])
}

/// Returns the stored voting state of a disk that is confirmed (rule R3) and has no votes after `ledger_height`. It is
/// for a simulation that starts with a history.
pub fn encode_idle_voting_state(ledger_height: u64) -> Vec<u8> {
    VotingState { height: ledger_height + 1, ..VotingState::default() }.to_bytes()
}
