//! The options that answer a node's questions about a movement of goods.

use std::num::ParseIntError;

use slotledger_ledger::EntryRequest;

/// Flatten this into the arguments of each command that submits a movement of its own.
#[derive(clap::Args)]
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
}

/// The alias makes clap parse the list as one value, which may be empty.
type Sequences = Vec<u64>;

impl AnswerArguments {
    /// Returns `request` with the answers.
    pub fn add_to(&self, request: EntryRequest) -> EntryRequest {
        EntryRequest {
            is_counted: self.is_counted,
            counted_sequences: self.counted_sequences.clone(),
            uncounted_sequences: self.uncounted_sequences.clone(),
            is_counted_by_receiver: self.is_counted_by_receiver,
            ..request
        }
    }
}

fn parse_sequences(text: &str) -> Result<Sequences, ParseIntError> {
    text.split_terminator(',').map(|number| number.trim().parse()).collect()
}
