"""Shows that the checks can fail: each mutation falsifies a copy of a real record, and its check must notice."""

import gc
import os
import pickle
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from math import inf

from . import feed_checks, ledger_checks, offline_checks, power_checks, submission_checks, timing_checks, verdict_checks
from .checker import CHECKS, Check, Violations
from .formats import (
    COMMITTEE_CHANGES_PATH,
    DATE_PATH,
    ENTRIES_PATH,
    MOVEMENTS_PATH,
    OFFLINE_CLIENT,
    OFFLINE_COUNTER_PATH,
    OVERVIEW_PATH,
    PROPOSALS_PATH,
    SCREEN_CLIENT,
    Exchange,
    Fault,
    Json,
)
from .history import History, Submission
from .workload import HOME_CARDS, HOUSEHOLD_ITEM, HOUSEHOLD_ITEM_LIMIT, PERIOD_CARDS

Mutation = Callable[[History], None]
MUTATIONS: list[tuple[Check, Mutation]] = []
# Each worker holds a copy of the record.
MAX_WORKER_COUNT = 8


def register_mutation(check: Check) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((check, mutation))


def find_committed_submission(history: History) -> Submission:
    """Return the first submission that was pending and then committed, without a decision or a lost disk."""
    return next(
        submission
        for submission in history.submissions.values()
        if submission.get_replies("pending")
        and "quantity" in submission.content
        and (submission.depot, submission.id) not in history.decisions
        and len(submission.get_replies("committed")) > 1
        and not history.is_disk_lost_between(submission.depot, 0, history.exchanges[-1].received_s)
    )


def find_ledger_entry(history: History) -> tuple[Json, Json]:
    """Return a block of the final ledger and a client's entry in it."""
    reply = find_committed_submission(history).get_replies("committed")[0].reply
    block = history.blocks[reply["height"]]
    return block, block["entries"][reply["index"]]


def keep_last_block(history: History) -> Json:
    """Drop every other exchange, since verifying a certificate takes seconds."""
    history.exchanges[:] = history.get_successes("/v1/blocks/")[-1:]
    return history.exchanges[0].reply


def find_last_read(history: History) -> Exchange:
    return [each for each in history.get_successes("/v1/balances") if each.client.startswith("monitor")][-1]


@register_mutation(ledger_checks.check_certificates)
def drop_signers_below_quorum(history: History) -> None:
    del keep_last_block(history)["certificate"]["aggregate"]["signers"][history.genesis["quorum"] - 1 :]


@register_mutation(ledger_checks.check_certificates)
def alter_signed_state_root(history: History) -> None:
    keep_last_block(history)["header"]["state_root"] = bytes(32).hex()


@register_mutation(ledger_checks.check_hash_chain)
def remove_entry_from_block(history: History) -> None:
    block, entry = find_ledger_entry(history)
    block["entries"].remove(entry)


@register_mutation(ledger_checks.check_hash_chain)
def remove_block(history: History) -> None:
    history.exchanges[:] = [each for each in history.exchanges if each.path != "/v1/blocks/2"]


@register_mutation(ledger_checks.check_hash_chain)
def list_uncertified_committee(history: History) -> None:
    keys = [node["public_key"] for node in history.genesis["nodes"]]
    change = {"height": 1, "committee": {"public_keys": keys[::-1], "weights": [1] * len(keys)}}
    history.get_successes(COMMITTEE_CHANGES_PATH)[-1].reply["changes"].append(change)


@register_mutation(ledger_checks.check_agreement)
def fork_one_node(history: History) -> None:
    history.get_successes("/v1/status")[-1].reply["state_root"] = bytes(32).hex()


@register_mutation(ledger_checks.check_history_gaps)
def refuse_block_outside_gap(history: History) -> None:
    history.get_successes("/v1/blocks/")[-1].status = 410


@register_mutation(ledger_checks.check_history_gaps)
def serve_block_inside_gap(history: History) -> None:
    for status in history.get_successes("/v1/status"):
        status.reply["history_gaps"] = [{"first_height": 1, "last_height": 2}]


@register_mutation(ledger_checks.check_ledger_rules)
def list_unpublished_proposal(history: History) -> None:
    publication = {"publisher": 0, "body_hash": bytes(32).hex()}
    history.get_successes(PROPOSALS_PATH)[-1].reply["proposals"].append({"publication": publication})


@register_mutation(ledger_checks.check_ledger_rules)
def apply_rejected_issue(history: History) -> None:
    entries = (entry for block in history.blocks.values() for entry in block["entries"])
    next(entry for entry in entries if (entry["kind"], entry["outcome"]) == ("issue", "rejected"))["outcome"] = (
        "applied"
    )


@register_mutation(ledger_checks.check_ledger_rules)
def reject_applied_registration(history: History) -> None:
    entries = (entry for block in history.blocks.values() for entry in block["entries"])
    registration = next(entry for entry in entries if (entry["kind"], entry["outcome"]) == ("register", "applied"))
    registration["outcome"] = "rejected"


@register_mutation(ledger_checks.check_ledger_rules)
def alter_balance(history: History) -> None:
    find_last_read(history).reply["balances"][0]["stock"] += 1


def find_rows(history: History, name: str) -> list[Json]:
    """Return the last reply of `/v1/NAME` that has rows."""
    row_lists: list[list[Json]] = [each.reply[name] for each in history.get_successes(f"/v1/{name}")]
    return next(rows for rows in reversed(row_lists) if rows)


@register_mutation(ledger_checks.check_ledger_rules)
def alter_quantity_in_transit(history: History) -> None:
    find_rows(history, "transfers")[0]["remaining_quantity"] += 1


@register_mutation(ledger_checks.check_ledger_rules)
def alter_lot_hold(history: History) -> None:
    find_rows(history, "lots")[0]["hold_sequence"] = 0


@register_mutation(ledger_checks.check_ledger_rules)
def alter_requested_quantity(history: History) -> None:
    find_rows(history, "requests")[0]["lines"][0]["remaining_quantity"] += 1


@register_mutation(ledger_checks.check_ledger_rules)
def omit_message(history: History) -> None:
    find_rows(history, "messages").pop()


@register_mutation(ledger_checks.check_ledger_rules)
def alter_usable_stock(history: History) -> None:
    history.get_successes(OVERVIEW_PATH)[-1].reply["totals"][0]["usable_stock"] += 1


@register_mutation(ledger_checks.check_ledger_rules)
def double_limit_per_household(history: History) -> None:
    rows = (row for each in reversed(history.get_successes("/v1/households/")) for row in each.reply["allowances"])
    next(row for row in rows if row["item"] == HOUSEHOLD_ITEM)["limit"] *= 2


@register_mutation(ledger_checks.check_ledger_rules)
def keep_collections_of_last_period(history: History) -> None:
    entries = (entry for block in history.blocks.values() for entry in block["entries"])
    issues = [each for each in entries if each.get("household") in PERIOD_CARDS and each["outcome"] == "applied"]
    issues[-1]["outcome"] = "rejected"


@register_mutation(ledger_checks.check_dates)
def advance_date_without_statements(history: History) -> None:
    history.exchanges[:] = [each for each in history.exchanges if each.path != DATE_PATH or each.body is None]


@register_mutation(ledger_checks.check_dates)
def report_date_of_earlier_block(history: History) -> None:
    history.get_successes(DATE_PATH)[-1].reply["date"] = history.genesis["start_date"]


@register_mutation(feed_checks.check_movement_feed)
def repeat_movement(history: History) -> None:
    movements = find_rows(history, "movements")
    movements.append(movements[-1])


@register_mutation(feed_checks.check_movement_feed)
def omit_issue_from_every_feed(history: History) -> None:
    for page in history.get_successes(MOVEMENTS_PATH):
        page.reply["movements"] = [row for row in page.reply["movements"] if row["kind"] != "issue"]


@register_mutation(feed_checks.check_movement_feed)
def return_page_twice(history: History) -> None:
    history.exchanges.append(next(page for page in history.get_successes(MOVEMENTS_PATH) if page.reply["movements"]))


@register_mutation(ledger_checks.check_read_heights)
def lower_read_height(history: History) -> None:
    find_last_read(history).headers["slotledger-height"] = "1"


@register_mutation(ledger_checks.check_read_heights)
def ignore_min_height(history: History) -> None:
    find_last_read(history).query["min_height"] = len(history.blocks) + 1


@register_mutation(ledger_checks.check_stale_reads)
def answer_stale_without_request(history: History) -> None:
    find_last_read(history).reply["stale"] = True


@register_mutation(ledger_checks.check_stale_reads)
def serve_submission_before_catching_up(history: History) -> None:
    exchange = find_committed_submission(history).exchanges[-1]
    exchange.reply["stale"] = True
    history.faults.append(Fault("crash", [exchange.node], exchange.sent_s - 1, exchange.received_s))


@register_mutation(ledger_checks.check_stale_reads)
def answer_before_catching_up(history: History) -> None:
    read = find_last_read(history)
    history.faults.append(Fault("rollback", [read.node], read.sent_s - 0.2, read.sent_s - 0.1))
    read.headers["slotledger-height"] = "1"


@register_mutation(submission_checks.check_committed_entries)
def lose_committed_entry(history: History) -> None:
    find_ledger_entry(history)[0]["entries"].clear()


@register_mutation(submission_checks.check_single_application)
def apply_entry_again(history: History) -> None:
    # Two copies, since the workload may have sent the same content under a second id that never committed.
    block, entry = find_ledger_entry(history)
    block["entries"] += [entry, entry]


@register_mutation(submission_checks.check_single_application)
def commit_refused_entry(history: History) -> None:
    for exchange in find_committed_submission(history).exchanges:
        exchange.status = 429


@register_mutation(submission_checks.check_submission_durability)
def forget_accepted_id(history: History) -> None:
    find_committed_submission(history).exchanges[-1].status = 404


@register_mutation(submission_checks.check_unknown_replies)
def answer_unknown_with_intact_disk(history: History) -> None:
    find_committed_submission(history).exchanges[-1].reply["status"] = "unknown"


@register_mutation(submission_checks.check_completion)
def leave_entry_pending(history: History) -> None:
    find_committed_submission(history).exchanges[-1].reply["status"] = "pending"


@register_mutation(submission_checks.check_refusals)
def accept_other_content(history: History) -> None:
    post = find_committed_submission(history).get_replies("pending")[0]
    history.exchanges.append(replace(post, body=(post.body or {}) | {"quantity": 5000}))


@register_mutation(submission_checks.check_refusals)
def accept_entry_of_auditor(history: History) -> None:
    history.exchanges.append(replace(find_committed_submission(history).get_replies("pending")[0], role="auditor"))


@register_mutation(submission_checks.check_refusals)
def refuse_issue_of_clerk(history: History) -> None:
    next(post for post in history.posts if post.role == "clerk" and post.is_success()).status = 403


def find_verdict_reply(history: History, code: str) -> Exchange:
    """Return the last reply with the verdict `code` at a depot that is never hostile."""
    replies = (each for submission in history.submissions.values() for each in submission.exchanges)
    replies = (each for each in replies if each.is_success() and each.node not in history.hostile_starts_s)
    return [each for each in replies if each.reply["handover"]["code"] == code][-1]


@register_mutation(verdict_checks.check_handover_verdicts)
def hand_over_before_commit(history: History) -> None:
    find_verdict_reply(history, "waiting").reply["handover"] |= {"code": "hand_over", "is_allowed": True}


@register_mutation(verdict_checks.check_handover_verdicts)
def allow_rejected_entry(history: History) -> None:
    find_verdict_reply(history, "rejected").reply["handover"]["is_allowed"] = True


@register_mutation(verdict_checks.check_handover_verdicts)
def hand_over_goods_given_on_paper(history: History) -> None:
    exchange = find_verdict_reply(history, "hand_over")
    path = f"{ENTRIES_PATH}/{exchange.reply['id']}/given"
    history.exchanges.append(replace(exchange, client=SCREEN_CLIENT, path=path, sent_s=0, received_s=0))


@register_mutation(verdict_checks.check_handover_verdicts)
def forbid_handover_without_cause(history: History) -> None:
    find_verdict_reply(history, "hand_over").reply["handover"] |= {"code": "lot_blocked", "is_allowed": False}


def answer_first_post_with_504(history: History) -> Exchange:
    post = history.posts[0]
    post.status, post.reply, post.headers = 504, {"detail": ""}, {"content-type": "application/problem+json"}
    return post


@register_mutation(submission_checks.check_refusals)
def time_out_with_a_working_disk(history: History) -> None:
    answer_first_post_with_504(history)


@register_mutation(submission_checks.check_refusals)
def time_out_early_with_a_slow_disk(history: History) -> None:
    post = answer_first_post_with_504(history)
    history.faults.append(Fault("slow_disk", [post.node], post.received_s - 5, post.received_s + 60))


@register_mutation(submission_checks.check_refusals)
def omit_retry_after(history: History) -> None:
    del next(each for each in history.exchanges if each.status == 503).headers["retry-after"]


def find_first_question(history: History) -> Exchange:
    first_posts = (submission.exchanges[0] for submission in history.submissions.values())
    return next(
        post for post in first_posts if post.get_question() and post.sent_s > history.statuses[post.node][0].received_s
    )


@register_mutation(submission_checks.check_questions)
def accept_count_without_statement(history: History) -> None:
    post = find_first_question(history)
    post.status, post.reply = 202, {"status": "pending"}
    history.statuses[post.node][0].reply["rule_version"] = 4


@register_mutation(submission_checks.check_questions)
def ask_about_an_issue(history: History) -> None:
    post = next(post for post in history.posts if post.is_success() and post.body and post.body["kind"] == "issue")
    post.status, post.reply = 422, find_first_question(history).reply


@register_mutation(submission_checks.check_questions)
def ask_count_about_refused_entry(history: History) -> None:
    post = find_first_question(history)
    assert post.body is not None
    refused_body = {"id": "refused", "kind": "issue", "item": post.body["item"], "quantity": 1, "recipient": "clinic"}
    refusal = replace(post, body=refused_body, sent_s=post.sent_s - 1, status=429, reply={})
    history.exchanges[:] = [each for each in history.exchanges if not each.path.startswith(ENTRIES_PATH)]
    history.exchanges.extend([refusal, post])
    post.reply["question"]["code"] = "counted_entries"


def add_offline_handover(history: History, entry_id: str, quantity: int) -> None:
    entry = {"kind": "issue", "item": "rice", "quantity": quantity, "household": HOME_CARDS[0], "offline_tag": "0-0"}
    post = next(post for post in history.posts if post.status == 202)
    reply = post.reply | {"id": entry_id, "entry": entry}
    history.exchanges.append(replace(post, client=OFFLINE_CLIENT, node=0, reply=reply))


@register_mutation(offline_checks.check_offline_bookings)
def lose_offline_handover(history: History) -> None:
    add_offline_handover(history, "lost", 1)


@register_mutation(offline_checks.check_offline_allowances)
def give_second_ration_offline(history: History) -> None:
    limit = next(item["household_limit"] for item in history.genesis["items"] if item["code"] == "rice")
    for entry_id in ("first", "second"):
        add_offline_handover(history, entry_id, limit)


@register_mutation(offline_checks.check_offline_withdrawals)
def withdraw_other_entry(history: History) -> None:
    exchange, (_, entry) = find_committed_submission(history).get_replies("committed")[-1], find_ledger_entry(history)
    exchange.reply["reversed_by"], entry["offline_tag"] = {"sequence": exchange.reply["sequence"]}, "0-0"
    reply = exchange.reply | {"entry": entry}
    history.exchanges.append(replace(exchange, client=OFFLINE_CLIENT, body={"target_id": "other"}, reply=reply))


@register_mutation(offline_checks.check_offline_durability)
def forget_offline_handover(history: History) -> None:
    add_offline_handover(history, "forgotten", 1)
    history.faults.clear()
    history.exchanges[:-1] = []
    history.exchanges.append(replace(history.exchanges[0], path="/v1/entries/forgotten", body=None, status=404))


@register_mutation(offline_checks.check_offline_durability)
def await_resend_with_intact_disk(history: History) -> None:
    history.faults.clear()
    history.exchanges[:] = history.get_successes(OFFLINE_COUNTER_PATH)[-1:]
    history.exchanges[0].reply["awaits_resend"] = True


@register_mutation(offline_checks.check_home_collections)
def book_second_ration_at_home(history: History) -> None:
    history.get_successes("/v1/status")[-1].reply["offline_counter"]["collection"] = "home_depot"
    goods = {"item": HOUSEHOLD_ITEM, "quantity": HOUSEHOLD_ITEM_LIMIT + 1}
    entry = {"kind": "issue", "depot": 0, "household": HOME_CARDS[0], "offline_tag": "0-0"} | goods
    history.blocks[max(history.blocks)]["entries"].append(entry | {"encoded": ""})


@register_mutation(power_checks.check_vote_records)
def lose_last_vote(history: History) -> None:
    block = history.blocks[max(history.blocks)]
    start = {"kind": "node_start", "node": block["certificate"]["aggregate"]["signers"][0], "time_s": inf}
    history.events[:] = [start | {"voted_height": 0}, start | {"voted_height": block["height"] - 1}]


@register_mutation(timing_checks.check_deadline)
def delay_commits(history: History) -> None:
    history.faults.clear()
    for exchange in find_committed_submission(history).get_replies("committed"):
        exchange.received_s += timing_checks.DEADLINE_S


@register_mutation(timing_checks.check_admission)
def refuse_idle_depot(history: History) -> None:
    history.faults.clear()
    next(post for post in history.posts if post.status == 202).status = 429


@register_mutation(timing_checks.check_admission)
def stay_unavailable_without_fault(history: History) -> None:
    history.faults.clear()
    history.exchanges[:] = [replace(next(post for post in history.posts if post.status == 202), status=503)]


@register_mutation(timing_checks.check_outage_recovery)
def never_resume_after_blackout(history: History) -> None:
    end_s = history.exchanges[-1].received_s
    history.faults.append(Fault("crash", list(range(history.node_count)), end_s, end_s))


@register_mutation(timing_checks.check_catch_up)
def never_catch_up(history: History) -> None:
    end_s = history.exchanges[-1].received_s
    history.faults[:] = [Fault("pause", [0], end_s, end_s)]


@register_mutation(timing_checks.check_stall_reports)
def hide_stall(history: History) -> None:
    history.get_successes("/v1/status")[-1].reply |= {"state": "ready", "commit_age_us": 60_000_000}


@register_mutation(timing_checks.check_lost_disk_reports)
def report_lost_disks_with_a_quorum(history: History) -> None:
    history.get_successes("/v1/status")[-1].reply["state"] = "disks_lost"


def list_mutated_violations(serialized_fields: bytes, mutation_index: int) -> set[str]:
    check, mutate = MUTATIONS[mutation_index]
    mutated = History(*pickle.loads(serialized_fields))
    mutate(mutated)
    # A new History discards the indexes that the mutation computed.
    return {message for is_correct, message in check(replace(mutated)) if not is_correct}


def check_mutations(history: History, violations: Violations) -> bool:
    """Return whether each mutation of `history` adds a violation to its `violations`."""
    assert {check for check, _ in MUTATIONS} == set(CHECKS), "each check needs a mutation"
    serialized_fields = pickle.dumps((history.genesis, history.exchanges, history.faults))
    is_passing = True
    # A record has no reference cycles, and the collector slows its loading.
    with ProcessPoolExecutor(min(os.cpu_count() or 1, MAX_WORKER_COUNT), initializer=gc.disable) as executor:
        results = executor.map(partial(list_mutated_violations, serialized_fields), range(len(MUTATIONS)))
        for (check, mutate), messages in zip(MUTATIONS, results, strict=True):
            is_detected = bool(messages - violations.get(check, set()))
            print(f"{'detected' if is_detected else 'MISSED'}: {mutate.__name__} by {check.__name__}")
            is_passing &= is_detected
    return is_passing
