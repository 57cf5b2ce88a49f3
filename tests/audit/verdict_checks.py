"""Checks each verdict on a submission against people's decisions, and against the model at the verdict's height."""

import json
from collections import defaultdict
from collections.abc import Iterator

from .formats import HANDOVERS_PATH, Exchange, Json, is_issue
from .history import History, Observations, Submission
from .model import ModelLedger, get_goods

# By verdict code, whether its cause is certain (True) or only possible (False).
Causes = dict[str, bool]

REFUSAL_CODES = ("waiting", "rejected", "reversed", "reversing", "flagged", "card_blocked", "lot_blocked", "unchecked")


def list_verdicts(history: History) -> Iterator[tuple[Submission, Exchange, Json]]:
    """Releases before 0.5.0 give no verdict."""
    for submission in history.submissions.values():
        for exchange in (each for each in submission.exchanges if each.is_success() and "handover" in each.reply):
            yield submission, exchange, exchange.reply["handover"]
    for exchange in history.get_successes(HANDOVERS_PATH):
        assert exchange.body is not None
        for entry_id, verdict in zip(exchange.body["ids"], exchange.reply["by_id"], strict=True):
            if verdict is not None and (exchange.node, entry_id) in history.submissions:
                yield history.submissions[exchange.node, entry_id], exchange, verdict


def list_decision_causes(history: History, submission: Submission, exchange: Exchange) -> Causes:
    """A decision that the node has confirmed binds it, also after a lost disk."""
    causes: Causes = defaultdict(bool)
    for decision in history.decisions.get((submission.depot, submission.id), []):
        if decision.sent_s < exchange.received_s and (decision.is_success() or decision.is_unanswered()):
            code = "already_given" if decision.path.endswith("/given") else "withdrawn"
            causes[code] |= decision.is_success() and decision.received_s < exchange.sent_s
    marks = history.paper_marks.get((submission.depot, json.loads(submission.content).get("household")), [])
    result = next((each for each in submission.get_replies("committed")), exchange)
    # A mark on a later scan of the card can cover this one while it waits.
    if any(submission.exchanges[0].sent_s < each.received_s and each.sent_s < result.received_s for each in marks):
        causes["already_given"] |= False
    return causes


def list_objection_causes(history: History, objections: list[Submission], exchange: Exchange) -> Causes:
    """`objections` reverse or flag the entry. One binds the node from its acceptance, unless it is lost or rejected."""
    causes: Causes = defaultdict(bool)
    for objection in (each for each in objections if each.exchanges[0].sent_s < exchange.received_s):
        is_applied = any(each.reply["outcome"] == "applied" for each in objection.get_replies("committed"))
        is_accepted = any(
            each.received_s < exchange.sent_s
            and not history.is_disk_lost_between(exchange.node, each.sent_s, exchange.received_s)
            for each in objection.get_replies("pending")
        )
        is_reversal = json.loads(objection.content)["kind"] == "reverse"
        causes["reversing" if is_reversal else "flagged"] |= is_reversal and is_applied and is_accepted
    return causes


def list_ledger_causes(model: ModelLedger, entry: Json, position: tuple[int, int]) -> Causes:
    """Return what the blocks say against the applied `entry`."""
    causes = {} if position in model.reversible_effects else {"reversed": True}
    if is_issue(entry):
        if not all(model.is_usable(position[0], item) for item in get_goods(entry)):
            causes["lot_blocked"] = True
        card = entry.get("household")
        if card is not None and (
            card in model.replaced_cards or model.register.get_size(model.get_household(card)) == 0
        ):
            causes["card_blocked"] = True
    return causes


def index_objections(history: History) -> dict[tuple[int, str, int], list[Submission]]:
    """Return the reversals and flags by depot, and by the name and value of the field that selects their target."""
    objections = defaultdict(list)
    for submission in history.submissions.values():
        if (fields := json.loads(submission.content))["kind"] in ("reverse", "flag"):
            name = "target_sequence" if "target_sequence" in fields else "household"
            objections[submission.depot, name, fields[name]].append(submission)
    return objections


def check_handover_verdicts(history: History) -> Observations:
    """A node allows a handover exactly if the issue has applied and nothing forbids it. A refusal's cause is true."""
    objections, model = index_objections(history), ModelLedger(history)

    def list_expected_codes(submission: Submission, exchange: Exchange, height: int) -> set[str]:
        depot, entry = submission.depot, json.loads(submission.content)
        result = next((each.reply for each in submission.get_replies("committed")), None)
        causes, code = (
            list_decision_causes(history, submission, exchange),
            "hand_over" if is_issue(entry) else "recorded",
        )
        if submission.get_replies("unknown"):
            # `check_unknown_replies` judges that status.
            causes["unknown"] = False
        if result is None and history.entry_heights.get((depot, submission.content), [height + 1])[0] <= height:
            # An equal entry has committed, and the node may have known its id until it lost its disk.
            return {*causes, *REFUSAL_CODES} | (set() if any(causes.values()) else {code})
        if result is None or result["height"] > height:
            return {*causes, "waiting"}
        if result["outcome"] == "rejected":
            return {*causes, "rejected"}
        keys = (depot, "target_sequence", result["sequence"]), (depot, "household", entry.get("household", -1))
        causes |= list_objection_causes(history, [each for key in keys for each in objections.get(key, [])], exchange)
        causes |= list_ledger_causes(model, entry, (depot, result["sequence"]))
        if exchange.reply["stale"] or history.gaps[depot]:
            causes["unchecked"] = False
        return {*causes} if any(causes.values()) else {*causes, code}

    verdicts = defaultdict(list)
    for submission, exchange, verdict in list_verdicts(history):
        if submission.depot not in history.hostile_starts_s:
            verdicts[exchange.get_node_height() or 0].append((submission, exchange, verdict))
    for height in sorted({*verdicts, *history.blocks}):
        block = history.blocks.get(height, {})
        model.start_block(block)
        for entry in block.get("entries", []):
            model.apply_entry(entry)
        for submission, exchange, verdict in verdicts[height]:
            expected_codes = list_expected_codes(submission, exchange, height)
            yield (
                verdict["code"] in expected_codes and verdict["is_allowed"] == (verdict["code"] == "hand_over"),
                f"{submission} at {exchange.sent_s:.3f}, height {height}: {verdict}, expected {sorted(expected_codes)}",
            )
