//! A serde adapter for byte strings: hexadecimal in JSON, raw bytes in postcard.

use serde::{Deserialize, Deserializer, Serializer, de};
use slotledger_crypto::{PublicKey, Signature};

/// A value that is a validated byte string.
pub(crate) trait ByteString: Sized {
    fn to_byte_string(&self) -> Vec<u8>;
    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String>;
}

pub(crate) fn serialize<T: ByteString, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let bytes = value.to_byte_string();
    if serializer.is_human_readable() { hex::serialize(bytes, serializer) } else { serializer.serialize_bytes(&bytes) }
}

pub(crate) fn deserialize<'de, T: ByteString, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    let bytes =
        if deserializer.is_human_readable() { hex::deserialize(deserializer) } else { Vec::deserialize(deserializer) };
    T::from_byte_string(bytes?).map_err(de::Error::custom)
}

/// The adapter for an optional byte string.
pub(crate) mod optional {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::ByteString;

    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Present<T: ByteString>(#[serde(with = "super")] T);

    pub(crate) fn serialize<T: ByteString + Copy, S: Serializer>(
        value: &Option<T>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        value.map(Present).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, T: ByteString, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<T>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|Present(value)| value))
    }
}

impl ByteString for Vec<u8> {
    fn to_byte_string(&self) -> Vec<u8> {
        self.clone()
    }

    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String> {
        Ok(bytes)
    }
}

impl<const LENGTH: usize> ByteString for [u8; LENGTH] {
    fn to_byte_string(&self) -> Vec<u8> {
        self.to_vec()
    }

    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String> {
        bytes.try_into().map_err(|bytes: Vec<u8>| format!("expected {LENGTH} bytes, found {}", bytes.len()))
    }
}

impl ByteString for Signature {
    fn to_byte_string(&self) -> Vec<u8> {
        self.0.to_vec()
    }

    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String> {
        ByteString::from_byte_string(bytes).map(Self)
    }
}

impl ByteString for PublicKey {
    fn to_byte_string(&self) -> Vec<u8> {
        self.to_bytes().to_vec()
    }

    fn from_byte_string(bytes: Vec<u8>) -> Result<Self, String> {
        Self::from_bytes(&bytes).map_err(|error| error.to_string())
    }
}
