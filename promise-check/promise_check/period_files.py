"""Reads a server's mailbox logs from its period files, as docs/development/storage.md defines them."""

import hashlib
import struct
import zlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

RECORD_SIZE = 328
FRAME_SIZE = RECORD_SIZE + 4
RECORDS_PER_EXTENT = 32
EXTENT_SIZE = 10_696
EXTENTS_PER_GROUP = 1024
OWNER_TABLE_SIZE = 4 * EXTENTS_PER_GROUP
GROUP_SIZE = OWNER_TABLE_SIZE + EXTENTS_PER_GROUP * EXTENT_SIZE
ID_PREFIX_LENGTH = 16
# The first numbers of the tables that are no periods; see docs/reference/mixing.md.
ENVELOPE_TABLE = 2**29
MANIFEST_TABLE = 2**30
ID_LABEL = b"qcf-v1-record-id"


@dataclass(frozen=True)
class Frame:
    """A record with a valid checksum, at `offset` of the file `path`."""

    path: Path
    offset: int
    log: str
    position: int
    id_prefix: str


def format_log(period: int, mailbox: int) -> str:
    return f"{period}/{mailbox}"


def get_log_table(log: str) -> int:
    return int(log.split("/")[0])


def get_log_period(log: str) -> int | None:
    """Returns the period with which the log is deleted, or None for a log of envelopes.

    Bit 30 marks manifests, and bit 31 a notice archive.
    """
    period = get_log_table(log) % MANIFEST_TABLE
    return period if period < ENVELOPE_TABLE else None


def read_logs(data_directory: Path) -> dict[str, list[str | None]]:
    """Returns each log up to its last valid record, with None for a damaged one before it."""
    logs: dict[str, list[str | None]] = {}
    for frame in read_frames(data_directory):
        id_prefixes = logs.setdefault(frame.log, [])
        id_prefixes += [None] * (frame.position - len(id_prefixes)) + [frame.id_prefix]
    return logs


def read_frames(data_directory: Path) -> Iterator[Frame]:
    for path in sorted(data_directory.glob("mailboxes/period-*")):
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            continue  # The server has deleted the period.
        period = int(path.name.removeprefix("period-"))
        extent_counts: Counter[int] = Counter()
        for mailbox, extent_offset in list_extents(content):
            log_id = struct.pack("<II", period, mailbox)
            for index in range(RECORDS_PER_EXTENT):
                position = extent_counts[mailbox] * RECORDS_PER_EXTENT + index
                offset = extent_offset + index * FRAME_SIZE
                record = content[offset : offset + RECORD_SIZE]
                checksum = zlib.crc32(record, zlib.crc32(log_id) ^ position)
                stored = content[offset + RECORD_SIZE : offset + FRAME_SIZE]
                if stored == struct.pack("<I", checksum):
                    id_prefix = compute_record_id(log_id, record)[:ID_PREFIX_LENGTH]
                    log = format_log(period, mailbox)
                    yield Frame(path, offset, log, position, id_prefix)
            extent_counts[mailbox] += 1


def list_extents(content: bytes) -> Iterator[tuple[int, int]]:
    """Yields the mailbox and the offset of each extent that starts within `content`."""
    for group_offset in range(0, len(content), GROUP_SIZE):
        for index in range(EXTENTS_PER_GROUP):
            offset = group_offset + OWNER_TABLE_SIZE + index * EXTENT_SIZE
            if offset >= len(content):
                return
            yield struct.unpack_from("<I", content, group_offset + 4 * index)[0], offset


def compute_record_id(log_id: bytes, record: bytes) -> str:
    leaf = hashlib.sha256(b"\0" + record).digest()
    label = struct.pack("<I", len(ID_LABEL)) + ID_LABEL
    return hashlib.sha256(label + log_id + leaf).hexdigest()
