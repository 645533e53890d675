"""P5: every outcome of a write is true, and nothing succeeds without a quorum."""

from ..history import READ_COMMANDS, History
from ..period_files import ID_PREFIX_LENGTH
from ..record import Command, Disk, LoadOperation
from ..timeline import MARGIN_S
from ..verdict import Verdict
from .missing_receipts import is_missing_receipt_excused
from .service import PROCESS_OVERHEAD_S, has_exhausted_short_budget

# The documented limits on a fast link without a quorum.
TIMEOUTS_S = {"fetch": 12, "sync": 12, "send": 27, "reply": 27}
# A send that starts without a quorum ends in its first step.
REFUSAL_TIMEOUT_S = 12
# docs/reference/sending.md: after its upload, a send waits this long beyond the time at which its receipt is due.
RECEIPT_WAIT_S = 120
# docs/reference/reading.md: the download of a reply mailbox starts up to this long after the call.
REPLY_START_WINDOW_S = 3


def check_outboxes(history: History, verdict: Verdict) -> None:
    """The last outbox of each profile has a final outcome that agrees with all else."""
    outboxes = {item.profile: item for item in history.list_results("outbox")}
    outcomes = {
        send.output["id"]: send.output["outcome"]
        for send in history.list_results("send")
        if send.profile in history.departed_profiles
    }
    for outbox in outboxes.values():
        for entry in outbox.output["entries"]:
            outcomes[entry["id"]] = entry["outcome"]
            verdict.expect(
                entry["outcome"] != "unknown"
                or is_missing_receipt_excused(history, outbox, entry),
                outbox.end_s,
                f"the outbox of {outbox.profile} leaves {entry['id'][:8]} unknown",
            )
    for command in history.list_results("send", "reply"):
        outcome = command.output["outcome"]
        final_outcome = outcomes.get(command.output["id"])
        verdict.expect(
            final_outcome == outcome
            or (outcome == "unknown" and final_outcome)
            or (outcome == "refused" and not final_outcome),
            command.end_s,
            f"{command.describe()} was {outcome}, and its outbox says {final_outcome}",
        )
    for command, message in history.iterate_messages():
        verdict.expect(
            message["kind"] == "notice" or message["id"] in outcomes,
            command.end_s,
            f"message {message['id'][:8]} was delivered, and is in no outbox",
        )


def check_searches(history: History, verdict: Verdict) -> None:
    """A search saves exactly those records of retained periods that are in a log."""
    id_prefixes = collect_logged_id_prefixes(history)
    end_s = max((disk.time_s for disk in history.record.select(Disk)), default=0)
    first_period = history.retention.get_first_required_period(end_s)
    for search in history.list_results("outbox --search"):
        for entry in search.output["entries"]:
            is_logged = entry["id"][:ID_PREFIX_LENGTH] in id_prefixes
            verdict.expect(
                (entry["outcome"] == "saved") == is_logged
                or entry["period"] < first_period,
                search.end_s,
                f"a search of {search.profile} calls {entry['id'][:8]} {entry['outcome']}, "
                f"which is in {'a' if is_logged else 'no'} log",
            )


def collect_logged_id_prefixes(history: History) -> set[str | None]:
    messages = (message for _, message in history.iterate_messages())
    id_prefixes: set[str | None] = {x["id"][:ID_PREFIX_LENGTH] for x in messages}
    for disk in history.record.select(Disk):
        id_prefixes.update(*disk.logs.values())
    return id_prefixes


def check_refusals(history: History, verdict: Verdict) -> None:
    notes = {message["note"] for _, message in history.iterate_messages()}
    id_prefixes = collect_logged_id_prefixes(history)
    for command, entry in history.iterate_outcomes():
        if entry["outcome"] == "refused":
            verdict.expect(
                (entry["id"] or "")[:ID_PREFIX_LENGTH] not in id_prefixes
                and (command.get_option("--note") or entry.get("note")) not in notes,
                command.end_s,
                f"{command.describe()} refused {entry['id']}, which is in a log",
            )


def check_outages(history: History, verdict: Verdict) -> None:
    for command in history.commands:
        start_s = command.start_s - MARGIN_S
        if command.name in (*TIMEOUTS_S, "register") and any(
            outage.contains(start_s, command.end_s)
            for outage in history.timeline.outages
        ):
            is_write = command.name in ("send", "reply") and not command.is_killed
            verdict.expect(
                command.exit_code == 3 if is_write else command.exit_code != 0,
                command.end_s,
                f"{command.describe()} exited with {command.exit_code} without a quorum",
            )


def check_stale_reads(history: History, verdict: Verdict) -> None:
    """Without a quorum, a read is stale and does not fail while any honest server runs."""
    reads: list[tuple[Command | LoadOperation, bool]] = [
        (command, command.exit_code in (0, 5))
        for command in history.commands
        if command.name in READ_COMMANDS
        and not (command.is_killed or has_exhausted_short_budget(command))
    ]
    reads += [(x, x.outcome != "failed") for x in history.load if x.name == "fetch"]
    timeline = history.timeline
    for read, has_result in reads:
        times_s = (read.start_s, read.end_s)
        is_in_service = timeline.is_service_expected(*times_s)
        if timeline.has_readable_server(*times_s) and not is_in_service:
            verdict.expect_in_time(
                has_result,
                *times_s,
                f"a {read.name} failed, and was not stale, although an honest server ran",
            )


def check_timeouts(history: History, verdict: Verdict) -> None:
    for outage in history.timeline.outages:
        for command in history.commands:
            if command.name not in TIMEOUTS_S or command.link_round_trip_s:
                continue
            start_s = max(command.start_s, outage.start_s)
            limit_s = TIMEOUTS_S[command.name]
            sends = history.list_results("send", profile=command.profile)
            if command.name in READ_COMMANDS and sends:
                limit_s += REPLY_START_WINDOW_S
            if (
                command.name not in READ_COMMANDS
                and start_s > outage.start_s + MARGIN_S
            ):
                limit_s = REFUSAL_TIMEOUT_S
            elif command.output.get("id") and "--no-wait" not in command.arguments:
                due_s = (command.output.get("receipt_due_ms") or 0) / 1000
                limit_s = round(max(due_s - start_s, 0) + RECEIPT_WAIT_S)
            deadline_s = start_s + limit_s + PROCESS_OVERHEAD_S
            if command.end_s > outage.start_s and deadline_s < outage.end_s:
                verdict.expect_in_time(
                    command.end_s <= deadline_s,
                    start_s,
                    command.end_s,
                    f"{command.describe()} ran for {command.end_s - start_s:.1f} s "
                    f"without a quorum; the limit is {limit_s} s",
                )
