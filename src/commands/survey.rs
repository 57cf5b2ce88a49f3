//! `slotledger survey`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use atomic_write_file::AtomicWriteFile;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{DepotSurvey, Reach, Survey};
use slotledger_medium::{MeasuredLink, write_measured_links};

use crate::connection::ConnectionArguments;
use crate::output::{print_diagnostic, print_json, print_line, print_stale_note, print_table};

/// Show the measured radio links, the depots that they do not serve, and those that should coordinate
///
/// The running nodes measure and exchange their links by themselves, also without a quorum.
#[derive(clap::Args)]
pub struct Arguments {
    /// List every depot, and not only those with a problem
    #[arg(long)]
    depots: bool,
    /// List the links of the depot with this index
    #[arg(long, value_name = "INDEX", conflicts_with_all = ["depots", "json"])]
    links_of: Option<NodeIndex>,
    /// Also write the links as a CSV file, which `sim --links` plays
    #[arg(long = "output", value_name = "FILE")]
    output_path: Option<PathBuf>,
    /// Print the node's reply as JSON, with every link
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let reply = arguments.connection.connect_with_optional_history()?.get_survey()?;
    print_stale_note(reply.stale_reason.as_deref());
    let survey = &reply.content;
    if let Some(path) = &arguments.output_path {
        write_links(survey, path)?;
    }
    match arguments.links_of {
        Some(depot) => print_links(survey, depot),
        None if arguments.json => print_json(&reply),
        None => print_summary(survey).and_then(|()| print_depots(survey, arguments.depots)),
    }
}

fn find_depot(survey: &Survey, depot: NodeIndex) -> Option<&DepotSurvey> {
    survey.depots.iter().find(|row| row.depot == depot)
}

fn format_depot(survey: &Survey, depot: NodeIndex) -> String {
    find_depot(survey, depot).map_or(depot.to_string(), |row| format!("{depot} ({})", row.name))
}

fn print_summary(survey: &Survey) -> anyhow::Result<()> {
    let Survey { quorum, connected_member_count, good_link_percent, .. } = survey;
    let measured_count = survey.depots.iter().filter(|row| row.measurement_age_s.is_some()).count();
    print_line(format!("Measurements of {measured_count} of {} depots have arrived.", survey.depots.len()))?;
    if !survey.is_complete {
        print_line("The survey is not complete. Leave the nodes running, and repeat it later.")?;
    }
    print_line(format!(
        "Good links, which deliver {good_link_percent}% or more, join {connected_member_count} members; {quorum} are needed."
    ))?;
    let names = Vec::from_iter(survey.suggested_coordinators.iter().map(|&depot| format_depot(survey, depot)));
    if names.is_empty() { Ok(()) } else { print_line(format!("Suggested coordinators: {}", names.join(", "))) }
}

fn print_depots(survey: &Survey, lists_all_depots: bool) -> anyhow::Result<()> {
    let mut depots = Vec::from_iter(survey.depots.iter().filter(|row| lists_all_depots || row.reach < Reach::Unknown));
    if depots.is_empty() {
        return if survey.is_complete { print_line("No depot is cut off or depends on one gateway.") } else { Ok(()) };
    }
    depots.sort_by_key(|row| row.reach);
    let format_row = |row: &DepotSurvey| {
        let source = if row.is_relayed { ", relayed" } else { "" };
        [
            row.depot.to_string(),
            row.name.clone(),
            row.reach.to_string(),
            row.gateway.map_or("-".into(), |gateway| format_depot(survey, gateway)),
            row.good_link_count.to_string(),
            row.weak_link_count.to_string(),
            row.measurement_age_s.map_or("-".into(), |age_s| format!("{age_s} s ago{source}")),
        ]
    };
    let header = ["depot", "name", "reach", "gateway", "good links", "weak links", "measured"].map(String::from);
    print_line("")?;
    print_table([header].into_iter().chain(depots.into_iter().map(format_row)))
}

fn print_links(survey: &Survey, depot: NodeIndex) -> anyhow::Result<()> {
    let row = find_depot(survey, depot).with_context(|| format!("depot {depot} is no member and is not joining"))?;
    let others = survey.depots.iter().filter(|other| other.depot != depot);
    let mut links = Vec::from_iter(others.map(|other| (other, row.delivery_percents[usize::from(other.depot)])));
    links.sort_by_key(|&(_, percent)| std::cmp::Reverse(percent));
    let rows = links.into_iter().map(|(other, percent)| {
        [other.depot.to_string(), other.name.clone(), percent.map_or("unknown".into(), |percent| format!("{percent}%"))]
    });
    print_table([["depot", "name", "delivery"].map(String::from)].into_iter().chain(rows))
}

/// Writes a row for every pair of depot indexes, so that the file also tells their number.
fn write_links(survey: &Survey, path: &Path) -> anyhow::Result<()> {
    let has_measurement = survey.depots.iter().any(|row| row.measurement_age_s.is_some());
    ensure!(has_measurement, "no link is measured yet; leave the nodes running, and repeat the survey later");
    let node_count = survey.depots[0].delivery_percents.len() as NodeIndex;
    let (mut links, mut unknown_count) = (Vec::new(), 0);
    for first_depot in 0..node_count {
        let row = find_depot(survey, first_depot);
        for second_depot in first_depot + 1..node_count {
            let percent = row.and_then(|row| row.delivery_percents[usize::from(second_depot)]);
            unknown_count += usize::from(percent.is_none());
            links.push(MeasuredLink { first_depot, second_depot, delivery_percent: percent.unwrap_or(0).into() });
        }
    }
    let write_file = || -> anyhow::Result<()> {
        let mut file = AtomicWriteFile::open(path)?;
        write_measured_links(&mut file, &links)?;
        Ok(file.commit()?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))?;
    if unknown_count > 0 {
        print_diagnostic(format!(
            "note: {unknown_count} of {} links are not measured, and are written as 0%",
            links.len()
        ));
    }
    Ok(())
}
