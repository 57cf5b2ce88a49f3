//! One argument for each field of an entry.

use anyhow::Context;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use slotledger_ledger::{
    AfterSequence, Card, Date, EntryKind, EntryRequest, Fragment, LineRequest, LotCode, OccurredOn, Quantity,
    ReasonCode,
};
use strum::VariantArray;

#[derive(clap::Args)]
#[command(next_help_heading = "Entry")]
pub struct EntryArguments {
    /// The entry's kind
    #[arg(ignore_case = true, value_parser = create_variant_parser(&EntryKind::GENERATED))]
    kind: EntryKind,
    /// The item's code or name
    item: Option<String>,
    /// A number of base units, or a number and a unit, such as 12.5 kg or 3 bags
    #[arg(num_args = 1..=2, value_names = ["QUANTITY", "UNIT"])]
    quantity: Option<Vec<String>>,
    /// One line of a basket, a waybill, a request or a late issue, such as "rice=12.5 kg"; repeat it for each line
    #[arg(long = "line", value_name = "ITEM=QUANTITY[@LOT]", value_parser = parse_line, conflicts_with = "item")]
    lines: Vec<LineRequest>,
    /// The household's card, as printed
    #[arg(long, value_name = "CARD")]
    household: Option<Card>,
    /// The code of a clinic, generator or other recipient
    #[arg(long, value_name = "CODE")]
    recipient: Option<String>,
    /// The index or name of the other depot
    #[arg(long, value_name = "DEPOT")]
    counterparty: Option<String>,
    /// The lot
    #[arg(long)]
    lot: Option<LotCode>,
    /// The last date on which the lot may be issued
    #[arg(long, value_name = "YYYY-MM-DD")]
    expires_on: Option<Date>,
    /// The date on which the goods of a late issue were handed over
    #[arg(long, value_name = "YYYY-MM-DD")]
    issued_on: Option<Date>,
    /// The sender's own name for a waybill, or the number of a supplier's delivery note
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// The number of the transfer at the sending depot
    #[arg(long, value_name = "NUMBER")]
    waybill: Option<u64>,
    /// Close the waybill, and record its remainder as lost for this reason
    #[arg(long, value_name = "REASON", ignore_case = true, value_parser = create_variant_parser::<ReasonCode>(&[]))]
    loss_reason: Option<ReasonCode>,
    /// The cause of a write-off, count difference, return or reversal
    #[arg(long, value_name = "REASON", ignore_case = true, value_parser = create_variant_parser::<ReasonCode>(&[]))]
    reason_code: Option<ReasonCode>,
    /// When the goods moved [default: now for an issue, and otherwise unknown]
    #[arg(long, value_name = "YYYY-MM-DD|now|unknown")]
    occurred_on: Option<OccurredOn>,
    /// Where the goods of a receipt came from
    #[arg(long, value_name = "TEXT")]
    supplier: Option<String>,
    /// The cut-off of a count: after_sequence, as `stocktake open` printed it when the count began
    #[arg(long, value_name = "ENTRY")]
    after_sequence: Option<AfterSequence>,
    /// The date on which a count was taken
    #[arg(long, value_name = "YYYY-MM-DD")]
    counted_on: Option<Date>,
    /// The ledger's stock at the time of the count
    #[arg(long, value_name = "QUANTITY")]
    book_quantity: Option<String>,
    /// Whether any goods had arrived or left before the count, and were not booked yet
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    has_unbooked_documents: Option<bool>,
    /// The same as --is-counted false
    #[arg(long)]
    ignore_later_counts: bool,
    /// Send the entry to the open offline counter, and return with its verdict instead of a commit
    #[arg(long, visible_alias = "offline")]
    pub is_offline: bool,
    /// The id of the waiting issue that an offline reversal withdraws
    #[arg(long, value_name = "ID")]
    target_id: Option<String>,
    /// The number of this depot's entry to reverse or flag
    #[arg(long, value_name = "NUMBER")]
    target_sequence: Option<u64>,
    /// The card that replaces --household, or on which those who leave it will collect
    #[arg(long, value_name = "CARD")]
    new_card: Option<Card>,
    /// The number of persons who are registered, or who leave --household [default in a merge: all]
    #[arg(long, value_name = "PERSONS")]
    size: Option<u8>,
    /// The text of a message: one line of at most 120 bytes
    #[arg(long)]
    text: Option<String>,
    /// A part of a signed operation; `admin submit` sends all parts by itself
    #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<Fragment>(text))]
    fragment: Option<Fragment>,
    /// The lines with their lots, as a question lists them; they replace those of --line
    #[arg(long = "lines", value_name = "JSON,...", value_parser = |text: &str| serde_json::from_str::<Lines>(&format!("[{text}]")))]
    answered_lines: Option<Lines>,
}

/// The alias makes clap parse the list as one value.
type Lines = Vec<LineRequest>;

impl EntryArguments {
    /// Returns the request with items and quantities as typed, so that a repeat is equal whatever the catalog is by then.
    pub fn into_request(self, find_depot: impl FnOnce(String) -> anyhow::Result<u16>) -> anyhow::Result<EntryRequest> {
        // A confirmation without lines records that nothing arrived.
        let has_lines = !self.lines.is_empty() || self.item.is_none() && self.loss_reason.is_some();
        Ok(EntryRequest {
            kind: if has_lines && self.kind == EntryKind::Issue { EntryKind::Basket } else { self.kind },
            item: self.item,
            quantity: self.quantity.map(|words| Quantity::from(&*words.join(" "))),
            lines: self.answered_lines.or(has_lines.then_some(self.lines)),
            household: self.household,
            recipient: self.recipient,
            counterparty: self.counterparty.map(find_depot).transpose()?,
            lot: self.lot,
            expires_on: self.expires_on,
            issued_on: self.issued_on,
            reference: self.reference,
            waybill: self.waybill,
            loss_reason: self.loss_reason,
            reason_code: self.reason_code,
            book_quantity: self.book_quantity.as_deref().map(Quantity::from),
            target_sequence: self.target_sequence,
            new_card: self.new_card,
            size: self.size,
            text: self.text,
            fragment: self.fragment,
            ignore_later_counts: self.ignore_later_counts,
            is_offline: self.is_offline,
            target_id: self.target_id,
            offline_tag: None,
            offline_proof: None,
            scan_mark: None,
            after_sequence: self.after_sequence,
            occurred_on: self.occurred_on,
            supplier: self.supplier,
            counted_on: self.counted_on,
            has_unbooked_documents: self.has_unbooked_documents,
            ..EntryRequest::new(self.kind)
        })
    }
}

/// Accepts the name of each variant but those in `excluded`, with underscores or hyphens.
fn create_variant_parser<T>(excluded: &[T]) -> impl TypedValueParser<Value = T> + use<T>
where
    T: VariantArray + ToString + Copy + PartialEq + Send + Sync,
{
    let names = T::VARIANTS.iter().filter(|variant| !excluded.contains(variant)).map(T::to_string);
    let values = names.map(|name| PossibleValue::new(&name).alias(name.replace('_', "-")));
    PossibleValuesParser::new(values).map(|name| {
        let is_match = |variant: &&T| variant.to_string().eq_ignore_ascii_case(&name.replace('-', "_"));
        *T::VARIANTS.iter().find(is_match).expect("name is one of the possible values")
    })
}

fn parse_line(text: &str) -> anyhow::Result<LineRequest> {
    let (item, amount) = text.rsplit_once('=').context("expected ITEM=QUANTITY or ITEM=QUANTITY@LOT")?;
    let (quantity, lot) = amount.split_once('@').map_or((amount, None), |(quantity, lot)| (quantity, Some(lot.trim())));
    Ok(LineRequest { item: item.trim().into(), quantity: quantity.into(), lot: lot.map(str::parse).transpose()? })
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use serde_json::{Value, json};
    use slotledger_ledger::Catalog;

    use super::super::find_counterparty;
    use super::*;

    fn parse_request(command_line: &str) -> anyhow::Result<Value> {
        let command = EntryArguments::augment_args(clap::Command::new("submit").no_binary_name(true));
        let arguments = EntryArguments::from_arg_matches(&command.try_get_matches_from(command_line.split(' '))?)?;
        let catalog = Catalog::create_sample();
        let request = arguments.into_request(|name| find_counterparty(&name, catalog.find_depot(&name), None))?;
        Ok(json!(request.normalize(&catalog)?))
    }

    #[test]
    fn arguments_become_the_fields_of_the_request() {
        for (command_line, expected) in [
            (
                "Write-Off oil 1.5 l --reason-code cold-chain",
                json!({"kind": "write_off", "item": "oil", "quantity": 1500, "reason_code": "cold_chain"}),
            ),
            (
                "issue --line rice=2bags --line amoxicillin=3@A1 --recipient clinic-1",
                json!({"kind": "basket", "recipient": "clinic-1", "lines": [
                    {"item": "rice", "quantity": 50}, {"item": "amoxicillin", "quantity": 3, "lot": "A1"},
                ]}),
            ),
            (
                "count beans 2 kg --book-quantity 3kg",
                json!({"kind": "count", "item": "beans", "quantity": 2000, "book_quantity": 3000}),
            ),
            (
                "confirm --counterparty 2 --waybill 9 --loss-reason stolen",
                json!({"kind": "confirm", "lines": [], "counterparty": 2, "waybill": 9, "loss_reason": "stolen"}),
            ),
            (
                "request-stock rice 2 bags --counterparty 3",
                json!({"kind": "request_stock", "lines": [{"item": "rice", "quantity": 50}], "counterparty": 3}),
            ),
            ("message --text Flooded", json!({"kind": "message", "text": "Flooded"})),
            ("return --waybill 9", json!({"kind": "return", "waybill": 9})),
            ("reverse --target-sequence 4", json!({"kind": "reverse", "target_sequence": 4})),
            ("flag --household 00123", json!({"kind": "flag", "household": 123})),
            (
                "replace_card --household sv-1 --new-card sv-2",
                json!({"kind": "replace_card", "household": "SV-1", "new_card": "SV-2"}),
            ),
            (
                "correct_expiry amoxicillin --lot A1 --expires-on 2030-01-31",
                json!({"kind": "correct_expiry", "item": "amoxicillin", "lot": "A1", "expires_on": "2030-01-31"}),
            ),
        ] {
            assert_eq!(parse_request(command_line).unwrap(), expected);
        }
    }

    #[test]
    fn invalid_arguments_name_their_cause() {
        for (command_line, expected_message) in [
            ("receive rice 1,5 kg", "ambiguous"),
            ("receive rice 5 l", "not valid for rice"),
            ("receive rice 5 --household 3", "does not take field household"),
            ("transfer rice 5 --counterparty Atlantis", "no depot is named"),
            ("basket --line rice", "expected ITEM=QUANTITY"),
            ("boot", "possible values"),
        ] {
            let message = parse_request(command_line).unwrap_err().to_string();
            assert!(message.contains(expected_message), "{command_line}: {message}");
        }
    }
}
