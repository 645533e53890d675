"""P6: with at most f faulty servers, every command succeeds and nothing stalls for long."""

import math
from itertools import pairwise
from typing import NamedTuple

from ..history import History
from ..record import Command
from ..timeline import Interval, find_coverage
from ..verdict import Verdict
from .completeness import has_expired_keys

STALL_LIMIT_S = 3
# For starting the process, connecting, and syncing the profile.
PROCESS_OVERHEAD_S = 2
NETWORK_COMMANDS = ("send", "reply", "fetch", "sync", "register", "codename", "restore")


class Attempt(NamedTuple):
    start_s: float
    end_s: float
    is_success: bool


def check_availability(history: History, verdict: Verdict) -> None:
    for command in history.commands:
        if command.name not in NETWORK_COMMANDS or command.is_killed:
            continue
        times_s = (command.start_s, command.end_s)
        if budget_s := command.get_option("--time-budget-s"):
            verdict.expect_in_time(
                command.end_s - command.start_s <= float(budget_s) + PROCESS_OVERHEAD_S,
                *times_s,
                f"{command.describe()} ran for {command.end_s - command.start_s:.1f} s",
            )
        if history.timeline.is_service_expected(*times_s):
            may_be_stale = (
                not command.is_success_expected
                or is_overtaken_by_renewal(history, command)
                or has_exhausted_budget(command)
                or has_expired_keys(history, command)
                # The rule `deferrals` judges these.
                or command.output.get("is_deferred")
            )
            exit_codes: tuple[int, ...] = (0, 5) if may_be_stale else (0,)
            if "--no-wait" in command.arguments and command.output.get("is_accepted"):
                exit_codes = (4,)
            elif history.is_refused_as_revoked(command):
                exit_codes = (2,)
            elif has_exhausted_short_budget(command):
                exit_codes = (0, 1, 5)
            cause = command.output.get("reason") or command.output.get("error") or ""
            verdict.expect_in_time(
                command.exit_code in exit_codes,
                command.start_s,
                command.end_s,
                f"{command.describe()} exited with {command.exit_code} after "
                f"{command.end_s - command.start_s:.1f} s with a quorum: {cause}",
            )


def has_exhausted_budget(command: Command, max_budget_s: float = math.inf) -> bool:
    budget_s = float(command.get_option("--time-budget-s") or math.inf)
    return budget_s <= min(max_budget_s, command.end_s - command.start_s)


def has_exhausted_short_budget(command: Command) -> bool:
    """A budget within the limit on stalls can end before the first response."""
    return has_exhausted_budget(command, STALL_LIMIT_S)


def is_overtaken_by_renewal(history: History, fetch: Command) -> bool:
    """New keys make the own mailbox and the notice archive due, even right after a read."""
    checks = fetch.output.get("checks", [])
    unchecked = [check for check in checks if check["state"] != "checked"]
    is_renewed = [
        x["request_id"] is None and (x["state"] == "due" or x.get("is_notice_archive"))
        for x in unchecked
    ]
    return (
        bool(unchecked)
        and all(is_renewed)
        and any(
            Interval(renewal.start_s, renewal.end_s).overlaps(
                fetch.start_s, fetch.end_s
            )
            for renewal in history.list_results("register", profile=fetch.profile)
        )
    )


def check_stalls(history: History, verdict: Verdict) -> None:
    for subject, names in (
        ("receipt", ("send", "reply")),
        ("registration", ("register",)),
    ):
        attempts = [
            Attempt(command.start_s, command.end_s, command.exit_code == 0)
            for command in history.commands
            if command.name in names
            and not command.is_killed
            and "--no-wait" not in command.arguments
            # A note of several records waits for as many slots.
            and command.output.get("record_count", 1) == 1
            and command.link_round_trip_s is None
        ]
        # Receipts come once in a slot.
        interval_s = history.run.slot_s if subject == "receipt" else 0
        expect_short_gaps(history, verdict, subject, attempts, interval_s)


def expect_short_gaps(
    history: History,
    verdict: Verdict,
    subject: str,
    attempts: list[Attempt],
    interval_s: float = 0,
) -> None:
    """The first `interval_s` of a gap is no stall."""
    longest_s = 0.0
    for gap in find_gaps(history, attempts):
        duration_s = gap.end_s - gap.start_s - interval_s
        longest_s = max(longest_s, duration_s)
        verdict.expect_in_time(
            duration_s <= STALL_LIMIT_S,
            gap.start_s,
            gap.end_s,
            f"no {subject} for {duration_s:.1f} s with at most f faulty servers",
        )
    verdict.notes.append(f"longest {subject} gap {longest_s:.2f} s")


def find_gaps(history: History, attempts: list[Attempt]) -> list[Interval]:
    """Returns the times in service in which an attempt was overdue and none succeeded.

    An attempt is overdue once it has run as long as the fastest tenth, so that its own work
    and round trips do not count.
    """
    successes = [attempt for attempt in attempts if attempt.is_success]
    if not successes:
        return []
    durations_s = sorted(x.end_s - x.start_s for x in successes)
    base_duration_s = durations_s[len(durations_s) // 10]
    clipped = (history.timeline.clip_to_service(x.start_s, x.end_s) for x in attempts)
    # The earliest is last.
    waiting = sorted(filter(None, clipped), key=lambda x: x.start_s, reverse=True)
    pending: list[Interval] = []
    ends_s = [0, *sorted(x.end_s for x in successes), math.inf]
    gaps = []
    for previous_s, next_s in pairwise(ends_s):
        while waiting and waiting[-1].start_s + base_duration_s < next_s:
            pending.append(waiting.pop())
        pending = [x for x in pending if x.end_s > previous_s]
        overdue = [
            Interval(max(x.start_s + base_duration_s, previous_s), min(x.end_s, next_s))
            for x in pending
        ]
        gaps += find_coverage([[x for x in overdue if x.start_s < x.end_s]], 1)
    return gaps
