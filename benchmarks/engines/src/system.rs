//! A measured system: an engine, a schedule and their settings.

use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use commonware_consensus::simplex::mocks::scheme as mock_scheme;
use commonware_consensus::simplex::scheme::bls12381_threshold::standard as threshold_scheme;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::certificate::mocks::Fixture;
use commonware_runtime::{Clock, Runner, deterministic};
use serde::Deserialize;
use slotledger_crypto::{NodeIndex, Scheme};
use slotledger_scenario::Scenario;

use crate::driver::{Measurement, play_workload};
use crate::engine::Engine;
use crate::engine::malachite::{Keyring, Malachite};
use crate::engine::ring::Ring;
use crate::engine::simplex::{Simplex, SimplexScheme};
use crate::link::{DemandSchedule, DemandSettings, RepairSettings, SlottedSchedule, SlottedSettings, Station};
use crate::workload::Workload;

const SIGNING_NAMESPACE: &[u8] = b"slotledger-engines";

/// A consensus engine.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EngineKind {
    /// `commonware-consensus`.
    Simplex,
    /// Malachite.
    Malachite,
    /// The literal token ring.
    Ring,
}

/// A schedule and its parameters.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScheduleSettings {
    /// Ideal on-demand access.
    Demand(DemandSettings),
    /// A fixed time-division schedule.
    Slotted(SlottedSettings),
}

/// How votes are signed. Both choices are charged the same airtime and no CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Signatures {
    /// BLS12-381.
    Bls,
    /// An insecure scheme that makes the run several times faster.
    StandIn,
}

/// An engine on a link layer.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct System {
    /// The consensus engine.
    pub engine: EngineKind,
    /// The redundancy of blocks and certificates.
    pub repair: RepairSettings,
    /// The medium access rule.
    pub schedule: ScheduleSettings,
}

/// One run in progress.
struct Run {
    system: System,
    workload: Rc<Workload>,
    seed: u64,
    context: deterministic::Context,
}

impl Run {
    async fn play<E: Engine>(&self, start_engine: impl Fn(NodeIndex) -> Result<E>) -> Result<Measurement> {
        let Self { system, workload, seed, context } = self;
        let create_station = |index| Ok(Station::new(start_engine(index)?, index, workload, system.repair));
        let stations = workload.get_live_nodes().map(create_station).collect::<Result<_>>()?;
        let advance_to = async |time_us| context.sleep_until(UNIX_EPOCH + Duration::from_micros(time_us as u64)).await;
        match system.schedule {
            ScheduleSettings::Demand(settings) => {
                play_workload(workload, stations, DemandSchedule::new(settings, workload), *seed, advance_to).await
            }
            ScheduleSettings::Slotted(settings) => {
                play_workload(workload, stations, SlottedSchedule::new(settings, workload)?, *seed, advance_to).await
            }
        }
    }

    async fn play_simplex<S: SimplexScheme>(&self, fixture: Fixture<S>) -> Result<Measurement> {
        self.play(|index| Ok(Simplex::start(&self.context, &fixture, index, self.workload.get_leader()))).await
    }

    async fn play_engine(mut self, signatures: Signatures) -> Result<Measurement> {
        let (leader, node_count) = (self.workload.get_leader(), self.workload.node_count);
        match (self.system.engine, signatures) {
            (EngineKind::Simplex, Signatures::Bls) => {
                let context = &mut self.context;
                let fixture = threshold_scheme::fixture::<MinSig, _>(context, SIGNING_NAMESPACE, node_count as u32);
                self.play_simplex(fixture).await
            }
            (EngineKind::Simplex, Signatures::StandIn) => {
                let fixture = mock_scheme::fixture(&mut self.context, SIGNING_NAMESPACE, node_count as u32);
                self.play_simplex(fixture).await
            }
            (EngineKind::Malachite, _) => {
                let scheme = if signatures == Signatures::Bls { Scheme::bls() } else { Scheme::stand_in() };
                let keyring = Rc::new(Keyring::new(scheme, node_count));
                self.play(|index| Malachite::start(keyring.clone(), index, leader)).await
            }
            (EngineKind::Ring, _) => self.play(|index| Ok(Ring::new(index, leader, node_count))).await,
        }
    }
}

impl System {
    /// Plays `scenario`. The same arguments give the same measurement.
    pub fn measure(self, scenario: &Scenario, signatures: Signatures, seed: u64) -> Result<Measurement> {
        // Each iteration of the executor advances its clock by one cycle, so the shortest one makes CPU time free.
        let config = deterministic::Config::new().with_seed(seed).with_cycle(Duration::from_nanos(1));
        let workload = Rc::new(Workload::new(scenario)?);
        deterministic::Runner::new(config)
            .start(|context| Run { system: self, workload, seed, context }.play_engine(signatures))
    }
}
