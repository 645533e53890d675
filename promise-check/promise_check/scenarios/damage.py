"""One flipped bit on every server at once, which docs/development/storage.md says heals by itself."""

import time

from ..cluster import ClusterError
from ..period_files import (
    ENVELOPE_TABLE,
    MANIFEST_TABLE,
    RECORD_SIZE,
    format_log,
    get_log_table,
    read_frames,
)
from ..scenario import Context
from ..workload import require_success

# A snapshot starts every 10 s. A restart writes later records again, which undoes a flip.
SNAPSHOT_WAIT_S = 12
FILE_PATTERNS = [
    "data/mailboxes/snapshot",
    "data/blocks/segment-*",
    "data/mailboxes/period-*",
    "keys/votes/*/*",
]


def flip_record_bits(context: Context, log: str | None = None) -> None:
    """Damages the record at position i of `log` on server i. The default is the longest mailbox."""
    cluster = context.cluster
    for index in cluster.servers:
        frames = list(read_frames(cluster.get_directory(index) / "data"))
        records = [x for x in frames if get_log_table(x.log) < ENVELOPE_TABLE]
        log = log or max(records, key=lambda frame: frame.position).log
        frames = [frame for frame in frames if frame.log == log]
        frame = frames[index % len(frames)]
        bit_offset = 8 * frame.offset + context.random.randrange(8 * RECORD_SIZE)
        cluster.flip_bit(index, frame.path, bit_offset)


def flip_bits(context: Context) -> None:
    cluster = context.cluster
    reader = context.create_client("late-reader")
    require_success(reader.register())
    context.workload.readers.append(reader)
    sender = context.create_client("early-sender")
    requests = [sender.send(reader.address) for _ in range(len(cluster.servers) + 2)]
    time.sleep(SNAPSHOT_WAIT_S)
    flip_record_bits(context, f"0/{require_success(requests[0]).output['mailbox']}")
    flip_record_bits(context, format_log(MANIFEST_TABLE, 0))
    reader.fetch()
    time.sleep(5)
    for pattern in FILE_PATTERNS:
        cluster.kill(cluster.servers)
        for index in cluster.servers:
            paths = sorted(cluster.get_directory(index).glob(pattern))
            paths = [path for path in paths if path.stat().st_size > 0]
            if not paths:
                raise ClusterError(f"server {index} has no file {pattern}")
            bit_offset = context.random.randrange(8 * paths[-1].stat().st_size)
            cluster.flip_bit(index, paths[-1], bit_offset)
        cluster.start(cluster.servers)
        cluster.wait_until_active(cluster.servers)
        time.sleep(SNAPSHOT_WAIT_S)
