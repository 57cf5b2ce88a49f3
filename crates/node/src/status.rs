//! The node's status, with the reason in words when nothing commits.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Date;
use slotledger_protocol::{DownloadStatus, State, Status};
use utoipa::ToSchema;

use crate::runtime::Shared;

const NO_RADIO_STATE: &str = "no_radio";

/// The state of the node. It is available at all times, so its `height` may be old.
#[derive(Serialize, ToSchema)]
pub(crate) struct NodeStatus {
    /// The last block on this node's disk.
    pub height: u64,
    /// The root of the state at `height`, in hexadecimal.
    state_root: String,
    /// `ready`, `no_radio`, `not_a_member`, `synchronizing`, `catching_up`, `recovering`, `no_quorum`, `electing` or
    /// `stalled`.
    pub state: String,
    /// `state` in words, with the numbers that led to it.
    explanation: String,
    /// Whether the node has not caught up since it started, or is below `min_height`.
    stale: bool,
    /// Whether the node has caught up since it started.
    pub is_recovered: bool,
    /// The heights whose blocks the node lacks, because it caught up from a checkpoint.
    history_gaps: Vec<HistoryGap>,
    /// The duration of a slot.
    slot_us: i64,
    /// This node's index.
    #[schema(value_type = u16)]
    depot: NodeIndex,
    /// The hash of the genesis, in hexadecimal.
    chain_id: String,
    /// The date on which the depots agree.
    date: Date,
    /// The number of slots in a rotation.
    node_count: usize,
    /// The number of signers that a commit needs.
    pub quorum: usize,
    #[serde(flatten)]
    pub core: CoreStatus,
    pub radio: RadioHealth,
}

/// Consecutive heights whose blocks the node lacks.
#[derive(Serialize, ToSchema)]
struct HistoryGap {
    first_height: u64,
    last_height: u64,
}

/// What the node observes on the channel.
#[derive(Default, Serialize, ToSchema)]
pub(crate) struct CoreStatus {
    /// Whether the node's clock follows the slot grid.
    pub is_clock_synchronized: bool,
    /// The current slot.
    slot: Option<u32>,
    /// The owner of the current slot.
    #[schema(value_type = Option<u16>)]
    slot_owner: Option<NodeIndex>,
    /// The leader that the node follows.
    #[schema(value_type = Option<u16>)]
    leader: Option<NodeIndex>,
    /// The purpose of the leader's current directive.
    step: Option<String>,
    /// The nodes whose vote in the current phase was heard. Not all are verified.
    #[schema(value_type = Vec<u16>)]
    pub voters: Vec<NodeIndex>,
    /// The nodes heard during the last two rotations, this one included.
    #[schema(value_type = Vec<u16>)]
    pub heard_nodes: Vec<NodeIndex>,
    /// The time since the last commit, or since the boot.
    pub commit_age_us: i64,
    /// The number of accepted entries that are not committed.
    pub pending_count: usize,
    /// Whether frames arrive out of schedule at a rate that suggests jamming.
    pub is_jamming_suspected: bool,
    /// The nodes that signed two conflicting directives.
    #[schema(value_type = Vec<u16>)]
    pub offenders: Vec<NodeIndex>,
    /// The nodes in whose windows invalid data arrived recently. This is no proof.
    #[schema(value_type = Vec<u16>)]
    pub suspects: Vec<NodeIndex>,
    /// The checkpoint that the node is downloading: its `height`, and `received_bytes`.
    #[schema(value_type = Option<Object>)]
    download: Option<DownloadStatus>,
    /// Frame counters since the boot.
    pub counters: BTreeMap<String, u64>,
}

/// The health of the radio.
#[derive(Default, Serialize, ToSchema)]
pub(crate) struct RadioHealth {
    /// Whether the radio answered recently.
    pub is_connected: bool,
    /// The number of frames that the radio dropped because they were handed over too late.
    pub late_frame_count: u64,
    /// A bound on the error of reading the radio's clock.
    pub clock_error_us: i64,
}

impl NodeStatus {
    pub fn collect_from(shared: &Shared, min_height: u64) -> Self {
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
                (state, status.into(), radio)
            }
        };
        Self {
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

    pub fn into_explanation(self) -> String {
        self.explanation
    }
}

impl From<Status> for CoreStatus {
    fn from(status: Status) -> Self {
        Self {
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
            download: status.download,
            counters: convert_through_json(status.counters),
        }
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
    if let Some(DownloadStatus { height, received_bytes }) = core.download {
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
