//! `slotledger status`.

use anyhow::ensure;
use serde_json::Value;
use slotledger_http_api::NodeStatus;

use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_table};

/// Longer arrays, such as the nodes heard, are shown as a count.
const MAX_LISTED_ELEMENTS: usize = 12;

/// Show a node's height and, if nothing commits, the reason
#[derive(clap::Args)]
pub struct Arguments {
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    /// Exit with code 1 unless the state is `ready`
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let status = client.get_status()?;
    let highest_height = client.get_highest_height()?;
    if status.height < highest_height {
        print_diagnostic(format!(
            "warning: this node is at height {}, but this client has seen {highest_height}",
            status.height
        ));
    }
    if arguments.json { print_json(&status) } else { print_status(&status) }?;
    ensure!(!arguments.check || status.is_ready(), "the state is {}: {}", status.state, status.explanation);
    Ok(())
}

fn print_status(status: &NodeStatus) -> anyhow::Result<()> {
    print_line(format!("{} at height {}\n", status.state, status.height))?;
    let fields: serde_json::Map<String, Value> = serde_json::from_value(serde_json::to_value(status)?)?;
    print_table(fields.iter().flat_map(|(name, value)| format_field(name, value)))
}

fn format_field(name: &str, value: &Value) -> Vec<[String; 2]> {
    let text = match value {
        Value::Object(fields) => {
            return fields.iter().flat_map(|(field, value)| format_field(&format!("{name}.{field}"), value)).collect();
        }
        Value::Array(elements) if elements.len() > MAX_LISTED_ELEMENTS => format!("{} elements", elements.len()),
        Value::String(text) => text.clone(),
        Value::Null => "none".to_owned(),
        _ => value.to_string(),
    };
    vec![[name.to_owned(), text]]
}
