//! Explores every state of small committees. `--nocapture` prints the state counts and the counterexamples.

use slotledger_voting::Round;
use stateright::{Checker, HasDiscoveries, Model};

use crate::create_committee;
use crate::model::{AGREEMENT, Defect, VotingModel};

/// Returns a model with the real committee's quorum and its largest number of faulty nodes.
fn create_model(node_count: u8, round_counts: &[Round], max_wipe_count: u8) -> VotingModel {
    let (committee, _) = create_committee(node_count);
    VotingModel {
        honest_count: committee.node_count() - committee.max_faulty(),
        faulty_count: committee.max_faulty(),
        quorum: committee.quorum(),
        round_counts: round_counts.to_vec(),
        max_wipe_count,
        defect: None,
    }
}

fn run_checker(model: VotingModel) -> impl Checker<VotingModel> {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker
}

fn assert_safe(model: VotingModel) {
    let checker = run_checker(model);
    checker.assert_no_discovery(AGREEMENT);
    checker.assert_properties();
}

fn assert_forks(model: VotingModel) {
    println!("{:?}", run_checker(model).assert_any_discovery(AGREEMENT).into_actions());
}

#[test]
fn four_nodes_agree_over_three_rounds() {
    assert_safe(create_model(4, &[3], 0));
}

#[test]
fn six_nodes_agree_over_two_rounds() {
    assert_safe(create_model(6, &[2], 0));
}

#[test]
fn four_nodes_agree_over_two_heights() {
    assert_safe(create_model(4, &[2, 1], 0));
}

#[test]
fn four_nodes_agree_over_two_heights_with_wipes() {
    assert_safe(create_model(4, &[1, 1], 3));
}

#[test]
#[ignore = "takes minutes"]
fn six_nodes_agree_over_two_heights_with_a_wipe() {
    assert_safe(create_model(6, &[1, 1], 1));
}

#[test]
#[ignore = "takes minutes"]
fn four_nodes_agree_over_four_rounds() {
    assert_safe(create_model(4, &[4], 0));
}

#[test]
#[ignore = "takes half an hour and over 5 GB"]
fn six_nodes_agree_over_three_rounds() {
    assert_safe(create_model(6, &[3], 0));
}

#[test]
#[ignore = "takes minutes"]
fn four_nodes_agree_over_two_heights_with_a_leader_change_and_wipes() {
    assert_safe(create_model(4, &[1, 2], 2));
    assert_safe(create_model(4, &[2, 1], 1));
}

#[test]
fn six_nodes_fork_with_quorum_2f_plus_1() {
    let model = create_model(6, &[1], 0);
    assert_forks(VotingModel { quorum: 2 * model.faulty_count + 1, ..model });
}

#[test]
fn four_nodes_fork_with_two_faulty_nodes() {
    assert_forks(VotingModel { honest_count: 2, faulty_count: 2, ..create_model(4, &[1], 0) });
}

#[test]
fn votes_sent_before_their_sync_fork() {
    assert_forks(VotingModel { defect: Some(Defect::SendBeforeSync), ..create_model(4, &[1], 0) });
}

/// This is also why a node counts toward f if it votes from a rolled-back disk under rule R2.
#[test]
fn votes_straight_after_a_wipe_fork() {
    assert_forks(VotingModel { defect: Some(Defect::VoteAfterWipe), ..create_model(4, &[1], 1) });
}

#[test]
fn recovery_without_a_boot_entry_forks() {
    assert_forks(VotingModel { defect: Some(Defect::RecoverWithoutBootEntry), ..create_model(4, &[1, 1], 1) });
}
