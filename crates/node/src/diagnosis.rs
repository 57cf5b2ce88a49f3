//! Says which depots are at fault and why entries do not commit.

use std::collections::BTreeMap;

use slotledger_core_api::{LocalFault, PeerProblem, State, Status};
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{DepotCondition, DepotHealth, DownloadProgress, Membership, NodeStatus};
use slotledger_ledger::{DepotView, Ledger, RULE_VERSION};

/// An explanation names this many depots for each cause.
const MAX_NAMED_DEPOTS: usize = 12;

/// Returns the health of every depot. `status` is `None` while the radio does not answer.
pub(crate) fn diagnose_depots(ledger: &Ledger, own_depot: NodeIndex, status: Option<&Status>) -> Vec<DepotHealth> {
    let peers = BTreeMap::from_iter(status.iter().flat_map(|status| &status.peers).map(|peer| (peer.depot, *peer)));
    let heard_nodes = status.map(|status| status.heard_nodes).unwrap_or_default();
    // Without the link key, a node cannot tell which depots transmit.
    let may_lack_key = status.is_some_and(|status| status.is_link_key_missing || status.state == State::NotAMember);
    let is_receiving = !may_lack_key
        && (heard_nodes.iter().any(|depot| depot != own_depot)
            || peers.values().any(|peer| peer.problem.map(classify_problem).is_some_and(is_foreign_sender)));
    // Blocks that this node lacks may have resumed a depot.
    let is_lagging = status.is_some_and(|status| status.state == State::CatchingUp);
    let diagnose_depot = |DepotView { depot, name, status: standing, .. }| {
        let (membership, peer) = (Membership::from(standing), peers.get(&depot).copied().unwrap_or_default());
        let is_own = depot == own_depot;
        let condition = match (membership, peer.problem.map(classify_problem)) {
            (Membership::Member, _) if is_own => classify_own_state(status),
            (Membership::Member, Some(condition)) if is_foreign_sender(condition) => condition,
            (Membership::Member, condition) if heard_nodes.contains(depot) => condition.unwrap_or(DepotCondition::Ok),
            (Membership::Member, _) if is_receiving => DepotCondition::NotHeard,
            (Membership::Member, _) => DepotCondition::Unknown,
            (Membership::Joining, _) if status.is_some_and(|it| it.ready_depots.contains(depot)) => {
                DepotCondition::Joining
            }
            (Membership::Joining, _) => DepotCondition::Inactive,
            (_, Some(condition)) if is_foreign_sender(condition) && !is_lagging => DepotCondition::EvictedTransmitting,
            _ => DepotCondition::Inactive,
        };
        let height = if is_own { Some(ledger.height()) } else { peer.height };
        let software_version = peer.software_version.map(|[major, minor, patch]| format!("{major}.{minor}.{patch}"));
        DepotHealth {
            depot,
            name,
            membership,
            condition,
            problem: describe_condition(condition).map(|(cause, action)| format!("{cause}. {action}.")),
            height,
            lag_blocks: height.map(|height| ledger.height().saturating_sub(height)),
            last_heard_age_s: if is_own {
                Some(0)
            } else {
                peer.heard_age_us.map(|age_us| age_us.max(0) as u64 / 1_000_000)
            },
            software_version: if is_own { Some(env!("CARGO_PKG_VERSION").into()) } else { software_version },
            // A depot announces only a version above that in force.
            max_rule_version: if is_own {
                Some(RULE_VERSION)
            } else {
                ledger
                    .get_announced_rule_version(depot)
                    .or((condition == DepotCondition::Ok).then(|| ledger.rule_version()))
            },
        }
    };
    ledger.get_depots().into_iter().map(diagnose_depot).collect()
}

fn classify_problem(problem: PeerProblem) -> DepotCondition {
    match problem {
        PeerProblem::Deaf => DepotCondition::Deaf,
        PeerProblem::Lagging => DepotCondition::Lagging,
        PeerProblem::Diverged => DepotCondition::Outdated,
        PeerProblem::DiskLost => DepotCondition::DiskLost,
        PeerProblem::NotMember => DepotCondition::EvictedTransmitting,
        PeerProblem::UnknownSigningKey | PeerProblem::OldLinkKey => DepotCondition::OldKey,
        PeerProblem::RadioFormat(_) => DepotCondition::OtherRadioFormat,
    }
}

fn classify_own_state(status: Option<&Status>) -> DepotCondition {
    match status {
        None => DepotCondition::Unknown,
        Some(Status { state: State::CatchingUp, .. }) => DepotCondition::Lagging,
        Some(Status { state: State::Diverged, .. }) => DepotCondition::Outdated,
        Some(Status { state: State::NotAMember, .. }) => DepotCondition::OldKey,
        Some(Status { is_disk_lost: true, .. }) => DepotCondition::DiskLost,
        Some(_) => DepotCondition::Ok,
    }
}

/// Returns whether a depot with `condition` transmits frames that this node cannot use.
fn is_foreign_sender(condition: DepotCondition) -> bool {
    matches!(condition, DepotCondition::EvictedTransmitting | DepotCondition::OldKey | DepotCondition::OtherRadioFormat)
}

/// Returns the cause and the remedy, if somebody should call a depot with `condition`.
fn describe_condition(condition: DepotCondition) -> Option<(&'static str, &'static str)> {
    Some(match condition {
        DepotCondition::Ok | DepotCondition::Unknown | DepotCondition::Inactive | DepotCondition::Joining => {
            return None;
        }
        DepotCondition::NotHeard => ("Not heard", "Have the power and the antenna checked"),
        DepotCondition::Deaf => ("Transmitting but not receiving", "Have the receiver and the antenna checked"),
        DepotCondition::Lagging => ("Behind the other depots", "If this lasts, restore a recent archive there"),
        DepotCondition::DiskLost => ("Not voting after the loss of a disk", "Restore a recent archive there"),
        DepotCondition::OtherRadioFormat => ("Using another radio format", "Install the same release everywhere"),
        DepotCondition::OldKey => ("Transmitting with a replaced key", "If this lasts, have the node's keys checked"),
        DepotCondition::Outdated => ("Unable to follow the ledger's rules", "Install the current release there"),
        DepotCondition::EvictedTransmitting => ("No member but still transmitting", "Have the node switched off"),
    })
}

/// Returns `state` in words, with the depots to call. `state` is `None` while the radio does not answer.
/// `local_cause` is the result of [`describe_local_cause`].
pub(crate) fn explain_state(state: Option<State>, status: &NodeStatus, local_cause: Option<String>) -> String {
    let Some(state) = state else {
        return "The radio does not answer. Check its power and wires, or medium_address. The node's log names the cause.".into();
    };
    let local_cause = local_cause.or_else(|| describe_awaited_depots(status));
    let summary = (state != State::Stalled || local_cause.is_none()).then(|| summarize_state(state, status));
    let mut sentences = Vec::from_iter(summary.into_iter().chain(local_cause));
    if let Some(DownloadProgress { height, received_bytes }) = status.core.download {
        sentences.push(format!("It has {} kB of the checkpoint at height {height}.", received_bytes / 1000));
    }
    let mut depots_by_problem = BTreeMap::<_, Vec<_>>::new();
    for health in status.depots.iter().filter(|health| health.depot != status.depot) {
        depots_by_problem.entry(describe_condition(health.condition)).or_default().push(health.depot);
    }
    for (problem, depots) in depots_by_problem {
        sentences.extend(problem.map(|(cause, action)| format!("{cause}: {}. {action}.", list_names(status, &depots))));
    }
    // A known transmitter explains the frames that this node cannot use.
    let has_foreign_sender = status.depots.iter().any(|health| is_foreign_sender(health.condition));
    if status.core.is_jamming_suspected && !has_foreign_sender {
        sentences.push("Frames arrive out of schedule: the channel may be jammed.".into());
    }
    sentences.extend(status.date_alarm.clone());
    sentences.join(" ")
}

/// Returns why the node with `status`, whose disk has `height`, takes no part in commits.
pub(crate) fn describe_local_cause(status: &Status, height: u64) -> Option<String> {
    let no_vote = "This node does not vote until the others commit its restart, because its data directory";
    Some(match status.local_fault {
        Some(LocalFault::DiskBlocked) => {
            "This node's disk does not complete its writes, so the node takes no part. Check or replace the disk."
                .into()
        }
        Some(LocalFault::LeftOut) => "Entries wait: the other depots commit, but take none of this depot's entries. \
                                      Check this node's transmitter and antenna."
            .into(),
        Some(LocalFault::Unheard) => "The other depots commit, but do not hear this node, so its entries would wait. \
                                      Check this node's transmitter and antenna."
            .into(),
        None if status.lacks_trusted_committee => {
            "This node takes no part until its history has the committee that the .committee file beside its key names. \
             If its height stops short of the other depots', that history is forged: empty the data directory, and \
             restore an archive of another depot."
                .into()
        }
        None if !status.is_disk_lost => return None,
        None if status.state == State::Joining => {
            "This node's data directory was emptied or its key's files are copies, so it counts as ready only once the \
             other depots make the new quorum. If they cannot, create a new key on this machine, and have officers \
             install it with replace-key."
                .into()
        }
        None if status.voted_height > height + 1 => {
            format!(
                "{no_vote} ends at height {height} although its key has committed at least height {}.",
                status.voted_height - 1
            )
        }
        None => format!("{no_vote} is new, or the vote record beside its key does not match it or is a copy."),
    })
}

/// Returns which depots the node must hear before it votes in a stall (rule R6), if any. Signatures arrive over several
/// hops, so a depot that is not heard may well be running while those of the heard ones are still missing.
fn describe_awaited_depots(status: &NodeStatus) -> Option<String> {
    let depots = &status.core.awaited_depots;
    let running_depots = Vec::from_iter(depots.iter().copied().filter(|it| status.core.heard_nodes.contains(it)));
    let advice = if depots.is_empty() {
        return None;
    } else if running_depots.is_empty() && status.core.heard_nodes.len() > 1 {
        let indexes = Vec::from_iter(depots.iter().take(MAX_NAMED_DEPOTS).map(NodeIndex::to_string)).join(",");
        format!(
            "It waits for: {}. Start those depots with this release. If that is impossible and they have no later block, \
             restart this node with --absent {indexes}.",
            list_names(status, depots)
        )
    } else if running_depots.is_empty() {
        "It hears no other depot yet. Start the others with this release, or check this node's antenna.".into()
    } else {
        format!(
            "It is still collecting {} signatures, which takes a few minutes. Declare no depot absent yet. Running, but \
             without a signature so far: {}.",
            depots.len(),
            list_names(status, &running_depots)
        )
    };
    Some(format!(
        "This node's data may be older than the ledger, so it does not vote until every depot has signed that it has no \
         block after height {}. {advice}",
        status.height
    ))
}

fn summarize_state(state: State, status: &NodeStatus) -> String {
    let NodeStatus { quorum, member_count, .. } = status;
    let count_depots = |condition| status.depots.iter().filter(|health| health.condition == condition).count();
    let working_count = count_depots(DepotCondition::Ok);
    let working = format!("{working_count} of {member_count} depots take part, and a commit needs {quorum}");
    let age_s = status.core.commit_age_us / 1_000_000;
    match state {
        State::NotAMember => "This node's key is not in the committee at its height. Check index and \
                              secret_key_file, or wait for the officers' operation that adds or resumes the depot."
            .into(),
        State::Joining => "This node has the blocks, and waits until enough depots of its wave are ready. \
                           `slotledger admin status` at a member lists those that are not."
            .into(),
        State::Diverged => format!(
            "This software cannot follow the ledger: {}. Install the release that the other depots run.",
            status.stale_reason.as_deref().unwrap_or_default()
        ),
        State::DisksLost => format!(
            "Too many depots have lost their disks, and may not vote. Follow \"Many disks are lost\" in the \
             operations manual; this node's height is {}.",
            status.height
        ),
        _ if status.core.is_link_key_missing => {
            "The other depots use a later link key, which they grant to every member. If this lasts, ask the officers \
             whether this depot is suspended or removed, or has a new key."
                .into()
        }
        _ if count_depots(DepotCondition::Unknown) > 0 => {
            "This node hears no other depot. Unless all of them are off, check its antenna and link_key_file.".into()
        }
        State::Synchronizing => format!("The node has not found the slot grid yet; {working}."),
        State::CatchingUp => "Other depots have later blocks, which this node is fetching by radio. After a long \
                              absence, restoring an archive is faster."
            .into(),
        _ if working_count < *quorum => format!("Entries wait: only {working}. The last block was {age_s} s ago."),
        State::Ready => format!("Entries commit: {working}."),
        State::Recovering => format!("The node answers once a block confirms its restart; {working}."),
        State::NoQuorum | State::Electing => format!("Entries wait while the depots choose a leader; {working}."),
        State::Stalled => {
            format!(
                "Nothing has committed for {age_s} s, but {working}. After an outage, commits resume by themselves."
            )
        }
    }
}

fn list_names(status: &NodeStatus, depots: &[NodeIndex]) -> String {
    let healths = depots.iter().filter_map(|&depot| status.depots.get(usize::from(depot)));
    let names = Vec::from_iter(healths.take(MAX_NAMED_DEPOTS).map(|health| health.name.as_str())).join(", ");
    match depots.len().saturating_sub(MAX_NAMED_DEPOTS) {
        0 => names,
        omitted_count => format!("{names} and {omitted_count} more"),
    }
}
