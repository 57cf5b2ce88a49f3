//! Compares the survey at some nodes with the medium's true links, every five minutes of a scenario.
//!
//! Usage: `cargo run --release -p slotledger-sim --example measure_survey SCENARIO SEED NODE...`

use slotledger_core_api::LinkMeasurement;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::Reach;
use slotledger_scenario::{SECOND_US, Scenario};
use slotledger_sim::{Settings, Simulation};
use slotledger_survey::analyze_links;

const INTERVAL_US: i64 = 300 * SECOND_US;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [path, seed, nodes @ ..] = &arguments[..] else { return Err("expected SCENARIO SEED NODE...".into()) };
    let scenario = Scenario::load(path.as_ref())?;
    let settings = Settings { seed: seed.parse()?, uses_stand_in_signatures: true, ..Settings::default() };
    let mut simulation = Simulation::new(&scenario, &settings)?;
    for time_us in (INTERVAL_US..=scenario.duration_us).step_by(INTERVAL_US as usize) {
        simulation.run_until(time_us);
        for node in nodes {
            println!("{} s, node {node}: {}", time_us / SECOND_US, compare_survey(&simulation, node.parse()?));
        }
    }
    Ok(())
}

fn compare_survey(simulation: &Simulation, node: NodeIndex) -> String {
    let Some((ledger, measurements)) = simulation.get_ledger(node).zip(simulation.list_link_measurements(node)) else {
        return "off".into();
    };
    let depots = 0..simulation.channel().node_count() as NodeIndex;
    let get_true_percent = |first, second| {
        let is_powered = [first, second].into_iter().all(|depot| simulation.channel().is_powered(depot));
        Some(if is_powered { (100.0 * (1.0 - simulation.channel().get_link(first, second).loss)) as u8 } else { 0 })
    };
    let true_measurements = Vec::from_iter(depots.clone().map(|receiver| LinkMeasurement {
        receiver,
        delivery_percents: depots.clone().map(|sender| get_true_percent(sender, receiver)).collect(),
        age_us: 0,
        is_relayed: false,
    }));
    let (survey, expected) =
        (analyze_links(ledger, node, &measurements), analyze_links(ledger, node, &true_measurements));
    let rows = || survey.depots.iter().zip(&expected.depots);
    let percent_pairs =
        rows().flat_map(|(row, expected)| row.delivery_percents.iter().zip(&expected.delivery_percents));
    let errors = percent_pairs.filter_map(|(percent, expected)| Some(f64::from((*percent)?) - f64::from((*expected)?)));
    let errors = Vec::from_iter(errors);
    format!(
        "height {}, {} rows, {:.1}% of the links known, mean error {:+.1} and RMS error {:.1} points, {} verdicts unknown, {} different, \
         {} problems expected, coordinators {:?}, expected {:?}",
        ledger.height(),
        measurements.len(),
        100.0 * errors.len() as f64 / (depots.len() * (depots.len() - 1)) as f64,
        errors.iter().sum::<f64>() / errors.len() as f64,
        (errors.iter().map(|error| error * error).sum::<f64>() / errors.len() as f64).sqrt(),
        rows().filter(|(row, _)| row.reach == Reach::Unknown).count(),
        rows().filter(|(row, expected)| ![Reach::Unknown, expected.reach].contains(&row.reach)).count(),
        rows().filter(|(_, expected)| expected.reach != Reach::Connected).count(),
        survey.suggested_coordinators,
        expected.suggested_coordinators,
    )
}
