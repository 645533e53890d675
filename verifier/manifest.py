"""The proof in a receipt of version 3, as docs/reference/sending.md defines it."""

from dataclasses import dataclass
from typing import Self

from .encoding import Reader, compute_root, encode_integer, hash_labeled, require
from .mixing.audit import verify_sealed_row
from .mixing.decryption import decode_plaintext, decode_record
from .mixing.group import multiply_point, read_points, read_scalar, subtract_points
from .network import Checkpoint, Network
from .record import HEAD_SIZE, RECORD_SIZE, compute_record_id, encode_log

FIRST_ENVELOPE_TABLE = 2**29
FIRST_MANIFEST_TABLE = 2**30
ENVELOPE_LOG_COUNT = 128
SALTED_FLAG = 2**63
BatchId = tuple[int, int]  # The slot and the index.


def read_batch_id(reader: Reader) -> BatchId:
    return reader.read_integer(8), reader.read_integer(2)


def read_option_tag(reader: Reader) -> bool:
    tag = reader.read_integer(1)
    require(tag < 2, f"an option has the tag {tag}")
    return tag == 1


@dataclass(frozen=True)
class MixingState:
    """What a `MixingProof` shows of a checkpoint."""

    first_unfinished_batch: BatchId
    table_roots: dict[int, bytes]

    @classmethod
    def read_verified(cls, reader: Reader, checkpoint: Checkpoint) -> Self:
        record_beacon = reader.read_bytes(32) if read_option_tag(reader) else None
        start = reader.offset
        reader.read_bytes(4 + 32)  # beacon
        reader.read_list(lambda: reader.read_bytes(8 + 8 + 32))  # keys
        first_unfinished_batch = read_batch_id(reader)
        tables = reader.read_list(
            lambda: (reader.read_integer(4), reader.read_bytes(32))
        )
        reader.read_bytes(32)  # server_state
        digest = hash_labeled("qcf-v3-mixing-view", reader.get_bytes_since(start))
        if record_beacon is not None:
            digest = hash_labeled("qcf-v2-control", record_beacon, digest)
        require(
            digest == checkpoint.control_digest,
            "a checkpoint does not commit to its mixing state",
        )
        return cls(first_unfinished_batch, dict(tables))

    def read_verified_head(
        self, reader: Reader, table: int, log_count: int, log_index: int
    ) -> tuple[int, bytes]:
        """Reads a `HeadProof`, and returns the length and the root of its log."""
        head, path = reader.read_bytes(HEAD_SIZE), reader.read_digests()
        require(
            compute_root(log_count, log_index, [head], path)
            == self.table_roots.get(table),
            f"the head of log {log_index} is not in table {table} of the mixing state",
        )
        return int.from_bytes(head[:8], "little"), head[8:40]


def search_part(
    part: bytes, mailbox: int, record_id: bytes
) -> tuple[BatchId, list[int]]:
    """Returns the batch of a `ManifestPart`, and the positions that it lists for a record."""
    reader = Reader(part)
    header = reader.read_integer(8)
    entry_count, fingerprint = 32, record_id[:4]
    if header & SALTED_FLAG:
        digest = hash_labeled("qcf-v4-fingerprint", reader.read_bytes(12), record_id)
        entry_count, fingerprint = 22, digest[:8]
    entries = [
        (
            reader.read_integer(2),
            reader.read_integer(4),
            reader.read_bytes(len(fingerprint)),
        )
        for _ in range(entry_count)
    ]
    positions = [it[1] for it in entries if (it[0], it[2]) == (mailbox, fingerprint)]
    return divmod(header % SALTED_FLAG, 2**16), positions


def verify_manifest_proof(
    network: Network,
    reader: Reader,
    checkpoint: Checkpoint,
    location: tuple[int, int, int],
    record: bytes,
) -> None:
    """Reads a `ManifestProof`. `location` is the record's period, mailbox and position."""
    period, mailbox, position = location
    state = MixingState.read_verified(reader, checkpoint)
    length, root = state.read_verified_head(reader, FIRST_MANIFEST_TABLE + period, 1, 0)
    part_position, part = reader.read_integer(8), reader.read_bytes(RECORD_SIZE)
    require(
        compute_root(length, part_position, [part], reader.read_digests()) == root,
        f"the manifest part is not at position {part_position}",
    )
    record_id = compute_record_id(encode_log(period, mailbox), record)
    (slot, index), positions = search_part(part, mailbox, record_id)
    require(
        position in positions,
        f"the manifest does not list the record at position {position}",
    )
    require((slot, index) < state.first_unfinished_batch, "the batch is unfinished")
    end_ms = network.start_ms + network.get_slot_terms(slot).get_end_offset_ms(slot)
    expiry = encode_integer(network.get_slot_expiry_s(end_ms), 4)
    require(
        (network.get_period(end_ms), expiry) == (period, record[:4]),
        f"the record lacks the period or the expiry of slot {slot}",
    )
    require(read_option_tag(reader), "the receipt has no envelope")
    plaintext = open_envelope(network, reader, (slot, index), end_ms)
    layout = network.configs[checkpoint.epoch].get_layout(period)
    require(
        decode_record(plaintext, 2**layout.mailbox_bits + 1)
        == {
            "mailbox": mailbox,
            "point": record[4:52].hex(),
            "ciphertext": record[52:312].hex(),
            "tag": record[312:].hex(),
        },
        "the envelope holds another record",
    )


def open_envelope(
    network: Network, reader: Reader, batch: BatchId, slot_end_ms: int
) -> bytes:
    """Reads an `OpenedEnvelope` of `batch`, and returns its plaintext."""
    checkpoint, slot = Checkpoint.read(reader), batch[0]
    network.verify_checkpoint(checkpoint)
    table = FIRST_ENVELOPE_TABLE + slot_end_ms // 3_600_000
    length, root = MixingState.read_verified(reader, checkpoint).read_verified_head(
        reader, table, ENVELOPE_LOG_COUNT, slot % ENVELOPE_LOG_COUNT
    )
    position, path = reader.read_integer(8), reader.read_digests()
    records = reader.read_list(lambda: reader.read_bytes(RECORD_SIZE))
    require(
        len(records) == 2
        and position % 2 == 0
        and compute_root(length, position, records, path) == root,
        f"the envelope is not at position {position}",
    )
    stored = Reader(b"".join(records))
    sealed_row = stored.read_bytes(384 + 64)
    stored.read_bytes(16)  # work
    require(read_batch_id(stored) == batch, "the envelope is of another batch")
    key_number = stored.read_bytes(8)
    stored.read_bytes(4)  # beacon_number
    key, secret = read_points(reader), read_scalar(reader)
    context = network.id + key_number + encode_integer(slot, 8) + stored.read_bytes(32)
    row = verify_sealed_row(context + b"".join(key), sealed_row)
    require(multiply_point(secret) == row[0], "r does not open the envelope")
    return decode_plaintext(
        [
            subtract_points(point, multiply_point(secret, key_point))
            for point, key_point in zip(row[1:], key, strict=True)
        ]
    )
