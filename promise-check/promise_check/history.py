"""Indexes a record: which records were saved, for whom, and what each inbox held."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .period_files import format_log
from .record import Command, Departure, Json, LoadOperation, Record, Run
from .retention import Retention
from .timeline import Timeline

# Agreed time may be this far ahead of the clock.
MAX_CLOCK_LEAD_S = 3
READ_COMMANDS = ("fetch", "sync")


@dataclass(frozen=True)
class SavedRecord:
    """A request or a reply for which a profile holds a receipt."""

    id: str
    period: int
    mailbox: int
    position: int
    # When the sender was told, and an upper bound on the agreed time of the record's block.
    saved_s: float
    agreed_time_s: float
    # None for the load, or if the sender was killed and no output names the note.
    submission: Command | None
    session_key: str | None

    @property
    def log(self) -> str:
        return format_log(self.period, self.mailbox)

    def describe(self) -> str:
        return f"record {self.id[:8]} at {self.log}#{self.position}"


@dataclass(frozen=True)
class ExpectedMessage:
    """`request_id` names the reply mailbox, and is None for the profile's own mailbox."""

    record: SavedRecord
    request_id: str | None


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.run = record.select(Run)[0]
        self.timeline = Timeline(record, self.run)
        self.commands = sorted(record.select(Command), key=lambda item: item.start_s)
        self._commands_by_profile: dict[str, list[Command]] = defaultdict(list)
        for command in self.commands:
            self._commands_by_profile[command.profile].append(command)
        self.profiles = list(self._commands_by_profile)
        self.revocations = [
            item for item in self.commands if "--revoke-others" in item.arguments
        ]
        self.submissions = {
            str(command.get_option("--note")): command
            for command in self.commands
            if command.name in ("send", "send --queue", "reply")
        }
        # By request id. The rule `restore` checks these ids.
        self._restored_profiles: dict[str, set[str]] = defaultdict(set)
        for restore in self.list_results("restore"):
            for request_id in restore.output["request_ids"]:
                self._restored_profiles[request_id].add(restore.profile)
        self.departed_profiles = {x.profile for x in record.select(Departure)}
        self.load = record.select(LoadOperation)
        self.saved_records = self._collect_saved_records()
        # Each list is in the order of `saved_s`.
        self.records_by_log: dict[str, list[SavedRecord]] = defaultdict(list)
        for saved in sorted(self.saved_records.values(), key=lambda x: x.saved_s):
            self.records_by_log[saved.log].append(saved)
        self.expected_messages = self._collect_expected_messages()
        receipts = [(x.period, x.saved_s) for x in self.saved_records.values()]
        self.retention = Retention(self.run, self.timeline, receipts)

    def list_results(self, *names: str, profile: str | None = None) -> list[Command]:
        """Returns the commands with any of `names` that printed a result, by start time."""
        commands = self._commands_by_profile[profile] if profile else self.commands
        return [
            command
            for command in commands
            if command.name in names
            and command.exit_code in (0, 3, 4, 5)
            and command.output
            and "error" not in command.output
        ]

    def iterate_fetches(self) -> Iterator[tuple[Command, Command]]:
        """Yields each fetch and sync with the first later listing of its inbox."""
        for profile in self.profiles:
            inboxes = self.list_results("inbox", profile=profile)
            for fetch in self.list_results(*READ_COMMANDS, profile=profile):
                later = (inbox for inbox in inboxes if inbox.start_s >= fetch.end_s)
                if inbox := next(later, None):
                    yield fetch, inbox

    def collect_final_inboxes(self) -> dict[str, Command]:
        """Returns, by profile, the last listing if it followed every send and outbox."""
        writes = (*self.submissions.values(), *self.list_results("outbox"))
        last_end_s = max((command.end_s for command in writes), default=0)
        inboxes = self.list_results("inbox")
        return {item.profile: item for item in inboxes if item.start_s > last_end_s}

    def list_dismissed_inboxes(self, command: Command) -> list[Command]:
        """Returns the listings whose warnings the user had dismissed before `command`."""
        dismissals = self.list_results("dismiss", profile=command.profile)
        times_s = [item.end_s for item in dismissals if item.end_s < command.start_s]
        inboxes = self.list_results("inbox", profile=command.profile) if times_s else []
        return [inbox for inbox in inboxes if inbox.end_s < max(times_s)]

    def iterate_messages(self) -> Iterator[tuple[Command, Json]]:
        """Yields each distinct message of each profile, with the first command to list it."""
        seen: set[tuple[str, str]] = set()
        for command in self.list_results(*READ_COMMANDS, "watch", "inbox"):
            for message in command.output["messages"]:
                key = (command.profile, repr(message))
                if key not in seen:
                    seen.add(key)
                    yield command, message

    def iterate_outcomes(self) -> Iterator[tuple[Command, Json]]:
        """Yields each outcome of a record: from its send or reply, and from each outbox."""
        for command in self.list_results("send", "reply", "outbox"):
            for entry in command.output.get("entries", [command.output]):
                yield command, entry

    def find_recipients(self, submission: Command) -> list[str]:
        """Returns the profiles that may read the record of `submission`."""
        target = submission.arguments[0]
        if submission.name == "reply":
            request = self._find_request(target)
            restored = self._restored_profiles[target]
            return sorted({request.profile, *restored}) if request else []
        registrations = (item for item in self.commands if item.name == "register")
        return sorted({x.profile for x in registrations if x.arguments[0] == target})

    def is_reply(self, submission: Command) -> bool:
        """A `qcf reply` to a reply is a follow-up, which is a request."""
        if submission.name != "reply":
            return False
        parent = self._find_request(submission.arguments[0])
        return not (parent and self.is_reply(parent))

    def can_read(self, profile: str, submission: Command, period: int) -> bool:
        """Returns whether the recipient `profile` has registered early enough for `period`."""
        registrations = self.list_results("register", profile=profile)
        return self.is_reply(submission) or any(
            item.output["first_period"] <= period for item in registrations
        )

    def find_revocation(self, command: Command) -> Command | None:
        """Returns a revocation that had certainly cut off the profile of `command` throughout."""
        own = self._list_registrations(command.profile, command.end_s)
        return next(
            (
                item
                for item in self._list_revocations(own)
                if item.exit_code == 0
                and max(x.end_s for x in own) < item.start_s
                and item.end_s < command.start_s
            ),
            None,
        )

    def is_refused_as_revoked(self, command: Command) -> bool:
        """Returns whether a device that is certainly revoked has refused to send its name."""
        return (
            "--named" in command.arguments
            and command.exit_code == 2
            and "revoked" in command.output.get("error", "")
            and self.find_revocation(command) is not None
        )

    def may_be_revoked(self, command: Command, time_s: float) -> bool:
        """Returns whether the keys that `command` has used can be revoked by `time_s`."""
        own = self._list_registrations(command.profile, command.end_s)
        finished = [x for x in own if x.exit_code == 0 and x.end_s < command.start_s]
        start_s = max((item.start_s for item in finished), default=0)
        return any(
            item.end_s > start_s and item.start_s < time_s and item not in finished
            for item in self._list_revocations(own)
        )

    def _list_registrations(self, profile: str, time_s: float) -> list[Command]:
        commands = self._commands_by_profile[profile]
        return [x for x in commands if x.name == "register" and x.start_s < time_s]

    def _list_revocations(self, registrations: list[Command]) -> list[Command]:
        """Returns those of the address of `registrations`, the failed ones included."""
        addresses = {item.arguments[0] for item in registrations}
        return [item for item in self.revocations if item.arguments[0] in addresses]

    def find_reply_mailbox(self, submission: Command) -> str | None:
        """Returns the `request_id` of the mailbox, or None for the recipient's own mailbox."""
        if not self.is_reply(submission):
            return None
        request = self._find_request(submission.arguments[0])
        is_named = request is not None and "--named" in request.arguments
        return None if is_named else submission.arguments[0]

    def _find_request(self, request_id: str) -> Command | None:
        request = self.saved_records.get(request_id)
        return request.submission if request else None

    def _collect_saved_records(self) -> dict[str, SavedRecord]:
        receipt_times_s = {
            command.output["id"]: command.output["time_ms"] / 1000
            for command in self.list_results("receipt verify")
        }
        notes = {
            message["id"]: message["note"] for _, message in self.iterate_messages()
        }
        for command, entry in self.iterate_outcomes():
            if note := command.get_option("--note") or entry.get("note"):
                notes[entry["id"]] = note
        records: dict[str, SavedRecord] = {}
        for command, entry in self.iterate_outcomes():
            if entry["outcome"] == "saved" and entry["id"] not in records:
                records[entry["id"]] = SavedRecord(
                    entry["id"],
                    entry["period"],
                    entry["mailbox"],
                    entry["position"],
                    command.end_s,
                    receipt_times_s.get(entry["id"], command.end_s + MAX_CLOCK_LEAD_S),
                    self.submissions.get(notes.get(entry["id"], "")),
                    entry["session_key"],
                )
        for send in self.load:
            if (upload := send.upload) and send.position is not None:
                records[upload["id"]] = SavedRecord(
                    upload["id"],
                    upload["period"],
                    upload["mailbox"],
                    send.position,
                    send.end_s,
                    send.end_s + MAX_CLOCK_LEAD_S,
                    None,
                    None,
                )
        return records

    def _collect_expected_messages(self) -> dict[str, list[ExpectedMessage]]:
        expected: dict[str, list[ExpectedMessage]] = defaultdict(list)
        for record in self.saved_records.values():
            if not (submission := record.submission):
                continue
            for profile in self.find_recipients(submission):
                if self.can_read(profile, submission, record.period):
                    mailbox = self.find_reply_mailbox(submission)
                    expected[profile].append(ExpectedMessage(record, mailbox))
        return expected


def list_missing_messages(
    inbox: Command, expected: list[ExpectedMessage], warning_sources: list[Command]
) -> list[SavedRecord]:
    """Returns those of `expected` that `inbox` lacks and that no warning covers."""
    ids = {message["id"] for message in inbox.output["messages"]}
    return [
        message.record
        for message in expected
        if message.record.id not in ids
        and not any(
            has_warning(source, message.record.period, message.request_id)
            for source in warning_sources
        )
    ]


def list_named_requests(command: Command) -> set[str]:
    """Returns the requests that have a reply mailbox of their own in the output."""
    return {
        item["request_id"]
        for name in ("checks", "mailboxes", "stored_warnings")
        for item in command.output.get(name, [])
        if item.get("request_id")
    }


def has_warning(command: Command, period: int, request_id: str | None) -> bool:
    if "stored_warnings" not in command.output:
        return period in command.output.get("missed_periods", [])
    # The random mailbox names no request, and holds the replies to those without a mailbox of their own.
    is_random = request_id is not None and request_id not in list_named_requests(
        command
    )
    return any(
        (is_random if warning.get("is_random") else warning["request_id"] == request_id)
        and warning["first_period"] <= period <= warning["last_period"]
        for warning in command.output["stored_warnings"]
    )
