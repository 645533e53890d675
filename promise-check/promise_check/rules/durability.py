"""P1: a saved record has a receipt and one position, survives, and is delivered once."""

from collections import Counter
from collections.abc import Iterator

from ..history import READ_COMMANDS, History, list_missing_messages
from ..period_files import ID_PREFIX_LENGTH, format_log, get_log_period
from ..record import Disk
from ..verdict import Verdict

RECEIPT_FIELDS = ("id", "period", "mailbox", "position", "signers")


def check_receipts(history: History, verdict: Verdict) -> None:
    for command in history.list_results("send", "reply"):
        if command.output["outcome"] == "saved":
            signers = set(command.output["signers"])
            verdict.expect(
                len(signers & set(range(history.run.server_count)))
                >= history.run.quorum,
                command.end_s,
                f"{command.describe()} is saved with the signers {sorted(signers)}",
            )
    compare_verifications(history, verdict, "receipt verify", is_required=True)


def check_independent_verification(history: History, verdict: Verdict) -> None:
    compare_verifications(history, verdict, "verifier", is_required=False)


def compare_verifications(
    history: History, verdict: Verdict, name: str, is_required: bool
) -> None:
    results = {x.arguments[0]: x.output for x in history.commands if x.name == name}
    for command in history.list_results("send", "reply"):
        result = results.get(str(command.get_option("--receipt")))
        if command.output["outcome"] == "saved" and (is_required or result is not None):
            verdict.expect(
                result
                and result.get("valid")
                and all(result[key] == command.output[key] for key in RECEIPT_FIELDS),
                command.end_s,
                f"{name} gives {result} for the receipt of {command.describe()}",
            )


def iterate_locations(history: History) -> Iterator[tuple[str, str, int, float, str]]:
    """Yields the id prefix, log, position, time and source of each reported location."""
    for command, entry in (*history.iterate_outcomes(), *history.iterate_messages()):
        if entry.get("outcome", "saved") == "saved":
            log = format_log(entry["period"], entry["mailbox"])
            id_prefix = entry["id"][:ID_PREFIX_LENGTH]
            yield id_prefix, log, entry["position"], command.end_s, command.describe()
    for record in history.saved_records.values():
        if not record.submission:
            id_prefix = record.id[:ID_PREFIX_LENGTH]
            yield id_prefix, record.log, record.position, record.saved_s, "a receipt"
    for disk in history.record.select(Disk):
        source = f"the disk of server {disk.index}"
        for log, id_prefixes in disk.logs.items():
            for position, id_prefix in enumerate(id_prefixes):
                if id_prefix:
                    yield id_prefix, log, position, disk.time_s, source


def check_positions(history: History, verdict: Verdict) -> None:
    """All clients and disks agree on a one-to-one map between records and positions."""
    locations: dict[str, tuple[str, int]] = {}
    records: dict[tuple[str, int], str] = {}
    for id_prefix, log, position, time_s, source in iterate_locations(history):
        location = locations.setdefault(id_prefix, (log, position))
        record = records.setdefault((log, position), id_prefix)
        verdict.expect(
            location == (log, position) and record == id_prefix,
            time_s,
            f"{source} has {id_prefix} at {log}#{position}, but others have it at "
            f"{location[0]}#{location[1]}, and {record} at that position",
        )


def check_final_disks(history: History, verdict: Verdict) -> None:
    disks = [disk for disk in history.record.select(Disk) if disk.is_final]
    unread = history.timeline.final_honest_servers - {disk.index for disk in disks}
    end_s = history.commands[-1].end_s
    verdict.expect(not unread, end_s, f"the disks of servers {unread} were not read")
    for disk in disks:
        first_period = history.retention.get_first_required_period(disk.time_s)
        for record in history.saved_records.values():
            if record.period >= first_period:
                stored = disk.logs.get(record.log, [])[record.position :][:1]
                verdict.expect(
                    stored == [record.id[:ID_PREFIX_LENGTH]],
                    disk.time_s,
                    f"server {disk.index} lacks the saved {record.describe()}",
                )
        for log, id_prefixes in disk.logs.items():
            verdict.expect(
                None not in id_prefixes,
                disk.time_s,
                f"server {disk.index} has not repaired log {log}",
            )
            # A period's file is removed at the first snapshot after its deletion.
            period = get_log_period(log)
            verdict.expect(
                period is None
                or disk.time_s - 15 < history.retention.get_latest_deletion_s(period),
                disk.time_s,
                f"server {disk.index} holds log {log} 15 s after its deletion",
            )


def check_delivery(history: History, verdict: Verdict) -> None:
    check_message_contents(history, verdict)
    for profile in history.profiles:
        check_single_delivery(history, verdict, profile)
    for profile, inbox in history.collect_final_inboxes().items():
        expected = history.expected_messages[profile]
        missing = list_missing_messages(inbox, expected, [inbox])
        verdict.expect(
            not missing,
            inbox.start_s,
            f"the final inbox of {profile} lacks {len(missing)} of {len(expected)} "
            f"messages without a warning: {[x.describe() for x in missing[:2]]}",
        )


def check_message_contents(history: History, verdict: Verdict) -> None:
    for command, message in history.iterate_messages():
        if message["kind"] == "notice":
            continue
        submission = history.submissions.get(message["note"])
        record = history.saved_records.get(message["id"])
        subject = f"{command.profile} has message {message['id'][:8]}"
        verdict.expect(
            submission
            and command.profile in history.find_recipients(submission)
            and (record is None or record.submission is submission),
            command.end_s,
            f"{subject} with the note {message['note']!r}, which nobody sent to it",
        )
        if submission and history.is_reply(submission):
            verdict.expect(
                message["request_id"] == submission.arguments[0]
                and (record is None or message["session_key"] == record.session_key),
                command.end_s,
                f"{subject} with another request_id or session_key than its sender",
            )
        elif submission:
            verdict.expect(
                bool(message["sender"] or message.get("revoked_sender"))
                == ("--named" in submission.arguments),
                command.end_s,
                f"{subject} with the sender {message['sender']}",
            )


def check_threads(history: History, verdict: Verdict) -> None:
    """A reply or a follow-up has the `thread_id` of the message that it answers."""
    thread_ids = {x["id"]: x.get("thread_id") for _, x in history.iterate_messages()}
    for command, message in history.iterate_messages():
        submission = history.submissions.get(message["note"])
        if submission and submission.name == "reply" and "thread_id" in message:
            verdict.expect(
                message["thread_id"]
                and message["thread_id"] == thread_ids.get(submission.arguments[0])
                and bool(message["is_follow_up"]) != history.is_reply(submission),
                command.end_s,
                f"{command.profile} has message {message['id'][:8]} in the thread "
                f"{message['thread_id']}, with is_follow_up {message['is_follow_up']}",
            )


def check_single_delivery(history: History, verdict: Verdict, profile: str) -> None:
    fetches = history.list_results(*READ_COMMANDS, "watch", profile=profile)
    counts = Counter(x["id"] for fetch in fetches for x in fetch.output["messages"])
    for message_id, count in counts.items():
        verdict.expect(
            count == 1,
            fetches[-1].end_s,
            f"{count} fetches of {profile} list message {message_id[:8]}",
        )
    first_listed_s: dict[str, float] = {}
    for command in history.list_results(
        *READ_COMMANDS, "watch", "inbox", profile=profile
    ):
        messages = command.output["messages"]
        for message in messages:
            first_listed_s.setdefault(message["id"], command.end_s)
        if command.name == "inbox":
            keys = {x["id"] if x["kind"] == "notice" else x["note"] for x in messages}
            verdict.expect(
                len(keys) == len(messages),
                command.end_s,
                f"the inbox of {profile} has a note twice",
            )
            earlier = {key for key, x in first_listed_s.items() if x < command.start_s}
            lost = earlier - {message["id"] for message in messages}
            verdict.expect(
                not lost,
                command.end_s,
                f"the inbox of {profile} has lost {sorted(lost)}",
            )
