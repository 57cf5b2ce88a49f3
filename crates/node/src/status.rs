//! The node's status, with the reason in words when nothing commits.

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_core_api::{State, Status};
use slotledger_http_api::{CoreStatus, DownloadProgress, HistoryGap, NodeStatus, RadioHealth};

use crate::runtime::Shared;

const NO_RADIO_STATE: &str = "no_radio";

pub(crate) fn collect_status(shared: &Shared, min_height: u64) -> NodeStatus {
    let view = shared.view.borrow().clone();
    let (ledger, committee) = (&view.ledger, view.ledger.committee());
    let (state, core, radio) = match shared.driver.get_status() {
        None => (None, CoreStatus::default(), RadioHealth::default()),
        Some((status, radio)) => {
            // The core is ahead of the disk by one sync.
            let is_unsynced = status.state == State::Ready && !view.is_recovered;
            let state = radio.is_connected.then_some(if is_unsynced { State::Recovering } else { status.state });
            let radio = RadioHealth {
                is_connected: radio.is_connected,
                late_frame_count: radio.late_frame_count,
                clock_error_us: radio.clock_error_us,
            };
            (state, describe_core(status), radio)
        }
    };
    NodeStatus {
        height: ledger.height(),
        state_root: hex::encode(ledger.state_root()),
        state: state.map_or(NO_RADIO_STATE.into(), convert_through_json),
        explanation: explain_state(state, &core, committee.quorum(), committee.members().len()),
        stale: !view.is_recovered || ledger.height() < min_height,
        is_recovered: view.is_recovered,
        history_gaps: (view.gaps.iter())
            .map(|gap| HistoryGap { first_height: gap.first_height, last_height: gap.last_height })
            .collect(),
        slot_us: slotledger_clock::SLOT_US,
        depot: shared.config.index,
        chain_id: hex::encode(ledger.chain_id()),
        date: ledger.date(),
        node_count: committee.node_count(),
        quorum: committee.quorum(),
        core,
        radio,
    }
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
        offenders: status.offenders.iter().collect(),
        suspects: status.suspects.iter().collect(),
        download: convert_through_json(status.download),
        counters: convert_through_json(status.counters),
    }
}

/// Takes the names of the core's variants and counters from their serialized form, so that they are defined once.
fn convert_through_json<Output: DeserializeOwned>(value: impl Serialize) -> Output {
    serde_json::to_value(value).and_then(serde_json::from_value).expect("the core's status has a fixed JSON shape")
}

fn explain_state(state: Option<State>, core: &CoreStatus, quorum: usize, member_count: usize) -> String {
    let heard = format!("{} of {member_count} nodes are heard, and a commit needs {quorum}", core.heard_nodes.len());
    let age_s = core.commit_age_us / 1_000_000;
    let Some(state) = state else {
        return "The radio does not answer. Check medium_address and that the medium is running.".into();
    };
    let mut explanation = match state {
        State::Ready => format!("Entries commit. The last block was {age_s} s ago; {heard}."),
        State::NotAMember => "This node's key is not in the committee at its height. Check index and \
                              secret_key_file, or wait for the officers' operation that adds the key."
            .into(),
        State::Synchronizing => format!(
            "The node has not found the slot grid; {heard}. If this lasts, check the antenna and link_key_file."
        ),
        State::CatchingUp => "Other nodes have later blocks, which this node is fetching by radio. After a long \
                              absence, restoring an export is faster."
            .into(),
        State::Recovering => format!("The node answers once a block confirms its restart; {heard}."),
        State::NoQuorum => format!("Nothing has committed for {age_s} s: only {heard}."),
        State::Electing => format!("Nothing has committed for {age_s} s: a new leader is being elected; {heard}."),
        State::Stalled => format!(
            "Nothing has committed for {age_s} s: only {} votes of the current phase have arrived, although {heard}.",
            core.voters.len()
        ),
    };
    if let Some(DownloadProgress { height, received_bytes }) = core.download {
        explanation += &format!(" It has {} kB of the checkpoint at height {height}.", received_bytes / 1000);
    }
    if core.is_jamming_suspected {
        explanation += " Frames arrive out of schedule: the channel may be jammed.";
    }
    if !core.offenders.is_empty() {
        explanation += &format!(" Nodes {:?} signed conflicting directives.", core.offenders);
    }
    explanation
}
