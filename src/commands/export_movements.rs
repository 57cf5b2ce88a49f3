//! `slotledger export movements`.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::Context;
use slotledger_client::FeedPosition;

use crate::connection::ConnectionArguments;

const FOLLOW_WAIT_S: u64 = 60;
/// With --follow, a node may be away for this long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Arguments {
    /// Continue after the page with this cursor [default: start at the genesis]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Start after this height
    #[arg(long, value_name = "HEIGHT", conflicts_with = "after")]
    after_height: Option<u64>,
    /// Keep waiting for new movements, also through restarts of the node
    #[arg(long)]
    follow: bool,
    /// Has no effect: the output is always JSON Lines
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let start_height = FeedPosition::Height(arguments.after_height.unwrap_or(0));
    let mut position = arguments.after.clone().map_or(start_height, FeedPosition::Cursor);
    let (wait_s, timeout) = if arguments.follow { (FOLLOW_WAIT_S, RETRY_TIMEOUT) } else { (0, Duration::ZERO) };
    loop {
        let page = client.retry_until(Instant::now() + timeout, |client| client.get_movements(&position, wait_s))?;
        let is_last = !arguments.follow && !page.has_more;
        if is_last || !page.movements.is_empty() {
            writeln!(io::stdout(), "{}", serde_json::to_string(&page)?).context("cannot write to standard output")?;
        }
        if is_last {
            return Ok(());
        }
        position = FeedPosition::Cursor(page.cursor);
    }
}
