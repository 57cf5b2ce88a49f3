//! `slotledger resupply`.

use slotledger_client::Client;
use slotledger_http_api::ItemTotal;

use crate::connection::ConnectionArguments;
use crate::output::{format_quantity, print_json, print_line, print_table};

/// Replaces a depot's name in the row of an item whose shortage no transfer can end.
const VALLEY_LABEL: &str = "(whole valley)";

/// Show which depots run short, and what they have asked for
///
/// `submit request_stock` asks for stock, and `submit transfer` fills a request.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the shortages, earliest first, and the transfers that would meet them
    Plan {
        /// Plan for the needs of this many days
        #[arg(long, default_value_t = 30, value_name = "DAYS")]
        horizon_days: u16,
        #[command(flatten)]
        common: CommonArguments,
    },
    /// List the open requests for stock; the JSON also has the latest filled ones
    Requests {
        /// Show only the requests that the depot with this index or name has made or may fill
        #[arg(long)]
        depot: Option<String>,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct CommonArguments {
    /// Print the node's reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    match &arguments.action {
        Action::Plan { horizon_days, common } => print_plan(&common.connection.connect()?, *horizon_days, common.json),
        Action::Requests { depot, common } => {
            print_requests(&common.connection.connect()?, depot.as_deref(), common.json)
        }
    }
}

fn print_plan(client: &Client, horizon_days: u16, is_json: bool) -> anyhow::Result<()> {
    let reply = client.get_overview(horizon_days)?;
    if is_json {
        return print_json(&reply);
    }
    let (overview, catalog) = (reply.content, client.get_catalog()?);
    let depot_supplies = overview.depots.iter().flat_map(|depot| depot.items.iter().map(|it| (&*depot.name, it)));
    let valley_supplies = overview.totals.iter().map(|total| (VALLEY_LABEL, &total.supply));
    let mut rows = Vec::new();
    for (name, supply) in depot_supplies.chain(valley_supplies) {
        let Some(date) = supply.runs_short_on else { continue };
        let need = supply.uncollected.saturating_add(supply.next_entitlements).saturating_add(supply.other_use);
        let [stock, transit, need, shortage] = [supply.usable_stock, supply.usable_in_transit, need, supply.shortage]
            .map(|quantity| format_quantity(&catalog, &supply.item, quantity));
        rows.push([date.to_string(), name.to_owned(), supply.item.clone(), stock, transit, need, shortage]);
    }
    for ItemTotal { supply, unassigned_need, .. } in overview.totals.iter().filter(|it| it.unassigned_need > 0) {
        let (item, need) = (&supply.item, format_quantity(&catalog, &supply.item, *unassigned_need));
        print_line(format!(
            "households without an active depot need {need} of {item}, which no depot's need includes"
        ))?;
    }
    if rows.is_empty() {
        return print_line(format!("no depot runs short within {horizon_days} days"));
    }
    rows.sort_by(|left, right| left[0].cmp(&right[0]));
    let header = ["short on", "depot", "item", "stock", "in transit", "need", "shortage"].map(String::from);
    print_table([header].into_iter().chain(rows))?;
    let (shown_count, count) = (overview.suggested_transfers.len(), overview.suggested_transfer_count);
    print_line(format!("\n{shown_count} of {count} suggested transfers"))?;
    let rows = overview.suggested_transfers.into_iter().map(|transfer| {
        let [sender, receiver] = [transfer.sender, transfer.receiver].map(|depot| catalog.get_depot_name(depot));
        let quantity = format_quantity(&catalog, &transfer.item, transfer.quantity);
        let lot = transfer.lot.map(|lot| lot.to_string()).unwrap_or_default();
        [transfer.needed_on.to_string(), sender, receiver, transfer.item, quantity, lot]
    });
    print_table([["needed on", "from", "to", "item", "quantity", "lot"].map(String::from)].into_iter().chain(rows))
}

fn print_requests(client: &Client, depot: Option<&str>, is_json: bool) -> anyhow::Result<()> {
    let reply = client.get_stock_requests(depot)?;
    if is_json {
        return print_json(&reply);
    }
    let (requests, catalog) = (reply.content.requests, client.get_catalog()?);
    let lines = requests.iter().flat_map(|request| request.lines.iter().map(move |line| (request, line)));
    let rows = lines.filter(|(_, line)| line.remaining_quantity > 0).map(|(request, line)| {
        let [quantity, remainder] =
            [line.quantity, line.remaining_quantity].map(|quantity| format_quantity(&catalog, &line.item, quantity));
        let (date, sequence) = (request.date.to_string(), request.sequence.to_string());
        let addressee = request.counterparty_name.clone().unwrap_or_else(|| "any".into());
        [date, request.depot_name.clone(), sequence, addressee, line.item.clone(), quantity, remainder]
    });
    let header = ["date", "depot", "entry", "asks", "item", "requested", "remaining"].map(String::from);
    print_table([header].into_iter().chain(rows))
}
