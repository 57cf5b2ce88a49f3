//! `message`: a short text for the staff of other depots. It has no reversal.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_MESSAGE, write_subtag},
};
use crate::{
    Catalog, Date, DecodeError, EncodeError, EntryKind, EntryRequest, MAX_MESSAGE_BYTES, Rejection, RequestError,
    fields::{FieldReader, FieldWriter, is_valid_text, read_depot, write_depot},
    request::take_field,
    rules::Executor,
    state::{Record, Table},
};

/// The number of messages that a depot may send on one date.
pub const MAX_DAILY_MESSAGES: usize = 20;
/// The number of each depot's messages in the state. It exceeds [`MAX_DAILY_MESSAGES`], which is checked against them.
const KEPT_MESSAGE_COUNT: usize = 32;
const LENGTH_BITS: u32 = 7;

/// A text for the staff of one depot or of all. It needs rule version 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// One line of at most [`MAX_MESSAGE_BYTES`].
    pub text: String,
    /// The addressee, or `None` for all depots.
    pub counterparty: Option<NodeIndex>,
}

/// A message, identified by its depot and its sequence number.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MessageRecord {
    pub message: Message,
    pub height: u64,
    pub date: Date,
    pub submitter: Option<String>,
}

impl Record for MessageRecord {
    type Id = (NodeIndex, u64);
    const TABLE: Table = Table::MessageRecord;
}

impl Message {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        let counterparty = reader.read_option(read_depot)?;
        let text = String::from_utf8(reader.read_bytes(LENGTH_BITS)?).map_err(|_| DecodeError::OutOfRange("text"))?;
        Ok(Self { text, counterparty })
    }

    pub(super) fn take_fields(request: &mut EntryRequest) -> Result<Self, RequestError> {
        let text = take_field(&mut request.text, request.kind, "text")?;
        Ok(Self { text: text.trim().to_owned(), counterparty: request.counterparty.take() })
    }
}

impl Kind for Message {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 4, class: Class::Record, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        is_valid_text(&self.text, MAX_MESSAGE_BYTES).then_some(()).ok_or(EncodeError::InvalidMessage(self.text.len()))
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_MESSAGE);
        writer.write_option(self.counterparty, write_depot);
        writer.write_bytes(LENGTH_BITS, self.text.as_bytes());
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest { text: Some(self.text), counterparty: self.counterparty, ..EntryRequest::new(EntryKind::Message) }
    }

    fn execute(self, executor: &mut Executor, submitter: Option<String>) -> Result<(), Rejection> {
        executor.record_message(self, submitter)
    }
}

impl Executor<'_> {
    fn record_message(&mut self, message: Message, submitter: Option<String>) -> Result<(), Rejection> {
        message.counterparty.map_or(Ok(()), |depot| self.check_counterparty(depot))?;
        let date = self.globals.date;
        let records = Vec::from_iter(self.transaction.scan::<MessageRecord>((self.depot, 0)..=(self.depot, u64::MAX)));
        if records.iter().filter(|(_, record)| record.date == date).count() >= MAX_DAILY_MESSAGES {
            return Err(Rejection::DailyMessageLimit(MAX_DAILY_MESSAGES));
        }
        if records.len() >= KEPT_MESSAGE_COUNT {
            self.transaction.delete::<MessageRecord>(records[0].0);
        }
        let record = MessageRecord { message, height: self.height, date, submitter };
        self.transaction.put((self.depot, self.depot_record.next_sequence), &record);
        Ok(())
    }
}
