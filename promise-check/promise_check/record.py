"""The record of a run: JSON Lines, one entry a line. Times are Unix seconds."""

import json
import lzma
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
T = TypeVar("T")


@dataclass
class Run:
    """The network under test, and the rules that the scenario must exercise."""

    scenario: str
    seed: int
    server_count: int
    core_count: int
    schedule_start_ms: int
    period_ms: int
    relay_addresses: list[str]
    required_rules: list[str]
    slot_s: int
    cover_per_mailbox_per_hour: int = 24

    @property
    def fault_limit(self) -> int:
        return (self.server_count - 1) // 3

    @property
    def quorum(self) -> int:
        return self.server_count - self.fault_limit

    @property
    def closing_delay_s(self) -> int:
        return 6 * min(30, max(1, self.period_ms // 6000))

    def get_closing_time_s(self, period: int) -> float:
        """Implements `closing(p)` of docs/reference/protocol.md."""
        end_ms = self.schedule_start_ms + (period + 1) * self.period_ms
        return end_ms / 1000 + max(
            self.closing_delay_s, min(3600, self.period_ms / 2000)
        )

    def get_period(self, time_s: float) -> int:
        return max(0, int(time_s * 1000 - self.schedule_start_ms) // self.period_ms)

    def get_deletion_time_s(self, period: int) -> float:
        """Returns when `period` leaves `retained(t)` of docs/reference/protocol.md, without an extension."""
        period_s = self.period_ms / 1000
        return (
            self.schedule_start_ms / 1000
            + (period + 2) * period_s
            + min(self.closing_delay_s, period_s)
        )


@dataclass
class Command:
    """One `qcf` process. `output` is empty unless it printed exactly one JSON object."""

    name: str
    profile: str
    arguments: list[str]
    start_s: float
    end_s: float
    exit_code: int
    output: Json
    error_text: str
    is_killed: bool = False
    is_timed_out: bool = False
    # The round trip that the SOCKS5 proxy adds, or None without a proxy.
    link_round_trip_s: float | None = None
    # False for a fetch that may be stale with a quorum, such as one of several mailboxes.
    is_success_expected: bool = True
    # For a sync through its own proxy: the bytes that it sent on each connection.
    uploaded_bytes: list[int] | None = None

    def get_option(self, name: str) -> str | None:
        if name not in self.arguments:
            return None
        return self.arguments[self.arguments.index(name) + 1]

    def describe(self) -> str:
        arguments = [argument[:64] for argument in self.arguments[:3]]
        return f"`qcf {' '.join([self.name, *arguments])}` of {self.profile}"


@dataclass
class LoadOperation:
    """A send or a fetch of the background load, as `qcf-lab load` prints it."""

    name: str
    start_s: float
    end_s: float
    outcome: str
    error: str | None
    upload: Json | None
    position: int | None
    ranges: list[Json]


@dataclass
class Fault:
    """An action on the process `index` of `role`, which is `server` or `relay`."""

    time_s: float
    action: str
    role: str
    index: int
    detail: str = ""


@dataclass
class ServerSample:
    """`memory_bytes` is None without a process, and `state` without an admin response."""

    time_s: float
    index: int
    state: str | None
    memory_bytes: int | None
    disk_bytes: int
    unfinished_batch_count: int = 0
    # The servers to which it attributes an invalid proof.
    blamed_servers: list[int] = field(default_factory=list)
    # It is no part of `disk_bytes`.
    audit_cache_bytes: int = 0


@dataclass
class Departure:
    """The `profile` was deleted once its only send was accepted."""

    time_s: float
    profile: str


@dataclass
class HostSample:
    time_s: float
    runnable_count: int
    fsync_s: float


@dataclass
class Disk:
    """The logs of one server, by `period/mailbox`: id prefixes, or None for a bad checksum."""

    time_s: float
    index: int
    logs: dict[str, list[str | None]]
    is_final: bool


@dataclass
class FileScan:
    """The files that hold a secret or a panic. `control_match_count` is for the mail sink."""

    time_s: float
    file_count: int
    matches: list[str]
    control_match_count: int
    panics: list[str]


@dataclass
class ProxyConnection:
    time_s: float
    destination: str


@dataclass
class LieCounts:
    time_s: float
    index: int
    counts: dict[str, int]


@dataclass
class PeerBlock:
    """The honest server `index` logged that it blocks the server `peer_index`."""

    time_s: float
    index: int
    peer_index: int
    line: str


@dataclass
class ScenarioError:
    """The scenario could not continue, so it applied only some of its faults."""

    time_s: float
    message: str


ENTRY_TYPES = {
    entry_type.__name__: entry_type
    for entry_type in (
        Run,
        Command,
        LoadOperation,
        Fault,
        ServerSample,
        Departure,
        HostSample,
        Disk,
        FileScan,
        ProxyConnection,
        LieCounts,
        PeerBlock,
        ScenarioError,
    )
}


class RecordError(Exception):
    pass


@dataclass
class Record:
    entries: list[Any] = field(default_factory=list)

    @staticmethod
    def read(path: Path) -> "Record":
        content = path.read_bytes()
        if path.suffix == ".xz":
            content = lzma.decompress(content)
        record = Record()
        for number, line in enumerate(content.splitlines(), 1):
            try:
                fields = json.loads(line)
                record.entries.append(ENTRY_TYPES[fields.pop("type")](**fields))
            except (AttributeError, KeyError, TypeError, ValueError) as error:
                raise RecordError(f"line {number} of {path}: {error!r}") from error
        if not {Run, Command} <= set(map(type, record.entries)):
            raise RecordError(f"{path} has no Run entry, or no Command entry")
        return record

    def select(self, entry_type: type[T]) -> list[T]:
        return [entry for entry in self.entries if isinstance(entry, entry_type)]


class RecordWriter(Record):
    """Appends entries from any thread to the file `path`, and keeps them in memory."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._lock = threading.Lock()

    def append(self, entry: Any) -> None:
        line = json.dumps({"type": type(entry).__name__, **asdict(entry)})
        with self._lock, self._path.open("a") as file:
            self.entries.append(entry)
            file.write(line + "\n")
