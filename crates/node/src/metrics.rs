//! Prometheus metrics.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use slotledger_http_api::NodeStatus;

type Labels<Value> = [(&'static str, Value); 1];

/// The metrics that accumulate in this process. The others are read from the status at each scrape.
pub(crate) struct Metrics {
    pub sync_duration: Histogram,
    pub timer_lateness: Histogram,
    pub committed_entries: Counter,
    pub http_responses: Family<Labels<u16>, Counter>,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            sync_duration: Histogram::new(exponential_buckets(0.0005, 2.0, 14)),
            timer_lateness: Histogram::new(exponential_buckets(0.00025, 2.0, 10)),
            committed_entries: Counter::default(),
            http_responses: Family::default(),
        }
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode_text(&self, status: &NodeStatus) -> String {
        let mut registry = Registry::with_prefix("slotledger");
        registry.register(
            "sync_duration_seconds",
            "Duration of a transaction and its sync",
            self.sync_duration.clone(),
        );
        registry.register(
            "timer_lateness_seconds",
            "Delay of the core's timers; several ms cost a frame",
            self.timer_lateness.clone(),
        );
        registry.register("committed_entries", "Entries of all depots made durable", self.committed_entries.clone());
        registry.register("http_responses", "HTTP responses by status code", self.http_responses.clone());
        let state = Family::<Labels<String>, Gauge<u64, AtomicU64>>::default();
        state.get_or_create(&[("state", status.state.clone())]).set(1);
        registry.register("state", "1 for the node's current state", state);
        let to_number = |is_set: bool| f64::from(u8::from(is_set));
        let (core, radio) = (&status.core, &status.radio);
        let gauges = [
            ("height", "Height of the last durable block", status.height as f64),
            ("quorum", "Signers that a commit needs", status.quorum as f64),
            ("heard_nodes", "Nodes heard during the last two rotations", core.heard_nodes.len() as f64),
            ("voters", "Nodes whose vote in the current phase was heard", core.voters.len() as f64),
            ("suspects", "Nodes in whose windows invalid data arrived", core.suspects.len() as f64),
            ("pending_entries", "Accepted entries that are not committed", core.pending_count as f64),
            ("commit_age_seconds", "Time since the last commit or the boot", core.commit_age_us as f64 / 1e6),
            ("recovered", "1 once the node has caught up since it started", to_number(status.is_recovered)),
            ("clock_synchronized", "1 while the clock follows the slot grid", to_number(core.is_clock_synchronized)),
            ("jamming_suspected", "1 while frames suggest jamming", to_number(core.is_jamming_suspected)),
            ("radio_connected", "1 while the radio answers", to_number(radio.is_connected)),
            (
                "radio_clock_error_seconds",
                "Error bound on reading the radio's clock",
                radio.clock_error_us as f64 / 1e6,
            ),
        ];
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        if let Some(airtime) = &core.airtime {
            let available_s = ConstGauge::new(airtime.available_us as f64 / 1e6);
            registry.register("airtime_available_seconds", "Airtime that the duty limit allows at once", available_s);
        }
        for (name, &value) in &core.counters {
            registry.register(name, format!("The protocol's {name} since the boot"), ConstCounter::new(value));
        }
        let late_frames = ConstCounter::new(radio.late_frame_count);
        registry.register("late_frames", "Frames that the radio dropped as late", late_frames);
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
