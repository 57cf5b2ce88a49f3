//! The datagrams between a radio and the medium: a version byte, then one postcard-encoded message.
//!
//! The medium answers another version with its own version byte alone, and counts and ignores a malformed datagram. It does
//! not acknowledge `Transmit`, and sends `Frame` when the frame ends. `Detached` means that the session has lost power, or
//! that another session has replaced it.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{NodeIndex, Variant};

pub const VERSION: u8 = 1;
pub const MAX_DATAGRAM_BYTES: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub node: NodeIndex,
    /// Random for each boot of the node.
    pub session_id: u64,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// The first one of a session powers the radio on. The response echoes `tag`.
    ReadClock {
        tag: u64,
    },
    Transmit {
        clock_id: u32,
        start_us: i64,
        variants: Vec<Variant>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Clock(ClockResponse),
    Frame { clock_id: u32, start_us: i64, payload: Vec<u8> },
    UnknownNode { node_count: u16 },
    Detached,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockResponse {
    pub tag: u64,
    /// Random for each start of the radio's clock. Timestamps with different values are unrelated.
    pub clock_id: u32,
    pub clock_us: i64,
    pub time_scale: f64,
    pub late_frame_count: u64,
}

#[derive(Debug, PartialEq)]
pub enum DecodeError {
    UnsupportedVersion(u8),
    Malformed,
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(message, vec![VERSION]).expect("every message type is serializable")
}

pub fn decode_message<Message: DeserializeOwned>(datagram: &[u8]) -> Result<Message, DecodeError> {
    match datagram {
        [VERSION, body @ ..] => match postcard::take_from_bytes(body) {
            Ok((message, [])) => Ok(message),
            _ => Err(DecodeError::Malformed),
        },
        [version, ..] => Err(DecodeError::UnsupportedVersion(*version)),
        [] => Err(DecodeError::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_match_the_documented_bytes() {
        let encode_request = |command| encode_message(&Request { node: 130, session_id: 5, command });
        assert_eq!(encode_request(Command::ReadClock { tag: 9 }), [1, 0x82, 1, 5, 0, 9]);
        let variants = vec![Variant { payload: vec![0xaa], receivers: None }];
        let transmit = Command::Transmit { clock_id: 7, start_us: 3, variants };
        assert_eq!(encode_request(transmit), [1, 0x82, 1, 5, 1, 7, 6, 1, 1, 0xaa, 0]);
        let clock = ClockResponse { tag: 9, clock_id: 7, clock_us: 3, time_scale: 1.0, late_frame_count: 2 };
        assert_eq!(encode_message(&Response::Clock(clock)), [1, 0, 9, 7, 6, 0, 0, 0, 0, 0, 0, 0xf0, 0x3f, 2]);
        let frame = Response::Frame { clock_id: 7, start_us: 3, payload: vec![0xaa] };
        assert_eq!(encode_message(&frame), [1, 1, 7, 6, 1, 0xaa]);
        assert_eq!(encode_message(&Response::UnknownNode { node_count: 4 }), [1, 2, 4]);
        assert_eq!(encode_message(&Response::Detached), [1, 3]);
    }

    #[test]
    fn invalid_datagrams_are_rejected() {
        assert_eq!(decode_message::<Response>(&[2, 3]), Err(DecodeError::UnsupportedVersion(2)));
        for datagram in [&[][..], &[1], &[1, 3, 0], &[1, 1, 7, 6, 0xff, 0xff, 0xff, 0xff, 0x0f]] {
            assert_eq!(decode_message::<Response>(datagram), Err(DecodeError::Malformed));
        }
    }
}
