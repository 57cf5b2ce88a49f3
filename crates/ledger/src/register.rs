//! The register of a genesis, which every node holds in memory for as long as it runs.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};

use crate::{Card, PrintedCard, Registration, binary::append_value};

/// A lookup by index decodes at most this many rows.
const ROWS_PER_CHUNK: usize = 32;

/// A list of [`Registration`]s in less than half the memory of a vector. It serializes as that vector.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Register {
    chunks: Vec<Vec<u8>>,
    row_count: usize,
}

impl Register {
    /// Returns the number of registrations.
    pub fn len(&self) -> usize {
        self.row_count
    }

    /// Returns whether there is no registration.
    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    /// Returns the registration at `index`.
    pub fn get(&self, index: usize) -> Option<Registration> {
        iter_rows(self.chunks.get(index / ROWS_PER_CHUNK)?).nth(index % ROWS_PER_CHUNK)
    }

    /// Iterates over the registrations in order.
    pub fn iter(&self) -> impl Iterator<Item = Registration> {
        self.chunks.iter().flat_map(|chunk| iter_rows(chunk))
    }

    /// Appends `registration`.
    pub fn push(&mut self, registration: Registration) {
        let Registration { card, size, home_depot } = registration;
        let (number, text) = match &card {
            Card::Number(number) => (*number, ""),
            Card::Printed(card) => (0, card.0.as_str()),
        };
        if self.row_count.is_multiple_of(ROWS_PER_CHUNK) {
            self.chunks.last_mut().into_iter().for_each(Vec::shrink_to_fit);
            self.chunks.push(Vec::with_capacity(self.chunks.last().map_or(0, Vec::len)));
        }
        append_value(&(number, text, size, home_depot), &mut self.chunks[self.row_count / ROWS_PER_CHUNK]);
        self.row_count += 1;
    }
}

fn iter_rows(mut bytes: &[u8]) -> impl Iterator<Item = Registration> {
    std::iter::from_fn(move || {
        let ((number, text, size, home_depot), remainder): ((_, &str, _, _), _) =
            postcard::take_from_bytes(bytes).ok()?;
        bytes = remainder;
        let card =
            if text.is_empty() { Card::Number(number) } else { Card::Printed(PrintedCard(text.try_into().ok()?)) };
        Some(Registration { card, size, home_depot })
    })
}

impl FromIterator<Registration> for Register {
    fn from_iter<I: IntoIterator<Item = Registration>>(registrations: I) -> Self {
        let mut register = Self::default();
        registrations.into_iter().for_each(|registration| register.push(registration));
        register
    }
}

impl From<Vec<Registration>> for Register {
    fn from(registrations: Vec<Registration>) -> Self {
        registrations.into_iter().collect()
    }
}

impl Serialize for Register {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.row_count))?;
        self.iter().try_for_each(|registration| sequence.serialize_element(&registration))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Register {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(RegisterVisitor)
    }
}

struct RegisterVisitor;

impl<'de> de::Visitor<'de> for RegisterVisitor {
    type Value = Register;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of households")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Register, A::Error> {
        std::iter::from_fn(|| elements.next_element::<Registration>().transpose()).collect()
    }
}
