//! Extension of a released postcard layout, which has no room for further fields.
//!
//! A value that the released layout can express keeps its bytes, so hashes and signatures over it stay valid. Any
//! other value is a marker, which no released value equals, followed by its extended layout.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess},
};

/// One of the two binary forms of a value.
pub(crate) enum Layout<R, E> {
    Legacy(R),
    Extended(E),
}

impl<R: PartialEq, E> Layout<R, E> {
    pub fn serialize<S: Serializer>(&self, marker: R, serializer: S) -> Result<S::Ok, S::Error>
    where
        R: Serialize,
        E: Serialize,
    {
        match self {
            Self::Legacy(value) => value.serialize(serializer),
            Self::Extended(value) => (marker, value).serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(marker: R, deserializer: D) -> Result<Self, D::Error>
    where
        R: Deserialize<'de>,
        E: Deserialize<'de>,
    {
        deserializer.deserialize_tuple(2, LayoutVisitor(marker, PhantomData))
    }
}

struct LayoutVisitor<R, E>(R, PhantomData<E>);

impl<'de, R: PartialEq + Deserialize<'de>, E: Deserialize<'de>> de::Visitor<'de> for LayoutVisitor<R, E> {
    type Value = Layout<R, E>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a released value, or a marker and an extended value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let layout = match elements.next_element()? {
            Some(value) if self.0 == value => elements.next_element()?.map(Layout::Extended),
            value => value.map(Layout::Legacy),
        };
        layout.ok_or_else(|| de::Error::invalid_length(0, &self))
    }
}
