"""Checks of what nodes told the submitting clients against the final ledger."""

import json
from collections import Counter, defaultdict
from math import inf

from .formats import ENTRIES_PATH, MOVEMENTS_PATH, Content, Exchange, get_content, is_issue, is_paper_issue
from .history import History, Observations, Submission, is_valid_post

FINAL_STATUSES = ("committed", "unknown")
BLOCKED_DISK_TIMEOUT_S = 10


def check_committed_entries(history: History) -> Observations:
    """Each `committed` reply names the entry's own position, sequence number and outcome in the final ledger."""
    expected_results, sequences = {}, Counter[int]()
    for height, block in history.blocks.items():
        for index, entry in enumerate(block["entries"]):
            depot = entry["depot"]
            expected_results[height, index] = (depot, get_content(entry), entry["outcome"], sequences[depot])
            sequences[depot] += 1
    for submission in history.submissions.values():
        for exchange in submission.get_replies("committed"):
            reply = exchange.reply
            expected = expected_results.get((reply["height"], reply["index"]))
            result = (submission.depot, submission.content, reply["outcome"], reply["sequence"])
            yield result == expected, f"{submission}: told {result}, but the ledger has {expected}"


def check_single_application(history: History) -> Observations:
    """No retry applies twice, no two ids share an entry, and no refused or unsent entry commits."""
    possible_ids: dict[tuple[int, Content], set[str]] = defaultdict(set)
    for post in history.posts:
        if post.body is not None and is_valid_post(post) and (post.is_unanswered() or post.is_success()):
            possible_ids[post.node, get_content(post.body)].add(post.body["id"])
    for (depot, scan_id), decisions in history.decisions.items():
        # A withdrawal that finds the offline counter closed has no tag, and a block names its scan by number.
        scan = history.submissions.get((depot, scan_id))
        for commit in scan.get_replies("committed")[-1:] if scan else []:
            content = get_content({"kind": "reverse", "target_sequence": commit.reply["sequence"]})
            sent = (each.body for each in decisions if each.is_success() or each.is_unanswered())
            possible_ids[depot, content].update(body["id"] for body in sent if body and "target_id" in body)
    entries = (entry for block in history.blocks.values() for entry in block["entries"])
    rejected_counts = Counter((each["depot"], get_content(each)) for each in entries if each["outcome"] == "rejected")
    for key, heights in history.entry_heights.items():
        if key[0] in history.hostile_starts_s:
            continue
        if is_paper_issue(fields := json.loads(key[1])):
            del fields["occurred_on"]
            mark_count = len(history.paper_marks.get((key[0], fields.get("household")), []))
            scan_count = rejected_counts[key[0], get_content(fields)] if mark_count else 0
            yield len(heights) <= scan_count, f"{key} is at heights {heights} for {scan_count} rejected marked scans"
        else:
            yield len(heights) <= len(possible_ids[key]), f"{key} is at heights {heights} for ids {possible_ids[key]}"
    owners: dict[tuple[int, int], str] = {}
    for submission in history.submissions.values():
        positions = {(each.reply["height"], each.reply["index"]) for each in submission.get_replies("committed")}
        is_owner = all(owners.setdefault(position, submission.id) == submission.id for position in positions)
        yield len(positions) <= 1 and is_owner, f"{submission}: positions {positions} are several or another id's"


def is_regression(earlier: Exchange, later: Exchange) -> bool:
    """Return whether the node knew less of a submission in the `later` reply than in the `earlier`, successful one."""
    if later.sent_s < earlier.received_s:
        return False
    is_final = earlier.reply["status"] in FINAL_STATUSES
    return later.status == 404 or (later.is_success() and is_final and later.reply["status"] != earlier.reply["status"])


def check_submission_durability(history: History) -> Observations:
    """A node forgets an accepted id, or changes a final status, only when it has lost its disk."""
    for submission in history.submissions.values():
        latest = None
        for exchange in submission.exchanges:
            if latest is not None and exchange.status is not None:
                is_excused = history.is_disk_lost_between(submission.depot, latest.sent_s, exchange.received_s)
                yield is_excused or not is_regression(latest, exchange), f"{submission}: then {exchange.reply}"
            if exchange.is_success() and (latest is None or exchange.sent_s > latest.received_s):
                latest = exchange


def check_unknown_replies(history: History) -> Observations:
    """`unknown` answers only an entry that may have committed where the node cannot see it.

    Either the node lost its disk and the ledger has an equal entry above `first_tried_height`, or it has a gap that
    holds entries of its depot and ends above the height that the client knew at its first try. An issue to a
    household that was pending on an old copy of a disk is not sent again, since an offline counter may have ended it.
    Neither is one from before a lost disk that may have had a decision about a scan.
    """
    depot_heights = defaultdict(list)
    for height, block in history.blocks.items():
        for depot in {entry["depot"] for entry in block["entries"]}:
            depot_heights[depot].append(height)
    for submission in history.submissions.values():
        for exchange in submission.get_replies("unknown")[:1]:
            depot, bodies = submission.depot, [each.body for each in submission.exchanges if each.body]
            tried_height = min(body.get("first_tried_height", inf) for body in bodies)
            heights = history.entry_heights.get((depot, submission.content), [0])
            is_orphan = history.is_disk_lost_between(depot, 0, exchange.received_s) and tried_height < heights[-1]
            own_gaps = [gap for gap in history.gaps[depot] if any(height in gap for height in depot_heights[depot])]
            may_be_skipped = any(tried_height < gap[-1] for gap in own_gaps)
            is_scan = is_issue(bodies[0]) and "household" in bodies[0]
            is_old_scan = is_scan and any(
                depot in fault.nodes
                and submission.exchanges[0].sent_s < fault.disk_time_s < fault.end_s < exchange.received_s
                for fault in history.faults
            )
            decision_times_s = (it[0].sent_s for (node, _), it in history.decisions.items() if node == depot)
            start_s = max(min(decision_times_s, default=inf), submission.exchanges[0].sent_s)
            may_lack_decision = is_scan and history.is_disk_lost_between(depot, start_s, exchange.received_s)
            yield (
                is_orphan or may_be_skipped or is_old_scan or may_lack_decision,
                f"{submission}: unknown, equal entries at {heights}, gaps {own_gaps}",
            )


def check_completion(history: History) -> Observations:
    """After the faults end, every entry has a final status and every node has every committed entry."""
    highest_height = history.get_last_confirmed_height()
    for submission in history.submissions.values():
        last_reply = submission.exchanges[-1].reply
        if submission.depot not in history.hostile_starts_s:
            yield last_reply.get("status") in FINAL_STATUSES, f"{submission} ended with {last_reply}"
    final_heights = {each.node: each.reply["height"] for each in history.get_successes("/v1/balances")}
    for node in range(history.node_count):
        height = final_heights.get(node, 0)
        yield height >= highest_height, f"node {node} ended at height {height}, expected >= {highest_height}"


def is_from_rule_version_2(history: History, post: Exchange) -> bool:
    """Return whether `post` returns or reverses a waybill that may have committed before rule version 3."""
    assert post.body is not None
    statuses = (each.reply for each in history.get_successes("/v1/status"))
    height = min(status["height"] for status in statuses if status.get("rule_version", 1) >= 3)
    blocks = (block for block in history.blocks.values() if block["height"] <= height)
    entry_count = sum(entry["depot"] == post.node for block in blocks for entry in block["entries"])
    return any(post.body.get(name, inf) < entry_count for name in ("waybill", "target_sequence"))


def is_late_issue_after_move(history: History, post: Exchange) -> bool:
    """Return whether `post` is a late issue to a card that an earlier request has named in a split or merge."""
    assert post.body is not None
    bodies = (each.body for each in history.posts if each.body is not None and each.sent_s < post.received_s)
    moves = (body for body in bodies if body["kind"] in ("split_household", "merge_household"))
    cards = {int(move[name]) for move in moves for name in ("household", "new_card")}
    return post.body["kind"] == "late_issue" and post.body["household"] in cards


def list_open_kinds(history: History, post: Exchange) -> set[str]:
    """Return the kinds of the entries that may move the item of `post`, and were open at or after its first try."""
    assert post.body is not None
    body, first_tried_height = post.body, post.body.get("first_tried_height")

    def precedes_first_try(reply: Exchange) -> bool:
        if first_tried_height is None or "after_sequence" in body:
            return reply.received_s < history.submissions[post.node, body["id"]].exchanges[0].sent_s
        return bool((reply.reply["height"] or reply.get_node_height()) <= first_tried_height)

    def is_open(other: Submission) -> bool:
        fields = json.loads(other.content)
        items = {line.get("item") for line in (fields, *fields.get("lines", []))}
        tries = (each for each in other.exchanges if each.body is not None and each.sent_s < post.received_s)
        is_rejected = any(each.reply["outcome"] == "rejected" for each in other.get_replies("committed"))
        may_have_paper_issue = is_rejected and bool(history.paper_marks.get((other.depot, fields.get("household"))))
        return (
            (other.depot, other.id != body["id"]) == (post.node, True)
            and (body["item"] in items or fields["kind"] == "reverse")
            and any(each.is_success() or each.is_unanswered() for each in tries)
            and (may_have_paper_issue or not any(map(precedes_first_try, other.get_replies(*FINAL_STATUSES))))
        )

    return {json.loads(other.content)["kind"] for other in filter(is_open, history.submissions.values())}


def is_count_order_open(history: History, post: Exchange, code: str) -> bool:
    """Return whether `post` is a count whose order against other entries needs the question with `code`."""
    assert post.body is not None
    if post.body["kind"] != "count" or code not in ("counted_entries", "newer_count"):
        return False
    kinds = list_open_kinds(history, post)
    # A first try follows every entry but an issue whose goods wait for its commit.
    if "first_tried_height" not in post.body and not kinds & {"issue", "basket"}:
        return False
    return "count" in kinds if code == "newer_count" else bool(kinds)


def check_questions(history: History) -> Observations:
    """Under rule version 4 a count without its statement is asked for it. Any other question needs a cause."""
    for submission in history.submissions.values():
        posts = [each for each in submission.exchanges if each.body is not None]
        for post in posts:
            assert post.body is not None
            lacks_statement = post.body["kind"] == "count" and "has_unbooked_documents" not in post.body
            if question := post.get_question():
                is_due = lacks_statement and question["code"] == "unbooked_documents"
                # Release 0.1.0 stored no movements, so a node cannot exclude a count among its entries.
                is_due |= history.genesis["version"] == 1 and question["code"] == "counted_goods"
                # Rule versions 1 and 2 logged no count that matched, so a receiver may have counted an older load.
                is_due |= question["code"] == "counted_by_receiver" and is_from_rule_version_2(history, post)
                is_due |= question["code"] == "household_change" and is_late_issue_after_move(history, post)
                is_due |= is_count_order_open(history, post, question["code"])
                yield is_due, f"{post.describe_request()}: asked {question}"
            elif post is posts[0] and lacks_statement and post.is_success():
                statuses = (each for each in history.statuses[post.node] if each.received_s < post.sent_s)
                is_due = any(each.reply.get("rule_version", 1) >= 4 for each in statuses)
                yield not is_due, f"{post.describe_request()}: accepted without a question"


def get_allowed_read_statuses(history: History, read: Exchange) -> set[int]:
    may_lack_movements = history.gaps[read.node] or (history.is_upgraded and "after" not in read.query)
    if read.path.startswith("/v1/blocks/") or (read.path == MOVEMENTS_PATH and may_lack_movements):
        return {200, 410, 503}
    return {200, 404, 503} if read.path.startswith(ENTRIES_PATH) else {200, 503}


def get_allowed_post_statuses(history: History, post: Exchange) -> set[int]:
    assert post.body is not None
    if not post.is_authorized():
        return {403 if post.role else 401}
    if not is_valid_post(post):
        return {400, 422, 503}
    submission = history.submissions[post.node, post.body["id"]]
    is_disk_lost = history.is_disk_lost_between(post.node, submission.exchanges[0].sent_s, post.received_s)
    may_need_height = "first_tried_height" not in post.body and (
        history.is_disk_lost_between(post.node, 0, post.received_s) or history.gaps[post.node]
    )
    is_disk_blocked = any(
        fault.kind == "slow_disk"
        and post.node in fault.nodes
        and post.sent_s < fault.end_s
        and fault.start_s + BLOCKED_DISK_TIMEOUT_S <= post.received_s
        for fault in history.faults
    )
    statuses = {200, 202, 429, 503} | ({428} if may_need_height else set()) | ({504} if is_disk_blocked else set())
    # `check_questions` judges whether the question is due.
    statuses |= {422} if post.get_question() else set()
    if is_disk_lost or (post.awaits_resend() and history.is_disk_lost_between(post.node, 0, post.received_s)):
        return statuses | {409}
    return statuses if submission.content == get_content(post.body) else {409, 503}


def check_refusals(history: History) -> Observations:
    """Invalid requests get 401, 403, 409 or 422; 429 and 503 have `Retry-After`; each error is a problem document."""
    for exchange in history.live_exchanges:
        if exchange.status is None:
            continue
        is_read = exchange.body is None
        allowed = (get_allowed_read_statuses if is_read else get_allowed_post_statuses)(history, exchange)
        is_problem = exchange.headers.get("content-type") == "application/problem+json" and "detail" in exchange.reply
        has_retry_after = exchange.status not in (429, 503) or "retry-after" in exchange.headers
        is_correct = exchange.status in allowed and (exchange.is_success() or is_problem) and has_retry_after
        yield is_correct, f"{exchange.describe_request()}: {exchange.status} {exchange.headers}, expected {allowed}"
