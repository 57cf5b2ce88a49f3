//! The options that answer a node's questions about an entry.

use std::num::ParseIntError;

use serde::Serialize;
use serde_json::{Map, Value, json};
use slotledger_ledger::EntryRequest;

/// Flatten this into the arguments of each command that submits an entry of its own. Each field has the name
/// that it has in the body.
#[derive(clap::Args, Serialize)]
#[command(next_help_heading = "Answers")]
pub struct AnswerArguments {
    /// Whether the last count already reflects this entry; for a count, whether the entries in doubt preceded it
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    is_counted: Option<bool>,
    /// --is-counted true for single counts or entries, as a question lists them
    #[arg(long, value_name = "NUMBER,...", value_parser = parse_sequences)]
    counted_sequences: Option<Sequences>,
    /// --is-counted false for single counts or entries, as a question lists them
    #[arg(long, value_name = "NUMBER,...", value_parser = parse_sequences)]
    uncounted_sequences: Option<Sequences>,
    /// Whether the receiver's last count included the goods that this depot takes back
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    is_counted_by_receiver: Option<bool>,
    /// How many of the splits and merges in question preceded this handover, as the question prints it
    #[arg(long, value_name = "NUMBER")]
    earlier_move_count: Option<u8>,
    /// Whether this delivery was here when offline handovers exceeded the booked stock
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    precedes_shortage: Option<bool>,
    /// Answer the node's question about today's date, with one of the values that it has offered
    #[arg(long, value_name = "ANSWER")]
    current_date: Option<String>,
}

/// The alias makes clap parse the list as one value, which may be empty.
type Sequences = Vec<u64>;

impl AnswerArguments {
    /// Returns the body that has the fields of `request` and the answers.
    pub fn create_body(&self, request: &EntryRequest) -> serde_json::Result<Map<String, Value>> {
        let mut body: Map<_, _> = serde_json::from_value(json!(request))?;
        body.extend(self.to_fields()?);
        Ok(body)
    }

    /// Returns the given answers as fields of a request.
    pub fn to_fields(&self) -> serde_json::Result<Map<String, Value>> {
        let answers: Map<_, _> = serde_json::from_value(json!(self))?;
        Ok(answers.into_iter().filter(|(_, value)| !value.is_null()).collect())
    }
}

fn parse_sequences(text: &str) -> Result<Sequences, ParseIntError> {
    text.split_terminator(',').map(|number| number.trim().parse()).collect()
}
