"""The parts of P9 that senders see: neither a record's time nor its position shows its upload."""

import math
from collections import defaultdict

from ..history import MAX_CLOCK_LEAD_S, History
from ..verdict import Verdict

MIN_PAIR_COUNT = 100
MAX_STANDARD_ERRORS = 5
# The bound of P9 holds from this mean cover of a mailbox in a batch on.
REQUIRED_COVER_MEAN = 8


def check_cover_warnings(history: History, verdict: Verdict) -> None:
    """A send has a `privacy_warning` exactly if the network adds too little cover."""
    cover_mean = history.run.cover_per_mailbox_per_hour * history.run.slot_s / 3600
    for send in history.list_results("send", "send --queue", "reply"):
        if "privacy_warning" in send.output and send.output["outcome"] != "refused":
            warning = send.output["privacy_warning"]
            verdict.expect(
                bool(warning) == (cover_mean < REQUIRED_COVER_MEAN),
                send.end_s,
                f"{send.describe()} has the privacy_warning {warning!r} "
                f"at a mean cover of {cover_mean:.3f}",
            )


def check_slot_ends(history: History, verdict: Verdict) -> None:
    """No block holds a record before its slot's end, which is after the send's start."""
    for _, message in history.iterate_messages():
        record = history.saved_records.get(message["id"])
        if not (record and record.submission and message.get("time_ms")):
            continue
        # `time_ms` is the slot's start, but may be early in a period's last hour.
        if history.run.get_closing_time_s(record.period) - record.saved_s < 7200:
            continue
        slot_end_s = message["time_ms"] / 1000 + history.run.slot_s
        start_s = record.submission.start_s
        verdict.expect(
            start_s - MAX_CLOCK_LEAD_S < slot_end_s <= record.agreed_time_s,
            start_s,
            f"{record.describe()} has a slot that ends {slot_end_s - start_s:.1f} s after "
            f"its send, and a receipt of {record.agreed_time_s - start_s:.1f} s after it",
        )


def check_order(history: History, verdict: Verdict) -> None:
    """Within a slot and a log, the earlier upload has the lower position half of the time."""
    groups: dict[tuple[int, int], list[tuple[float, int]]] = defaultdict(list)
    for send in history.load:
        if send.upload and send.position is not None:
            key = (send.upload["slot_end_ms"], send.upload["mailbox"])
            groups[key].append((send.upload["end_s"], send.position))
    # Disjoint pairs are independent.
    is_ordered = [
        first[1] < second[1]
        for group in map(sorted, groups.values())
        for first, second in zip(group[::2], group[1::2], strict=False)
    ]
    if (count := len(is_ordered)) >= MIN_PAIR_COUNT:
        summary = (
            f"{sum(is_ordered) / count:.1%} of {count} pairs keep the order of upload"
        )
        verdict.notes.append(summary)
        verdict.expect(
            abs(2 * sum(is_ordered) - count) <= MAX_STANDARD_ERRORS * math.sqrt(count),
            history.load[-1].end_s,
            summary,
        )
