//! A node votes before its recovery point only if its data directory and its vote record agree (rule R3).

use slotledger_consensus::encode_idle_voting_state;
use slotledger_consensus::statement::get_last_block_message;
use slotledger_consensus::wire::{
    Challenge, ChallengeReport, Frame, Heartbeat, HeightProof, Plan, Position, Progress, Report, Section,
};
use slotledger_core_api::Core;
use slotledger_crypto::{Aggregate, NodeIndex};
use slotledger_ledger::{CommitProof, CommitteeChange, Ledger};

use crate::harness::{Disk, Host, PEERS, Script, TARGET};
use crate::voting::create_weight_change;
use crate::{INELIGIBLE, STALE_ROUND};

fn is_disk_lost(script: &Script) -> bool {
    script.host.node.get_status(script.host.now_us).is_disk_lost
}

#[test]
fn an_empty_data_directory_votes_at_genesis_only_with_the_marker_and_an_unused_key() {
    let mut script = Script::at_genesis(2);
    let [block, _] = Script::create_siblings(&script.get_ledger());
    assert_eq!(script.poll_notarize(&block, 1), Ok(()));
    let (used_record, unused_record) = (script.host.disk.vote_record.clone(), Some(Vec::new()));
    for vote_record in [used_record, None, Some(vec![0xff]), unused_record.clone()] {
        for has_founding_marker in [false, true] {
            let expected = if has_founding_marker && vote_record == unused_record { Ok(()) } else { INELIGIBLE };
            script.host.disk = Disk { vote_record: vote_record.clone(), has_founding_marker, ..Disk::default() };
            script.restart_into_stall();
            assert_eq!(script.poll_notarize(&block, 2), expected, "{vote_record:?}, marker: {has_founding_marker}");
        }
    }
}

#[test]
fn an_old_copy_of_the_data_directory_does_not_contradict_the_recorded_votes() {
    let mut script = Script::new();
    let [parent, other_parent] = Script::create_siblings(&script.get_ledger());
    let old_copy = script.host.disk.clone();
    script.commit_block(&parent);
    let [first, second] = Script::create_siblings(&script.get_ledger());
    assert_eq!(script.poll_notarize(&first, 2), Ok(()));
    script.host.disk.replace_data_directory(old_copy);
    for _ in 0..2 {
        script.restart_into_stall();
        assert_eq!(script.poll_notarize(&other_parent, 5), INELIGIBLE);
    }
    script.commit_block(&parent);
    script.wait_for_stall();
    assert_eq!(script.poll_notarize(&second, 2), STALE_ROUND);
    assert_eq!(script.poll_notarize(&second, 3), Ok(()));
}

#[test]
fn a_copied_record_permits_no_early_vote_beside_any_data_directory() {
    for (mut script, is_founding) in [(Script::new(), false), (Script::at_genesis(2), true)] {
        let [block, _] = Script::create_siblings(&script.get_ledger());
        let disk = if is_founding { Disk::create_founding() } else { script.host.disk.clone() };
        for (is_vote_record_copy, expected) in [(true, INELIGIBLE), (false, Ok(()))] {
            script.host.disk = Disk { is_vote_record_copy, ..disk.clone() };
            script.restart_into_stall();
            assert_eq!(script.poll_notarize(&block, 1), expected, "is_founding: {is_founding}");
        }
    }
}

#[test]
fn a_start_on_an_old_data_directory_does_not_make_the_record_evidence_for_it() {
    for is_vote_record_copy in [true, false] {
        let mut script = Script::new();
        let [block, other] = Script::create_siblings(&script.get_ledger());
        let vote_record = script.host.disk.vote_record.clone().filter(|_| is_vote_record_copy);
        assert_eq!(script.poll_notarize(&block, 1), Ok(()));
        let old_copy = script.host.disk.clone();
        script.host.disk = Disk { vote_record, is_vote_record_copy, ..old_copy.clone() };
        script.restart_into_stall();
        script.host.disk.replace_data_directory(old_copy);
        script.restart_into_stall();
        assert_eq!(script.poll_notarize(&other, 2), INELIGIBLE, "is_vote_record_copy: {is_vote_record_copy}");
    }
}

#[test]
fn a_copy_from_before_the_first_record_is_a_lost_disk_beside_a_deleted_record() {
    for is_copy_confirmed in [true, false] {
        let mut script = Script::new();
        script.host.disk = Disk { blocks: script.host.disk.blocks.clone(), ..Disk::default() };
        script.host.restart_node();
        let entries = script.wait_for_unscheduled_batch();
        let lost_copy = script.host.disk.clone();
        let boot_block = Script::execute_batch(&script.get_ledger(), TARGET, entries);
        script.commit_block(&boot_block);
        let old_copy = if is_copy_confirmed { script.host.disk.clone() } else { lost_copy };
        let [block, other] = Script::create_siblings(&script.get_ledger());
        assert_eq!(script.poll_finalize(&block, 1, None), Ok(()));
        script.host.disk = Disk { vote_record: None, ..old_copy };
        script.restart_into_stall();
        if !is_copy_confirmed {
            script.commit_block(&boot_block);
            script.wait_for_stall();
        }
        assert_eq!(script.poll_notarize(&other, 2), INELIGIBLE, "is_copy_confirmed: {is_copy_confirmed}");
    }
}

#[test]
fn a_committed_start_confirms_a_copied_record_without_a_vote() {
    let mut script = Script::new();
    script.host.disk.is_vote_record_copy = true;
    script.host.restart_node();
    script.commit_boot_entry();
    script.restart_into_stall();
    assert_eq!(script.poll_notarize(&Script::create_siblings(&script.get_ledger())[0], 1), Ok(()));
}

/// Returns the voting state in which release 0.2.0 had no vote after `ledger_height`.
fn encode_legacy_voting_state(ledger_height: u64) -> Option<Vec<u8>> {
    // Version 3 has no binding, which is the second byte.
    Some([&[3], &encode_idle_voting_state(ledger_height)[2..]].concat())
}

/// Returns a directory of release 0.2.0 with the target's blocks, and the empty record of its first start.
fn create_legacy_disk(script: &Script) -> Disk {
    let (blocks, voting_state) =
        (script.host.disk.blocks.clone(), encode_legacy_voting_state(script.get_ledger().height()));
    Disk { blocks, voting_state, vote_record: Some(Vec::new()), ..Disk::default() }
}

fn sign_last_block(script: &Script, signers: &[NodeIndex], ledger: &Ledger, challenge: &Challenge) -> Aggregate {
    script
        .sign_aggregate(signers, &get_last_block_message(&ledger.chain_id(), ledger.height(), &challenge.compute_id()))
}

fn publish_challenge(script: &mut Script, challenge: &Challenge) {
    script.ensure_lease();
    script.run_plan(Plan { sections: vec![Section::Challenge(challenge.clone())], ..Plan::default() });
}

/// Waits for a stall, and publishes a challenge. It has the target's nonce if the target awaits a depot.
fn issue_challenge(script: &mut Script) -> Challenge {
    let find_nonce = |host: &Host| {
        host.frames.iter().find_map(|frame| match frame {
            Frame::ChallengeReport(report) => report.nonces.iter().copied().find(|&(node, _)| node == TARGET),
            _ => None,
        })
    };
    script.host.frames.clear();
    script.wait_for_stall();
    if !list_awaited_depots(script).is_empty() {
        script.host.wait_until(|host| find_nonce(host).is_some());
    }
    let (nodes, nonces) = find_nonce(&script.host).into_iter().unzip::<_, _, Vec<_>, _>();
    let challenge = Challenge { nodes: nodes.into_iter().collect(), nonces };
    publish_challenge(script, &challenge);
    challenge
}

fn deliver_height_proof(script: &mut Script, owner: NodeIndex, aggregate: Aggregate) {
    script.host.deliver_as_owner(owner, &Frame::HeightProof(HeightProof { requested_member: TARGET, aggregate }));
}

/// Lets `peers` sign the target's last block, and waits for the stall that permits an early vote. Returns the
/// challenge that they have signed.
pub fn report_equal_heights(script: &mut Script, peers: &[NodeIndex]) -> Challenge {
    let challenge = issue_challenge(script);
    for &peer in peers {
        let aggregate = sign_last_block(script, &[peer], &script.get_ledger(), &challenge);
        deliver_height_proof(script, peer, aggregate);
    }
    script.wait_for_stall();
    challenge
}

fn list_awaited_depots(script: &Script) -> Vec<NodeIndex> {
    script.host.node.get_status(script.host.now_us).awaited_depots.iter().collect()
}

/// It has the same bytes as a directory at its first start after the upgrade; see `journal/absent-depots.md`.
#[test]
fn a_backup_of_both_directories_from_before_the_upgrade_does_not_vote_at_a_decided_height() {
    let mut script = Script::new();
    let backup = create_legacy_disk(&script);
    let [committed, other] = Script::create_siblings(&script.get_ledger());
    assert_eq!(script.poll_finalize(&committed, 1, None), Ok(()));
    script.host.disk = backup;
    // The second start reads the voting state that the first has written in the current format.
    for round in [2, 3] {
        script.restart_into_stall();
        let challenge = report_equal_heights(&mut script, &PEERS[..2]);
        assert_eq!(script.poll_notarize(&other, round), INELIGIBLE);
        let aggregate = sign_last_block(&script, &PEERS[2..], &committed.ledger, &challenge);
        deliver_height_proof(&mut script, PEERS[2], aggregate);
        script.wait_for_stall();
        assert_eq!(script.poll_notarize(&other, round), INELIGIBLE);
        assert_eq!(list_awaited_depots(&script), [PEERS[2]]);
    }
}

#[test]
fn an_unproven_disk_votes_early_once_each_member_is_heard_or_absent() {
    for is_legacy in [true, false] {
        for evidence in ["none", "direct", "relayed", "absent"] {
            let mut script = Script::new();
            let (height, last_peer) = (script.get_ledger().height(), PEERS[2]);
            let disk = create_legacy_disk(&script);
            script.host.disk = if is_legacy { disk } else { Disk { blocks: disk.blocks, ..Disk::default() } };
            script.host.options.resume_height = (!is_legacy).then_some(height);
            script.host.options.absent = (evidence == "absent").then_some(last_peer).into_iter().collect();
            script.restart_into_stall();
            let challenge = issue_challenge(&mut script);
            let aggregate = sign_last_block(&script, &[last_peer], &script.get_ledger(), &challenge);
            match evidence {
                "direct" => deliver_height_proof(&mut script, last_peer, aggregate),
                "relayed" => deliver_height_proof(&mut script, PEERS[0], aggregate),
                _ => {}
            }
            report_equal_heights(&mut script, &PEERS[..2]);
            let expected = if evidence == "none" { (vec![last_peer], INELIGIBLE) } else { (Vec::new(), Ok(())) };
            let [block, _] = Script::create_siblings(&script.get_ledger());
            assert_eq!(
                (list_awaited_depots(&script), script.poll_notarize(&block, 1)),
                expected,
                "{is_legacy}, {evidence}"
            );
        }
    }
}

/// `PEERS[2]` has a later block and is off.
#[test]
fn a_hostile_member_cannot_speak_for_the_depot_with_a_later_block() {
    let mut script = Script::new();
    let (backup, ledger) = (create_legacy_disk(&script), script.get_ledger());
    let [committed, other] = Script::create_siblings(&ledger);
    assert_eq!(script.poll_finalize(&committed, 1, None), Ok(()));
    script.host.disk = backup;
    script.restart_into_stall();
    let challenge = report_equal_heights(&mut script, &PEERS[..2]);
    let forged = Aggregate {
        signers: PEERS.into_iter().collect(),
        ..sign_last_block(&script, &PEERS[..2], &ledger, &challenge)
    };
    let earlier = sign_last_block(&script, &PEERS, &Ledger::new(&script.host.genesis), &challenge);
    for (owner, aggregate) in [(PEERS[0], forged), (PEERS[2], forged), (PEERS[2], earlier)] {
        deliver_height_proof(&mut script, owner, aggregate);
    }
    let heartbeat = Heartbeat::new(Position::Chain(ledger.height()));
    script.host.deliver_as_owner(PEERS[2], &Frame::Heartbeat(Report::default(), heartbeat));
    script.wait_for_stall();
    assert_eq!(script.poll_notarize(&other, 2), INELIGIBLE);
    assert_eq!(list_awaited_depots(&script), [PEERS[2]]);
}

/// `PEERS[0]` has recorded the challenge and the signatures of the upgrade's stall; see `journal/height-challenges.md`.
#[test]
fn a_replay_of_signed_heights_does_not_permit_a_vote_at_a_decided_height() {
    let mut script = Script::new();
    let (backup, ledger) = (create_legacy_disk(&script), script.get_ledger());
    script.host.disk = backup.clone();
    script.restart_into_stall();
    let recorded_challenge = report_equal_heights(&mut script, &PEERS);
    let recorded_aggregate = sign_last_block(&script, &PEERS, &ledger, &recorded_challenge);
    let [committed, other] = Script::create_siblings(&ledger);
    assert_eq!(script.poll_finalize(&committed, 1, None), Ok(()));
    script.host.disk = backup;
    script.restart_into_stall();
    for source in ["report", "recorded plan", "fresh plan", "recorded plan"] {
        match source {
            "report" => {
                let report = ChallengeReport { id: Some(recorded_challenge.compute_id()), nonces: Vec::new() };
                script.host.deliver_as_owner(PEERS[0], &Frame::ChallengeReport(report));
            }
            "recorded plan" => publish_challenge(&mut script, &recorded_challenge),
            _ => assert_ne!(issue_challenge(&mut script), recorded_challenge),
        }
        deliver_height_proof(&mut script, PEERS[0], recorded_aggregate);
        script.wait_for_stall();
        assert_eq!(script.poll_notarize(&other, 2), INELIGIBLE, "{source}");
        assert_eq!(list_awaited_depots(&script), PEERS, "{source}");
    }
}

#[test]
fn signatures_count_together_across_challenges_with_the_own_nonce() {
    let mut script = Script::new();
    script.host.disk = create_legacy_disk(&script);
    script.restart_into_stall();
    let mut challenge = report_equal_heights(&mut script, &PEERS[..2]);
    challenge.nodes.insert(PEERS[0]);
    challenge.nonces.push(challenge.nonces[0]);
    publish_challenge(&mut script, &challenge);
    assert_eq!(list_awaited_depots(&script), [PEERS[2]]);
    let aggregate = sign_last_block(&script, &PEERS[2..], &script.get_ledger(), &challenge);
    deliver_height_proof(&mut script, PEERS[2], aggregate);
    script.wait_for_stall();
    assert_eq!(script.poll_notarize(&Script::create_siblings(&script.get_ledger())[0], 1), Ok(()));
}

#[test]
fn a_node_signs_its_last_block_only_on_request_in_a_stall() {
    for (is_stalled, is_requested) in [(true, true), (true, false), (false, true)] {
        let mut script = Script::new();
        if is_stalled {
            script.wait_for_stall();
        }
        let report = Frame::ChallengeReport(ChallengeReport { id: Some([1; 16]), nonces: vec![(PEERS[0], [1; 4])] });
        (0..15).filter(|_| is_requested).for_each(|_| script.host.deliver_as_owner(PEERS[0], &report));
        script.wait_for_stall();
        let has_signed = script.host.frames.iter().any(|frame| matches!(frame, Frame::HeightProof(_)));
        assert_eq!(has_signed, is_stalled && is_requested, "is_stalled: {is_stalled}, is_requested: {is_requested}");
    }
}

#[test]
fn a_start_on_a_backup_from_before_the_upgrade_does_not_make_the_record_evidence_for_it() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    let backup = create_legacy_disk(&script);
    script.host.disk = backup.clone();
    script.restart_into_stall();
    report_equal_heights(&mut script, &PEERS);
    assert_eq!(script.poll_notarize(&block, 1), Ok(()));
    script.host.disk.replace_data_directory(backup);
    script.restart_into_stall();
    assert_eq!(script.poll_notarize(&block, 2), INELIGIBLE);
    assert_eq!(list_awaited_depots(&script), PEERS);
}

#[test]
fn a_committed_start_ends_the_wait_of_an_upgraded_disk_for_every_member() {
    let mut script = Script::new();
    script.host.disk = create_legacy_disk(&script);
    script.host.restart_node();
    script.commit_boot_entry();
    script.restart_into_stall();
    assert_eq!(script.poll_notarize(&Script::create_siblings(&script.get_ledger())[0], 1), Ok(()));
}

/// Commits two blocks, and returns the disk from before them. The last certificate has the votes of `signers`.
fn commit_blocks_signed_by(script: &mut Script, signers: &[NodeIndex]) -> Disk {
    let old_disk = script.host.disk.clone();
    script.commit_block(&Script::create_siblings(&script.get_ledger())[0]);
    let [block, _] = Script::create_siblings(&script.get_ledger());
    script.serve_block(&block, script.sign_aggregate(signers, &Script::get_commit_message(&block)));
    assert_eq!(script.get_ledger().height(), 3);
    old_disk
}

fn poll_after_restart(script: &mut Script) -> Result<(), Progress> {
    script.restart_into_stall();
    report_equal_heights(script, &PEERS);
    script.poll_notarize(&Script::create_siblings(&script.get_ledger())[0], 1)
}

const OWN_QUORUM: [NodeIndex; 3] = [TARGET, PEERS[0], PEERS[1]];

#[test]
fn an_image_that_receives_a_certificate_with_its_later_vote_is_a_lost_disk() {
    for (signers, expected) in [(OWN_QUORUM, INELIGIBLE), (PEERS, Ok(()))] {
        let mut script = Script::new();
        script.restart_into_stall();
        commit_blocks_signed_by(&mut script, &signers);
        assert_eq!(is_disk_lost(&script), expected.is_err(), "{signers:?}");
        assert_eq!(poll_after_restart(&mut script), expected, "{signers:?}");
        script.commit_boot_entry();
        assert_eq!(poll_after_restart(&mut script), Ok(()), "{signers:?}");
    }
}

#[test]
fn an_image_or_a_backup_from_before_the_upgrade_is_a_lost_disk_once_an_archive_has_its_later_vote() {
    for (signers, expected) in [(OWN_QUORUM, INELIGIBLE), (PEERS, Ok(()))] {
        for has_record in [true, false] {
            let mut script = Script::new();
            let image = commit_blocks_signed_by(&mut script, &signers);
            let backup = Disk { voting_state: encode_legacy_voting_state(1), ..Disk::default() };
            let blocks = script.host.disk.blocks.clone();
            script.host.disk = Disk { blocks, ..if has_record { image } else { backup } };
            assert_eq!(poll_after_restart(&mut script), expected, "{signers:?}, has_record: {has_record}");
        }
    }
}

#[test]
fn an_archive_that_ends_with_a_change_of_a_weight_exposes_an_image() {
    let is_exposed = |signers: [NodeIndex; 3], depot| {
        let mut script = Script::new();
        let (image, parent) = (commit_blocks_signed_by(&mut script, &signers), script.get_ledger());
        let block = create_weight_change(&script, depot);
        script.commit_block(&block);
        let blocks = script.host.disk.blocks.clone();
        let certificate = blocks.last().unwrap().certificate;
        let proof = CommitProof { parent: *parent.header(), header: *block.ledger.header(), certificate };
        let committee_changes = vec![CommitteeChange::new(proof, parent.committee(), block.ledger.committee())];
        script.host.disk = Disk { blocks, committee_changes, ..image };
        script.restart_into_stall();
        is_disk_lost(&script)
    };
    for depot in [PEERS[1], TARGET] {
        assert!(!is_exposed(PEERS, depot), "{depot}");
        assert!(is_exposed(OWN_QUORUM, depot), "{depot}");
    }
}

#[test]
fn the_votes_of_an_earlier_release_do_not_make_its_disk_lost() {
    let mut script = Script::new();
    commit_blocks_signed_by(&mut script, &OWN_QUORUM);
    script.host.disk = Disk { voting_state: encode_legacy_voting_state(2), ..create_legacy_disk(&script) };
    script.restart_into_stall();
    assert_eq!(poll_after_restart(&mut script), Ok(()));
}

#[test]
fn a_certificate_with_a_later_vote_refutes_resume_height() {
    for (resume_height, expected) in [(2, INELIGIBLE), (3, Ok(()))] {
        let mut script = Script::new();
        script.host.disk = Disk { blocks: script.host.disk.blocks.clone(), ..Disk::default() };
        script.host.options.resume_height = Some(resume_height);
        script.restart_into_stall();
        commit_blocks_signed_by(&mut script, &OWN_QUORUM);
        assert_eq!(is_disk_lost(&script), expected.is_err(), "resume_height: {resume_height}");
        assert_eq!(poll_after_restart(&mut script), expected, "resume_height: {resume_height}");
    }
}

#[test]
fn a_record_is_accepted_only_if_a_crash_explains_its_age() {
    let mut script = Script::new();
    let [block, _] = Script::create_siblings(&script.get_ledger());
    let mut records = vec![None, script.host.disk.vote_record.clone()];
    for round in 1..=2 {
        assert_eq!(script.poll_notarize(&block, round), Ok(()));
        records.push(script.host.disk.vote_record.clone());
    }
    let disk = script.host.disk.clone();
    for (vote_record, is_lost) in records.into_iter().zip([true, true, false, false]) {
        script.host.disk = Disk { vote_record, ..disk.clone() };
        script.restart_into_stall();
        assert_eq!(is_disk_lost(&script), is_lost);
        // The node may repeat its latest vote, so the record must have it.
        let mut expected = disk.vote_record.clone().unwrap();
        // The last byte says whether the record is incomplete.
        *expected.last_mut().unwrap() = is_lost.into();
        assert_eq!(script.host.disk.vote_record, Some(expected));
    }
}

#[test]
fn resume_height_keeps_the_recorded_votes_in_force() {
    let mut script = Script::new();
    let [parent, other_parent] = Script::create_siblings(&script.get_ledger());
    let old_copy = Disk { blocks: script.host.disk.blocks.clone(), ..Disk::default() };
    script.commit_block(&parent);
    let [locked, other] = Script::create_siblings(&script.get_ledger());
    assert_eq!(script.poll_finalize(&locked, 1, None), Ok(()));
    script.host.disk.replace_data_directory(old_copy);
    script.host.options.resume_height = Some(1);
    script.restart_into_stall();
    report_equal_heights(&mut script, &PEERS);
    assert_eq!(script.poll_notarize(&other_parent, 5), INELIGIBLE);
    script.commit_block(&parent);
    report_equal_heights(&mut script, &PEERS);
    assert!(!is_disk_lost(&script));
    assert_eq!(script.poll_notarize(&other, 2), INELIGIBLE);
    assert_eq!(script.poll_notarize(&locked, 2), Ok(()));
}

#[test]
fn a_disk_recognizes_a_boot_entry_that_commits_while_the_node_is_off() {
    let mut script = Script::new();
    let blocks = script.host.disk.blocks.clone();
    script.host.disk.replace_data_directory(Disk { blocks, ..Disk::default() });
    script.host.restart_node();
    let boot_block = Script::execute_batch(&script.get_ledger(), TARGET, script.wait_for_unscheduled_batch());
    script.host.restart_node();
    assert!(is_disk_lost(&script));
    script.commit_block(&boot_block);
    script.restart_into_stall();
    assert_eq!(script.poll_notarize(&Script::create_siblings(&script.get_ledger())[0], 1), Ok(()));
}

#[test]
fn a_new_disk_sends_no_boot_entry_before_it_has_stored_the_boot_id() {
    let mut script = Script::new();
    script.host.disk = Disk { blocks: script.host.disk.blocks.clone(), ..Disk::default() };
    script.host.frames.clear();
    script.host.restart_with_disk(true);
    script.wait_for_stall();
    assert!(script.host.disk.voting_state.is_none());
    assert!(script.host.frames.iter().all(|frame| !matches!(frame, Frame::UnscheduledBatch(..))));
    script.host.is_disk_paused = false;
    assert_eq!(script.wait_for_unscheduled_batch().len(), 1);
}
