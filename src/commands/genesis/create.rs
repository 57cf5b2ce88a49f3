//! `slotledger genesis create`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde_json::json;
use slotledger_ceremony::files::read_toml;
use slotledger_ceremony::{compute_fingerprint, publish_genesis, read_public_key};
use slotledger_ledger::{
    Catalog, Date, Depot, Genesis, GenesisParameters, Item, LateIssuePolicy, Recipient, UtcOffset,
};

use crate::commands::import::FormatArguments;
use crate::key_files::{pair_depot_keys, read_named_keys};
use crate::output::{print_json, print_table};

/// As the organizer, write genesis.json and link-keys.json; with --register, genesis.json has every card
#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file of utc_offset, [[items]], [[recipients]], [[depots]] and a late_issues table
    #[arg(long = "catalog", value_name = "FILE")]
    catalog_path: PathBuf,
    /// The first household register: a CSV or .xlsx file with the columns household, size and home_depot
    #[arg(long = "register", value_name = "FILE")]
    register_path: Option<PathBuf>,
    /// The depots' .pub files. Each file or its directory has the name of its depot in the catalog, or NAME= states it.
    /// The catalog's order assigns the indexes; without [[depots]], this order does
    #[arg(long = "depots", value_name = "[NAME=]FILE", num_args = 1.., required = true)]
    depot_key_paths: Vec<PathBuf>,
    /// The officers' .pub files, each named after its officer unless NAME= states the name
    #[arg(long = "officers", value_name = "[NAME=]FILE", num_args = 1.., required = true)]
    officer_key_paths: Vec<PathBuf>,
    /// The number of officers who must sign an administrative operation
    #[arg(long, value_name = "COUNT")]
    threshold: usize,
    /// The depots that lead in turn, by name or index [default: the leader is elected among all]
    #[arg(long, value_name = "DEPOT", num_args = 1..)]
    coordinators: Vec<String>,
    /// The first day of the first ration period. A period of months starts on the 1st of this date's month
    #[arg(long, value_name = "YYYY-MM-DD")]
    start_date: Date,
    /// A label for the ledger
    #[arg(long, default_value = "")]
    name: String,
    /// The directory for the two files
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    register_format: FormatArguments,
}

/// Unlike [`Catalog`], which is also read from HTTP replies, this refuses a misspelled table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CatalogFile {
    items: Vec<Item>,
    #[serde(default)]
    recipients: Vec<Recipient>,
    #[serde(default)]
    depots: Vec<Depot>,
    late_issues: Option<LateIssuePolicy>,
    utc_offset: Option<UtcOffset>,
}

/// Returns UTC for a catalog without `utc_offset`, unless this host's time zone makes that doubtful.
fn get_default_offset() -> anyhow::Result<UtcOffset> {
    let output =
        Command::new("date").arg("+%z").output().context("the catalog has no utc_offset, and `date` failed")?;
    let host_offset: UtcOffset = String::from_utf8_lossy(&output.stdout).trim().parse()?;
    ensure!(
        host_offset.is_zero(),
        "the catalog has no utc_offset, and this host is not on UTC; start the catalog with the depots' time zone, such \
         as utc_offset = \"{host_offset}\""
    );
    Ok(host_offset)
}

/// Returns each date on which the first period of some rations ends, with their items.
fn describe_first_renewals(catalog: &Catalog, start_date: Date) -> String {
    let mut codes = BTreeMap::<_, Vec<_>>::new();
    for item in &catalog.items {
        if let Some(period) = item.get_period(start_date, start_date) {
            codes.entry(period.end).or_default().push(item.code.as_str());
        }
    }
    let texts = Vec::from_iter(codes.iter().map(|(date, codes)| format!("{date} ({})", codes.join(", "))));
    if texts.is_empty() { "none".into() } else { texts.join("; ") }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let read_public_keys =
        |paths: &[PathBuf]| paths.iter().map(|path| read_public_key(path)).collect::<Result<Vec<_>, _>>();
    let depot_count = arguments.depot_key_paths.len();
    ensure!(depot_count >= 4, "--depots names {depot_count} files; tolerating one faulty node needs at least 4");
    let CatalogFile { items, recipients, mut depots, late_issues, utc_offset } = read_toml(&arguments.catalog_path)?;
    let depot_key_paths = pair_depot_keys(&arguments.depot_key_paths, &mut depots)?;
    let utc_offset = utc_offset.map_or_else(get_default_offset, Ok)?;
    let catalog = Catalog { items, recipients, depots, late_issues, utc_offset };
    let first_renewals = describe_first_renewals(&catalog, arguments.start_date);
    let households = arguments.register_path.map(|path| arguments.register_format.read_register(&path, &catalog));
    let households = households.transpose()?.unwrap_or_default();
    let find_depot = |text: &String| {
        let depot = catalog.find_depot(text).filter(|&depot| usize::from(depot) < depot_count);
        depot.with_context(|| format!("--coordinators: no depot has the name or index {text:?}"))
    };
    let coordinators = arguments.coordinators.iter().map(find_depot).collect::<Result<_, _>>()?;
    let household_count = households.len();
    let depot_names = Vec::from_iter(catalog.depots.iter().map(|depot| format!(" ({})", depot.name)));
    let (officer_keys, officer_names) = read_named_keys(&arguments.officer_key_paths)?;
    let genesis = Genesis::from_parameters(GenesisParameters {
        name: arguments.name,
        start_date: arguments.start_date,
        catalog,
        officer_names,
        coordinators,
        households: households.into(),
        ..GenesisParameters::from_proven_keys(&read_public_keys(&depot_key_paths)?, &officer_keys, arguments.threshold)
    })?;
    let link_key = publish_genesis(&genesis, &arguments.output_directory)?;
    let fingerprint = compute_fingerprint(&genesis.chain_id(), genesis.committee(), &link_key);
    let (chain_id, quorum) = (hex::encode(genesis.chain_id()), genesis.committee().quorum());
    let depot_files: Vec<_> = depot_key_paths.iter().map(|path| path.display().to_string()).collect();
    if arguments.json {
        return print_json(&json!({
            "chain_id": chain_id, "quorum": quorum, "fingerprint": fingerprint, "depots": depot_files,
            "household_count": household_count,
        }));
    }
    let depot_rows = depot_files
        .into_iter()
        .enumerate()
        .map(|(index, file)| [format!("depot {index}"), file + depot_names.get(index).map_or("", String::as_str)]);
    let rows = [
        ("time zone", format!("UTC{utc_offset}")),
        ("rations renew", first_renewals),
        ("households", household_count.to_string()),
        ("quorum", format!("{quorum} of {depot_count}")),
        ("chain id", chain_id),
        ("fingerprint", fingerprint),
    ];
    print_table(depot_rows.chain(rows.map(|(name, value)| [name.to_owned(), value])))
}
