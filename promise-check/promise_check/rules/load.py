"""P2, P5 and P6 for the background load. Its receipts also count in the rules of P1."""

import hashlib
from bisect import bisect_left
from collections import Counter
from itertools import accumulate

from ..history import History
from ..period_files import ID_PREFIX_LENGTH, format_log
from ..record import Disk
from ..timeline import MARGIN_S
from ..verdict import Verdict
from .service import STALL_LIMIT_S, Attempt, expect_short_gaps
from .writes import TIMEOUTS_S, collect_logged_id_prefixes

# A batch must also get past the silent servers whose turn comes first.
SLOT_STALL_LIMIT_S = 2 * STALL_LIMIT_S


def check_reads(history: History, verdict: Verdict) -> None:
    """Each range equals the disks' records, and a fresh one covers every earlier receipt."""
    logs: dict[str, bytes] = {}
    for disk in history.record.select(Disk):
        for log, id_prefixes in disk.logs.items():
            if None not in id_prefixes:
                content = bytes.fromhex("".join(map(str, id_prefixes)))
                logs[log] = max(logs.get(log, b""), content, key=len)
    receipts = {
        log: (
            [record.saved_s for record in records],
            [0, *accumulate((record.position + 1 for record in records), max)],
        )
        for log, records in history.records_by_log.items()
    }
    size = ID_PREFIX_LENGTH // 2
    end_s = max((disk.time_s for disk in history.record.select(Disk)), default=0)
    for fetch in history.load:
        for item in fetch.ranges:
            log = format_log(item["period"], item["mailbox"])
            start, end = item["start"], item["end"]
            subject = f"a {fetch.outcome} fetch of {log}#{start}..{end}"
            content = logs.get(log, b"")
            is_retained = item["period"] >= history.retention.get_first_required_period(
                end_s
            )
            if is_retained or end * size <= len(content):
                digest = hashlib.sha256(content[start * size : end * size]).hexdigest()
                verdict.expect(
                    start <= item["cursor"] and digest == item["digest"],
                    fetch.end_s,
                    f"{subject} with the cursor {item['cursor']} differs from the disks",
                )
            if fetch.outcome == "fresh" and log in receipts:
                times_s, lengths = receipts[log]
                length = lengths[bisect_left(times_s, fetch.start_s)]
                verdict.expect(
                    end >= length,
                    fetch.end_s,
                    f"{subject} began after a receipt for position {length - 1}",
                )


def check_outcomes(history: History, verdict: Verdict) -> None:
    timeline, id_prefixes = history.timeline, collect_logged_id_prefixes(history)
    for operation in history.load:
        start_s, upload = operation.start_s, operation.upload
        end_s = upload["end_s"] if upload else operation.end_s
        if any(item.contains(start_s - MARGIN_S, end_s) for item in timeline.outages):
            verdict.expect(
                operation.outcome in ("refused", "stale", "failed"),
                end_s,
                f"a {operation.name} is {operation.outcome} without a quorum",
            )
        if not upload:
            continue
        is_logged = upload["id"][:ID_PREFIX_LENGTH] in id_prefixes
        subject = f"the {operation.outcome} record {upload['id'][:8]}"
        if operation.outcome == "refused":
            verdict.expect(not is_logged, end_s, f"{subject} is in a log")
            verdict.expect(not upload["is_accepted"], end_s, f"{subject} was accepted")
        else:
            verdict.expect(
                operation.outcome == "saved",
                start_s,
                f"{subject} got no receipt: {operation.error}",
            )


def check_acceptance_stalls(history: History, verdict: Verdict) -> None:
    """Acceptances wait for no slot, so their gaps show the stalls of agreement alone."""
    attempts = [
        Attempt(send.start_s, send.upload["end_s"], send.upload["is_accepted"])
        if send.upload
        else Attempt(send.start_s, send.end_s, False)
        for send in history.load
        if send.name == "send"
    ]
    expect_short_gaps(history, verdict, "acceptance", attempts)


def check_slot_stalls(history: History, verdict: Verdict) -> None:
    """No slot's first receipt is late, which the receipts of later slots would hide."""
    first_receipts_s: dict[int, float] = {}
    for send in sorted(history.load, key=lambda operation: operation.end_s):
        upload = send.upload
        if (
            upload
            and send.outcome == "saved"
            and upload["end_s"] * 1000 < upload["slot_end_ms"]
        ):
            first_receipts_s.setdefault(upload["slot_end_ms"], send.end_s)
    longest_s = 0.0
    for slot_end_ms, receipt_s in first_receipts_s.items():
        end_s = slot_end_ms / 1000
        if history.timeline.is_service_expected(end_s, receipt_s):
            longest_s = max(longest_s, receipt_s - end_s)
            verdict.expect_in_time(
                receipt_s - end_s <= SLOT_STALL_LIMIT_S,
                end_s,
                receipt_s,
                f"a slot had no receipt for {receipt_s - end_s:.1f} s",
            )
    verdict.notes.append(f"longest wait {longest_s:.2f} s")


def check_service(history: History, verdict: Verdict) -> None:
    """An operation that lasts until the next outage is judged by its time before it."""
    longest_s = {"send": 0.0, "fetch": 0.0}
    for operation in history.load:
        start_s, end_s = operation.start_s, operation.end_s
        if in_service := history.timeline.clip_to_service(start_s, end_s):
            duration_s = in_service.end_s - start_s
            longest_s[operation.name] = max(longest_s[operation.name], duration_s)
            verdict.expect_in_time(
                duration_s <= TIMEOUTS_S[operation.name]
                and (
                    operation.outcome in ("saved", "fresh") or in_service.end_s < end_s
                ),
                start_s,
                end_s,
                f"a {operation.name} is {operation.outcome} after {end_s - start_s:.1f} s "
                f"with a quorum: {operation.error}",
            )
    if starts_s := [operation.start_s for operation in history.load]:
        counts = Counter(f"{item.name} {item.outcome}" for item in history.load)
        totals = ", ".join(f"{name}: {count}" for name, count in sorted(counts.items()))
        verdict.notes.append(f"in {max(starts_s) - min(starts_s):.0f} s, {totals}")
        verdict.notes += [f"longest {name} {x:.1f} s" for name, x in longest_s.items()]
