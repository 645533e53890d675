"""P11 as a proxy sees it, P10 for the notes that syncs send, and P6 for deferred syncs."""

import math
from collections.abc import Callable

from ..history import READ_COMMANDS, History
from ..record import Command
from ..verdict import Verdict

MIN_SYNC_COUNT = 20
MAX_STANDARD_ERRORS = 4
MAX_DEFERRAL_MS = 570_000
# The bytes that a sync receives depend on its mailbox, and would show little else.
FEATURES: dict[str, Callable[[Command], float]] = {
    "connection count": lambda sync: len(sync.uploaded_bytes or []),
    "uploaded bytes": lambda sync: sum(sync.uploaded_bytes or []),
    "duration": lambda sync: sync.end_s - sync.start_s,
}


def check_deferrals(history: History, verdict: Verdict) -> None:
    """A relay defers only a sync, only beside the load, and not twice in a row."""
    for profile in history.profiles:
        results = history.list_results(*READ_COMMANDS, profile=profile)
        deferred = [read for read in results if read.output.get("is_deferred")]
        others = [
            command
            for command in (history.commands if deferred else [])
            if command.profile == profile
            and command.name in (*READ_COMMANDS, "watch")
            and not command.output.get("is_deferred")
        ]
        for sync in deferred:
            delay_ms = sync.output["next_sync_ms"] - sync.output["time_ms"]
            verdict.expect(
                sync.name == "sync" and history.load and delay_ms <= MAX_DEFERRAL_MS,
                sync.end_s,
                f"{sync.describe()} is deferred by {delay_ms} ms, "
                f"beside {len(history.load)} operations of the load",
            )
            earlier = [item for item in deferred if item.end_s < sync.start_s]
            verdict.expect(
                not earlier
                or any(
                    item.end_s > earlier[-1].start_s and item.start_s < sync.end_s
                    for item in others
                ),
                sync.end_s,
                f"{sync.describe()} is deferred twice in a row",
            )


def check_queues(history: History, verdict: Verdict) -> None:
    """Each queued note ends as one saved entry, whose delivery the other rules check."""
    outboxes = {item.profile: item for item in history.list_results("outbox")}
    for command in history.commands:
        if command.name != "send --queue":
            continue
        outbox, note = outboxes.get(command.profile), command.get_option("--note")
        entries = outbox.output["entries"] if outbox else []
        count = sum(x["note"] == note and x["outcome"] == "saved" for x in entries)
        verdict.expect(
            command.output.get("outcome") == "queued" and count == 1,
            command.end_s,
            f"{command.describe()} is {command.output.get('outcome')}, "
            f"and its note is saved {count} times",
        )


def check_shapes(history: History, verdict: Verdict) -> None:
    """Compares the syncs of profiles that have never written with two groups of the others.

    Hedging and framing vary at random, so it compares distributions. Each writer has one
    recipient, so none may stand out. After an interrupted upload, which a watcher sees, syncs
    also download manifests and send no note, so those are not compared.
    """
    queued_s: dict[str, float] = {}
    for command in history.list_results("send --queue"):
        queued_s.setdefault(command.profile, command.end_s)
    idle: list[Command] = []
    groups: dict[str, list[Command]] = {"sends a note": [], "awaits a reply": []}
    interrupted_profiles: set[str] = set()
    for sync in history.commands:
        if sync.uploaded_bytes is None or sync.output.get("is_deferred"):
            continue
        if sync.output.get("stands_out"):
            verdict.expect(False, sync.end_s, f"{sync.describe()} stands out")
        if (
            sync.is_killed
            or "error" in sync.output
            or sync.profile in interrupted_profiles
        ):
            interrupted_profiles.add(sync.profile)
        elif sync.output["upload"] and sync.output["upload"]["accepted_ids"]:
            groups["sends a note"].append(sync)
        elif queued_s.get(sync.profile, math.inf) < sync.start_s:
            groups["awaits a reply"].append(sync)
        else:
            idle.append(sync)
    if min(map(len, (idle, *groups.values()))) < MIN_SYNC_COUNT:
        return
    for question, syncs in groups.items():
        counts = len(syncs), len(idle)
        # That of the Mann-Whitney statistic without ties, which only lower it.
        standard_error = math.sqrt((sum(counts) + 1) / (12 * math.prod(counts)))
        for name, measure in FEATURES.items():
            auc = compute_auc([*map(measure, syncs)], [*map(measure, idle)])
            summary = f"{question} ({counts[0]}), {name}: AUC {auc:.2f}"
            verdict.notes.append(summary)
            verdict.expect(
                abs(auc - 0.5) <= MAX_STANDARD_ERRORS * standard_error,
                syncs[-1].end_s,
                f"a proxy can tell that a sync {summary}",
            )


def compute_auc(positives: list[float], negatives: list[float]) -> float:
    """Returns the probability that a positive exceeds a negative. A tie counts half."""
    score = sum((x > y) + (x == y) / 2 for x in positives for y in negatives)
    return score / (len(positives) * len(negatives))
