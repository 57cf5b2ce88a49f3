//! The node's status, with the reason in words when nothing commits.

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_core_api::{State, Status};
use slotledger_http_api::{CoreStatus, HistoryGap, NodeStatus, OfflineCounter, RadioHealth};
use slotledger_replica::{ClosedReason, Gap};

use crate::diagnosis::{describe_local_cause, diagnose_depots, explain_state};
use crate::shared::Shared;

const NO_RADIO_STATE: &str = "no_radio";

pub(crate) fn collect_status(shared: &Shared, min_height: u64) -> NodeStatus {
    let view = shared.view.borrow().clone();
    let (ledger, committee) = (&view.ledger, view.ledger.committee());
    let driver_status = shared.driver.get_status();
    let core_status = driver_status.as_ref().and_then(|(status, radio)| radio.is_connected.then_some(status));
    let depots = diagnose_depots(ledger, shared.config.index, core_status);
    let local_cause = core_status.and_then(|status| describe_local_cause(status, ledger.height()));
    let lag_reason = driver_status.as_ref().and_then(|(status, _)| shared.find_lag_reason(&view, status));
    let (state, core, radio) = match driver_status {
        None => (None, CoreStatus::default(), RadioHealth::default()),
        Some((status, radio)) => {
            let state = radio.is_connected.then(|| shared.replica.lock().get_state(&view, &status));
            let state = state
                .map(|state| if state == State::Ready && lag_reason.is_some() { State::CatchingUp } else { state });
            let radio = RadioHealth {
                is_connected: radio.is_connected,
                late_frame_count: radio.late_frame_count,
                clock_error_us: radio.clock_error_us,
            };
            (state, describe_core(status), radio)
        }
    };
    // The core commits before the view does, and a client that waits for an empty queue then reads at the view's height.
    let core = CoreStatus { pending_count: core.pending_count.max(view.pending_count), ..core };
    let stale_reason = view.get_stale_reason().or(lag_reason).map(|reason| reason.to_string());
    let stale_reason = stale_reason.or(check_min_height(ledger.height(), min_height).err());
    let clock = shared.read_clock();
    let depot_date = shared.replica.lock().calendar.get_own_date(ledger, clock).map(|(date, _)| date);
    let offline_counter = describe_offline_counter(shared);
    let status = NodeStatus {
        height: ledger.height(),
        state_root: hex::encode(ledger.state_root()),
        state: state.map_or(NO_RADIO_STATE.into(), convert_through_json),
        explanation: String::new(),
        stale: stale_reason.is_some(),
        stale_reason,
        depot_date,
        date_alarm: shared.replica.lock().calendar.alarm().map(str::to_owned),
        offline_counter,
        is_recovered: view.is_recovered,
        history_gaps: view.gaps.iter().map(to_history_gap).collect(),
        slot_us: slotledger_consensus::timing::SLOT_US,
        depot: shared.config.index,
        chain_id: hex::encode(ledger.chain_id()),
        date: ledger.date(),
        node_count: committee.node_count(),
        quorum: committee.quorum(),
        member_count: committee.members().len(),
        depot_name: ledger.catalog().get_depot_name(shared.config.index),
        software_version: env!("CARGO_PKG_VERSION").into(),
        rule_version: ledger.rule_version(),
        max_rule_version: slotledger_ledger::RULE_VERSION,
        depots_to_call: depots
            .iter()
            .filter(|health| health.problem.is_some() && health.depot != shared.config.index)
            .map(|health| health.depot)
            .collect(),
        depots,
        core,
        radio,
    };
    NodeStatus { explanation: explain_state(state, &status, local_cause), ..status }
}

/// Returns the reason in words if `height` is below `min_height`.
pub(crate) fn check_min_height(height: u64, min_height: u64) -> Result<(), String> {
    (height >= min_height)
        .then_some(())
        .ok_or_else(|| format!("the node is at height {height}, below min_height {min_height}"))
}

fn describe_core(status: Status) -> CoreStatus {
    CoreStatus {
        is_clock_synchronized: status.is_clock_synchronized,
        slot: status.slot.map(|(slot, _)| slot),
        slot_owner: status.slot.map(|(_, owner)| owner),
        leader: status.leader,
        step: convert_through_json(status.step),
        voters: status.voters.iter().collect(),
        heard_nodes: status.heard_nodes.iter().collect(),
        commit_age_us: status.commit_age_us,
        pending_count: status.pending_count,
        is_jamming_suspected: status.is_jamming_suspected,
        is_link_key_missing: status.is_link_key_missing,
        awaited_depots: status.awaited_depots.iter().collect(),
        suspects: status.suspects.iter().collect(),
        coordinators: convert_through_json(status.coordinators),
        download: convert_through_json(status.download),
        airtime: convert_through_json(status.airtime),
        counters: convert_through_json(status.counters),
    }
}

/// Takes the names of the core's variants and counters from their serialized form, so that they are defined once.
fn convert_through_json<Output: DeserializeOwned>(value: impl Serialize) -> Output {
    serde_json::to_value(value).and_then(serde_json::from_value).expect("the core's status has a fixed JSON shape")
}

pub(crate) fn to_history_gap(gap: &Gap) -> HistoryGap {
    HistoryGap { first_height: gap.first_height, last_height: gap.last_height }
}

pub(crate) fn describe_offline_counter(shared: &Shared) -> OfflineCounter {
    let (view, clock, replica) = (shared.view.borrow().clone(), shared.read_clock(), shared.replica.lock());
    let (policy, closed_reason) = (view.ledger.get_offline_policy(), replica.get_offline_date(&view, clock).err());
    OfflineCounter {
        is_enabled: policy.is_enabled,
        collection: policy.collection,
        is_open: closed_reason.is_none(),
        can_open: closed_reason == Some(ClosedReason::NotOpened),
        closed_reason: closed_reason.map(|reason| reason.to_string()),
        last_date: view.ledger.get_last_offline_date(),
        awaits_resend: replica.is_resend_awaited(&view),
        unacknowledged_depots: view.ledger.list_unacknowledged_depots(),
    }
}
