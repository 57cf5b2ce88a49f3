//! `slotledger admin propose`.

mod build;
mod change;
mod draft;
mod early_changes;
mod review;
mod theft;
mod warnings;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use slotledger_client::Client;
use slotledger_ledger::{AdminError, BUNDLE_RULE_VERSION, Date, FIRST_RULE_VERSION, Labels, Operation, Proposal};

use self::{
    build::{build_operation, fetch_household},
    change::Change,
    draft::Draft,
    early_changes::check_effective_date,
    warnings::collect_warnings,
};
use super::documents::ProposalFile;
use super::preconditions::{check_draft, check_quorum, fetch_chain_id};
use crate::connection::ConnectionArguments;
use crate::output::print_diagnostic;

/// Write a proposal file, to publish or for the officers to sign
///
/// A depot is given by its name or index.
#[derive(clap::Args)]
#[command(mut_args(|argument| argument.global(true)))]
pub struct Arguments {
    /// The proposal file to create
    #[arg(long = "output", value_name = "FILE", default_value = "proposal.json")]
    output_path: PathBuf,
    /// The first height that the change governs [default: it applies when it commits]
    #[arg(long, value_name = "HEIGHT")]
    effective_height: Option<u64>,
    /// The first date that the change governs
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "effective_height")]
    effective_date: Option<Date>,
    /// A further change that the same approvals cover, such as "undo-depots 3 --after-sequence 8120"
    #[arg(long = "then", value_name = "CHANGE", value_parser = Change::parse_text)]
    further_changes: Vec<Change>,
    /// Print the proposal as JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    change: Change,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { output_path, effective_height, effective_date, further_changes, json, change, connection } =
        arguments;
    ensure!(!output_path.exists(), "{} exists already", output_path.display());
    let client = connection.connect()?;
    let effective_height = effective_date.map(Proposal::encode_effective_date).or(effective_height);
    let (mut draft, mut operations) = (Draft::fetch(&client)?, Vec::new());
    for change in [change].into_iter().chain(further_changes) {
        let operation = build_operation(
            change,
            &client,
            effective_height.is_some_and(|height| height > 0),
            effective_date,
            &mut draft,
        )?;
        if let Some(date) = effective_date {
            check_effective_date(&operation, date, client.get_status()?.date, &client.get_catalog()?)?;
        }
        draft.add_operation(&operation)?;
        operations.push(operation);
    }
    let file = create_proposal_file(&client, operations, effective_height.unwrap_or(0), true)?;
    draft.write_link_keys(&file.chain_id)?;
    file.write_and_print(&output_path, json)
}

/// Creates a proposal file in which `operations` have the ledger's next nonces, and prints it.
pub fn write_proposals(
    client: &Client,
    operations: Vec<Operation>,
    effective_height: u64,
    output_path: &Path,
    is_json: bool,
) -> anyhow::Result<()> {
    // The parts of a large register do not fit in one bundle.
    let fits_in_bundle = operations.len() == 1;
    create_proposal_file(client, operations, effective_height, fits_in_bundle)?.write_and_print(output_path, is_json)
}

/// Fails if officers would sign one of `operations` in vain.
fn create_proposal_file(
    client: &Client,
    mut operations: Vec<Operation>,
    mut effective_height: u64,
    fits_in_bundle: bool,
) -> anyhow::Result<ProposalFile> {
    let view = client.get_admin_view()?.content;
    ensure!(!view.officers.public_keys.is_empty(), "the ledger has no officers, so its settings cannot change");
    if view.rule_version <= FIRST_RULE_VERSION {
        let is_dated = effective_height >= Proposal::encode_effective_date(Date::default());
        ensure!(!is_dated && operations.iter().all(Operation::is_legacy), AdminError::NewerRulesRequired);
        if view.registered_count > 0 {
            operations.iter_mut().try_for_each(|operation| fill_home_depots(client, operation))?;
        }
    }
    if view.min_effective_height > 0 {
        let due_dates = [Date::default(), client.get_status()?.date].map(Proposal::encode_effective_date);
        if effective_height < view.min_effective_height || (due_dates[0]..=due_dates[1]).contains(&effective_height) {
            effective_height = view.min_effective_height;
        }
    }
    let proposals =
        (view.next_nonce..).zip(operations).map(|(nonce, operation)| Proposal { nonce, effective_height, operation });
    let (proposals, mut warnings) = (Vec::from_iter(proposals), BTreeSet::new());
    let is_bundle = fits_in_bundle && view.rule_version >= BUNDLE_RULE_VERSION;
    ensure!(
        is_bundle || !fits_in_bundle || proposals.len() == 1,
        "--then needs rule version {BUNDLE_RULE_VERSION}, which starts once a quorum of the depots has upgraded"
    );
    for signed_together in proposals.chunks(if is_bundle { proposals.len() } else { 1 }) {
        check_draft(client, signed_together)?;
        check_quorum(client, signed_together)?;
    }
    for proposal in &proposals {
        warnings.extend(collect_warnings(client, &view, &proposal.operation)?);
    }
    warnings.iter().for_each(|warning| print_diagnostic(format!("warning: {warning}")));
    let catalog = client.get_catalog()?;
    let labels = is_bundle.then(|| Labels::collect(proposals.iter().map(|proposal| &proposal.operation), &catalog));
    Ok(ProposalFile::new(fetch_chain_id(client)?, proposals, labels))
}

/// The first rule version removes the home depot that a registration omits.
fn fill_home_depots(client: &Client, operation: &mut Operation) -> anyhow::Result<()> {
    let Operation::RegisterHouseholds(registrations) = operation else { return Ok(()) };
    for registration in registrations.iter_mut().filter(|registration| registration.home_depot.is_none()) {
        registration.home_depot = fetch_household(client, registration.card)?.home_depot;
    }
    Ok(())
}
