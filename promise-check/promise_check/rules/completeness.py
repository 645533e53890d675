"""P2: a fetch is a gap-free prefix, `fresh` means complete, and warnings stay."""

from ..history import (
    MAX_CLOCK_LEAD_S,
    READ_COMMANDS,
    ExpectedMessage,
    History,
    SavedRecord,
    list_missing_messages,
    list_named_requests,
)
from ..period_files import format_log
from ..record import Command, Disk
from ..verdict import Verdict

# docs/reference/reading.md: a sync reads a reply mailbox at most this long after its last check.
MAX_DUE_DELAY_S = 24 * 3600


def get_range_ends(fetch: Command) -> dict[tuple[str | None, str], int]:
    """Returns the end of each range, by the `request_id` of its mailbox and by its log."""
    return {
        (
            item.get("request_id", fetch.output["request_id"]),
            format_log(item["period"], item["mailbox"]),
        ): item["end"]
        for item in fetch.output["mailboxes"]
    }


def describe_missing(records: list[SavedRecord]) -> str:
    return f"{len(records)} saved messages: {[item.describe() for item in records[:2]]}"


def check_prefixes(history: History, verdict: Verdict) -> None:
    """The inbox has every message below the end of a range, and the log is that long."""
    final_disks = [disk for disk in history.record.select(Disk) if disk.is_final]
    for fetch, inbox in history.iterate_fetches():
        ends = get_range_ends(fetch)
        for (_, log), end in ends.items():
            lengths = [len(disk.logs[log]) for disk in final_disks if log in disk.logs]
            verdict.expect(
                end <= max(lengths, default=end),
                fetch.end_s,
                f"{fetch.describe()} ends at {end}, past the end of log {log}",
            )
        key_status = fetch.output.get("key_status")
        if fetch.output.get("untried_record_count"):
            continue
        # In an unregistered profile, a range that names no request is of the random mailbox.
        has_random_mailbox = key_status is None and any(
            check.get("is_random") for check in fetch.output.get("checks", [])
        )
        expected, named_ids = [], list_named_requests(fetch)
        for message in history.expected_messages[fetch.profile]:
            request_id, record = message.request_id, message.record
            if has_random_mailbox and request_id not in named_ids:
                request_id = None
            # Such a device tries no record of its own mailbox, and calls that unfinished.
            if request_id is None and key_status in ("expired", "revoked"):
                continue
            if record.position < ends.get((request_id, record.log), 0):
                expected.append(message)
        missing = list_missing_messages(inbox, expected, [fetch, inbox])
        verdict.expect(
            not missing,
            fetch.end_s,
            f"{fetch.describe()} covers, but did not deliver, {describe_missing(missing)}",
        )


def is_promised(message: ExpectedMessage, fetch: Command) -> bool:
    """Applies the table of `fresh` in docs/reference/reading.md."""
    if message.record.saved_s >= fetch.start_s:
        return False
    if request_id := fetch.get_option("--request"):
        # The output names no request for the random mailbox.
        return message.request_id in (request_id, fetch.output["request_id"])
    read_request_ids = {request_id for request_id, _ in get_range_ends(fetch)}
    if fetch.name == "fetch" or message.request_id in {None, *read_request_ids}:
        return True
    time_ms = fetch.output["time_ms"]
    return not any(
        check["request_id"] == message.request_id
        and time_ms - 1000 * MAX_DUE_DELAY_S
        < (check["checked_time_ms"] or 0)
        < message.record.agreed_time_s * 1000
        for check in fetch.output["checks"]
    )


def check_fresh_fetches(history: History, verdict: Verdict) -> None:
    for fetch, inbox in history.iterate_fetches():
        if fetch.output["freshness"] != "fresh":
            continue
        subject = f"{fetch.describe()} is fresh, but"
        expected = history.expected_messages[fetch.profile]
        expected = [message for message in expected if is_promised(message, fetch)]
        warning_sources = [fetch, *history.list_dismissed_inboxes(fetch)]
        missing = list_missing_messages(inbox, expected, warning_sources)
        verdict.expect(
            not missing, fetch.end_s, f"{subject} lacks {describe_missing(missing)}"
        )
        for (_, log), end in get_range_ends(fetch).items():
            earlier = [
                x for x in history.records_by_log[log] if x.saved_s < fetch.start_s
            ]
            verdict.expect(
                all(record.position < end for record in earlier),
                fetch.end_s,
                f"{subject} ends at {log}#{end}, before a record with an earlier receipt",
            )
        if fetch.name == "fetch" and not fetch.get_option("--request"):
            counts = ("unchecked_mailbox_count", "untried_record_count")
            verdict.expect(
                not any(fetch.output.get(name) for name in counts),
                fetch.end_s,
                f"{subject} has {[(name, fetch.output.get(name)) for name in counts]}",
            )


def check_complete_profiles(history: History, verdict: Verdict) -> None:
    """`is_complete` allows no exception, not even for a warning."""
    for inbox in history.list_results("inbox"):
        output = inbox.output
        if not output.get("is_complete"):
            continue
        subject = f"{inbox.profile} is complete, but"
        verdict.expect(
            not output["unchecked_mailbox_count"]
            and not output["untried_record_count"]
            and not output["stored_warnings"]
            and output["key_status"] != "expired"
            and all(check["state"] == "checked" for check in output["checks"]),
            inbox.end_s,
            f"{subject} its other completeness fields disagree",
        )
        expected = [
            message
            for message in history.expected_messages[inbox.profile]
            if message.record.agreed_time_s * 1000 <= (output["checked_time_ms"] or 0)
        ]
        dismissed = history.list_dismissed_inboxes(inbox)
        missing = list_missing_messages(inbox, expected, dismissed)
        verdict.expect(
            not missing, inbox.end_s, f"{subject} lacks {describe_missing(missing)}"
        )


def check_warnings(history: History, verdict: Verdict) -> None:
    """A warning stays until it is dismissed, and names only periods that are out of reach."""
    for profile in history.profiles:
        reported_s: dict[int, float] = {}
        for command in history.list_results(
            *READ_COMMANDS, "inbox", "dismiss", profile=profile
        ):
            if command.name == "dismiss":
                reported_s.clear()
                continue
            periods = command.output.get("missed_periods", [])
            for period, time_s in reported_s.items():
                verdict.expect(
                    period in periods or time_s > command.start_s,
                    command.end_s,
                    f"{command.describe()} no longer warns of period {period}",
                )
            end_s = command.end_s + MAX_CLOCK_LEAD_S
            for period in set(periods) - set(reported_s):
                reported_s[period] = command.end_s
                verdict.expect(
                    period < history.retention.get_first_required_period(end_s),
                    command.end_s,
                    f"{command.describe()} gives up on the retained period {period}",
                )


def has_expired_keys(history: History, command: Command) -> bool:
    last_periods = [
        registration.output["last_period"]
        for registration in history.list_results("register", profile=command.profile)
        if registration.start_s < command.end_s
    ]
    period = history.run.get_period((command.output.get("time_ms") or 0) / 1000)
    return period > max(last_periods, default=period)


def check_expired_keys(history: History, verdict: Verdict) -> None:
    for fetch in history.list_results(*READ_COMMANDS):
        if has_expired_keys(history, fetch):
            period = history.run.get_period(fetch.output["time_ms"] / 1000)
            verdict.expect(
                fetch.output["freshness"] == "stale"
                and fetch.output.get("key_status") == "expired"
                and any("regist" in text.lower() for text in fetch.output["warnings"]),
                fetch.end_s,
                f"{fetch.describe()} is {fetch.output['freshness']} in period {period}, "
                f"for which it has no key, and warns {fetch.output['warnings']}",
            )
