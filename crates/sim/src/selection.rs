//! Lets an attacker choose its nodes after it has read the genesis and the grid's time.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotledger_adversary::NodeSelection;
use slotledger_consensus::timing::{SLOT_US, Slot, Timing};
use slotledger_crypto::NodeIndex;
use slotledger_scenario::Scenario;

use crate::{Settings, SetupError, Simulation};

/// Returns the f nodes that `selection` corrupts for an attack from `at_us` to the end of `scenario`. It plays the scenario
/// up to `at_us` to learn the slot, which a fault that starts at that time does not change.
pub fn select_hostile_nodes(
    scenario: &Scenario,
    settings: &Settings,
    selection: NodeSelection,
    at_us: i64,
) -> Result<Vec<NodeIndex>, SetupError> {
    let mut simulation = Simulation::new(scenario, settings)?;
    simulation.run_until(at_us);
    let slots = (0..scenario.node_count as NodeIndex).filter_map(|node| simulation.get_status(node)?.0.slot);
    let first_slot = slots.map(|(slot, _)| slot).max().unwrap_or(0);
    let slots = first_slot..first_slot + ((scenario.duration_us - at_us) / SLOT_US) as Slot;
    let (ledger, timing) = (&simulation.world.genesis_ledger, Timing::new(scenario.radio, scenario.node_count));
    let rng = &mut ChaCha8Rng::seed_from_u64(settings.seed);
    Ok(selection.select_nodes(ledger.committee().max_faulty(), ledger.chain_id(), &timing, slots, rng).iter().collect())
}
