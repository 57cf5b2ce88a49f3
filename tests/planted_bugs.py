#!/usr/bin/env python3
"""Plants each safety bug in a temporary copy of the repository, and checks that a named test then fails.

Arguments select bugs by name. The exit code is 1 if a bug goes unnoticed or no longer applies to the source.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
# Only the signature library is optimized, so that each bug takes seconds to build.
TEST_COMMAND = [
    *("cargo", "test", "--package", "slotledger-protocol", "--test", "protocol"),
    *("--target-dir", str(REPOSITORY / "target/planted-bugs")),
    *("--config", "profile.dev.opt-level=0", "--config", "profile.dev.debug=false"),
    *("--config", "profile.dev.package.blst.opt-level=2", "--"),
]


@dataclass(frozen=True)
class Bug:
    """Replaces the only match of `pattern` in `path`, which is relative to `crates/`. `test_name` must then fail."""

    name: str
    path: str
    pattern: str
    replacement: str
    test_name: str


def skip_check(name: str, path: str, pattern: str, test_name: str) -> Bug:
    """Returns the bug in which the boolean expression that matches `pattern` is always true."""
    return Bug(name, f"protocol/src/{path}", pattern, r"(true || \g<0>)", test_name)


BUGS = [
    Bug(
        "quorum_2f_plus_1",
        "ledger/src/committee.rs",
        r"\(self\.members\.len\(\) \+ self\.max_faulty\(\)\) / 2 \+ 1",
        "2 * self.max_faulty() + 1",
        "a_finalize_vote_needs_a_valid_notarization",
    ),
    skip_check(
        "vote_before_sync",
        "node/voting.rs",
        r"\*write_id <= self\.synced_id",
        "no_vote_or_token_carries_a_signature_before_its_sync",
    ),
    Bug(
        "finalize_after_conflicting_vote",
        "voting/src/lib.rs",
        r"if vote\.round < last_round",
        "if false",
        "no_finalize_vote_follows_a_later_conflicting_vote",
    ),
    Bug("lock_ignored", "voting/src/lib.rs", r"lock\.value != vote\.value", "false", "a_lock_survives_a_restart"),
    Bug(
        "lock_not_stored",
        "voting/src/lib.rs",
        r"lock: Option<Vote<Value>>,",
        r'#[serde(skip, default = "Option::default")] \g<0>',
        "a_lock_survives_a_restart",
    ),
    skip_check(
        "vote_after_wipe",
        "node/voting.rs",
        r"self\.may_vote\(\)",
        "a_wiped_node_does_not_vote_until_its_new_boot_entry_commits",
    ),
    Bug(
        "vote_after_wipe_and_stall",
        "core-api/src/recovery.rs",
        r"committed\.get_next_sequence\(self\.depot\) > 0",
        "false",
        "a_wiped_node_does_not_vote_until_its_new_boot_entry_commits",
    ),
    Bug(
        "vote_after_false_genesis",
        "core-api/src/recovery.rs",
        r"self\.has_exception = false;",
        "",
        "a_false_genesis_does_not_let_a_rolled_back_node_vote_at_its_last_height",
    ),
    skip_check(
        "own_batch_unchecked",
        "node/voting.rs",
        r"self\.is_queue_prefix\([^()]*\)",
        "a_depot_votes_only_for_a_prefix_of_its_own_queue",
    ),
    skip_check(
        "depot_votes_unchecked",
        "proposal.rs",
        r"self\.get_required_voters\(\)\.is_subset\(signers\)",
        "a_notarization_needs_the_vote_of_each_unsigned_depot",
    ),
    skip_check(
        "batch_signatures_unchecked",
        "proposal.rs",
        r"scheme\.verify_sum\([^()]*\)",
        "a_signed_batch_needs_its_depots_signature",
    ),
    skip_check(
        "acknowledgement_unchecked",
        "proposal.rs",
        r"Verifier::new\(ledger, scheme\)\s*\.verify_aggregate\(&whole\..*aggregate\)",
        "a_repeated_round_omits_the_batches_of_depots_that_did_not_vote",
    ),
    skip_check(
        "notarization_unchecked",
        "proposal.rs",
        r"Verifier::new\(ledger, scheme\)\s*\.verify_aggregate\(&candidate\..*aggregate\)",
        "a_finalize_vote_needs_a_valid_notarization",
    ),
    skip_check(
        "certificate_token_unchecked",
        "node/aggregation.rs",
        r"Verifier::new\([^()]*\)\s*\.verify_aggregate\(.*&aggregate\)",
        "a_commit_by_token_needs_a_quorum_of_valid_finalize_votes",
    ),
    skip_check(
        "running_token_unchecked",
        "tally.rs",
        r"verifier\.verify_aggregate\(&self\.message, &token\)",
        "a_relay_does_not_build_on_an_invalid_token",
    ),
    skip_check(
        "votes_unchecked",
        "tally.rs",
        r"verifier\.verify_aggregate\(&self\.message, &sum\)",
        "a_relay_sums_only_valid_votes",
    ),
    skip_check(
        "open_window_vote_unchecked",
        "node/aggregation.rs",
        r"verifier\.verify\(sender, .*&vote\.signature\)",
        "an_invalid_vote_in_an_open_window_blames_nobody",
    ),
    skip_check(
        "served_certificate_unchecked",
        "node/catch_up.rs",
        r"self\s*\.get_verifier\(\)\s*\.verify_aggregate\([^()]*\)",
        "a_served_block_needs_a_valid_certificate",
    ),
    Bug(
        "checkpoint_proof_unchecked",
        "protocol/src/node/download.rs",
        r"chain\.verify_proof\(&self\.scheme, proof\)",
        r"\g<0>.or(Ok(()))",
        "checkpoint_needs_a_quorum_on_its_exact_header_at_a_checkpoint_height",
    ),
    Bug(
        "skipped_entries_sent_again",
        "core-api/src/pending_queue.rs",
        r"skipped_count == 0",
        "true",
        "only_pending_entries_that_cannot_be_in_the_skipped_blocks_are_sent",
    ),
    skip_check(
        "served_lock_unchecked",
        "node/catch_up.rs",
        r"Candidate::evaluate\(.*\)\.is_ok\(\)",
        "a_served_lock_needs_a_valid_notarization",
    ),
    skip_check(
        "directive_unchecked",
        "node/receive.rs",
        r"self\.get_verifier\(\)\.verify\(directive\.leader[^()]*\)",
        "a_directive_needs_its_leaders_signature_for_its_start_time",
    ),
    skip_check(
        "term_unchecked",
        "node/election.rs",
        r"node\s*\.get_verifier\(\)\s*\.verify_aggregate\(.*&term\.aggregate\)",
        "a_term_needs_a_majority_of_valid_endorsements",
    ),
    skip_check(
        "appeal_unchecked",
        "tally.rs",
        r"self\.verify\(depot, .*&signed\.signature\)",
        "only_a_validly_signed_appeal_is_relayed",
    ),
    skip_check(
        "complaint_unchecked",
        "node/complaint.rs",
        r"self\.get_verifier\(\)\.verify\([^()]*\)",
        "only_a_validly_signed_complaint_is_relayed",
    ),
    skip_check(
        "beacon_unchecked",
        "node/receive.rs",
        r"Verifier::new\([^()]*\)\.verify\(.*&beacon\.signature\)",
        "only_validly_signed_beacons_set_the_clock",
    ),
]


def copy_repository(destination: Path) -> None:
    """Copies what cargo needs. The copies get new modification times, so that no earlier build is reused."""
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(REPOSITORY / name, destination)
    for name in ("crates", "src"):
        shutil.copytree(REPOSITORY / name, destination / name, copy_function=shutil.copy)


def run_tests(directory: Path, test_filter: str) -> subprocess.CompletedProcess[str]:
    """Runs the protocol tests in `directory` whose names contain `test_filter`."""
    return subprocess.run([*TEST_COMMAND, test_filter], cwd=directory, capture_output=True, text=True, check=False)


def check_bug(directory: Path, bug: Bug) -> str | None:
    """Plants `bug` in `directory` and removes it again. Returns the problem, or None if its test failed."""
    path = directory / "crates" / bug.path
    original = path.read_text()
    mutated, match_count = re.subn(bug.pattern, bug.replacement, original)
    if match_count != 1:
        return f"its pattern matches {match_count} times in {bug.path}, not once"
    path.write_text(mutated)
    result = run_tests(directory, bug.test_name)
    path.write_text(original)
    if f"::{bug.test_name} ... FAILED" in result.stdout:
        return None
    return f"{bug.test_name} did not fail\n{result.stdout or result.stderr}"


def main() -> int:
    """Checks the selected bugs and returns the exit code."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant (default: all)")
    names = set(parser.parse_args().names)
    if unknown_names := names - {bug.name for bug in BUGS}:
        parser.error(f"unknown bugs {sorted(unknown_names)}; choose from {[bug.name for bug in BUGS]}")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        copy_repository(directory)
        baseline = run_tests(directory, "safety::")
        if baseline.returncode != 0:
            sys.exit(f"the safety tests fail without a planted bug:\n{baseline.stdout}{baseline.stderr}")
        problem_count = 0
        for bug in (bug for bug in BUGS if not names or bug.name in names):
            problem = check_bug(directory, bug)
            problem_count += problem is not None
            print(f"{bug.name}: {problem or f'caught by {bug.test_name}'}", flush=True)
    return int(problem_count > 0)


if __name__ == "__main__":
    sys.exit(main())
