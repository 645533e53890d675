"""When a deleted period excuses a send without a receipt, by "When no receipt comes" of docs/reference/sending.md."""

from ..history import History
from ..record import Command, Json

# docs/reference/protocol.md: the largest note that always fits one record, and the most records of a note.
MAX_SHORT_NOTE_BYTES = 256
MAX_RECORD_COUNT = 4


def is_missing_receipt_excused(history: History, outbox: Command, entry: Json) -> bool:
    """Returns whether `outbox` may leave its `entry` unknown.

    The receipt needs the manifest of each record, and `entry["period"]` is that of the last. If only
    an earlier record's period may be deleted, a search must resolve the entry.
    """
    get_required_period = history.retention.get_first_required_period
    required_period = get_required_period(outbox.end_s)
    if not entry["final"]:
        return False
    if entry["period"] < required_period:
        return True
    if compute_earliest_period(history, entry) >= required_period:
        return False
    outcomes = ("saved",) if entry["is_accepted"] else ("saved", "refused")
    return any(
        searched["outcome"] in outcomes
        or entry["period"] < get_required_period(search.end_s)
        for search in history.list_results("outbox --search", profile=outbox.profile)
        for searched in search.output["entries"]
        if search.start_s >= outbox.end_s and searched["id"] == entry["id"]
    )


def compute_earliest_period(history: History, entry: Json) -> int:
    """Returns a lower bound on the period of the first record of `entry`.

    The records take consecutive slots, and a slot has the period of its end. A send that was killed
    or queued reports neither its number of records nor its last slot.
    """
    run, submission = history.run, history.submissions.get(entry["note"])
    if not submission:
        return entry["period"]
    is_short = len(entry["note"].encode()) <= MAX_SHORT_NOTE_BYTES
    record_count = submission.output.get("record_count") or (
        1 if is_short else MAX_RECORD_COUNT
    )
    if record_count == 1:
        return entry["period"]
    # A receipt is due within a slot after the last slot's end.
    last_end_ms = submission.output.get("receipt_due_ms") or (
        run.schedule_start_ms + entry["period"] * run.period_ms
    )
    first_end_s = last_end_ms / 1000 - (record_count - 1) * run.slot_s
    return run.get_period(max(submission.start_s, first_end_s))
