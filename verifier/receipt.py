"""Receipt files."""

from dataclasses import dataclass

from .encoding import Reader, compute_root, require
from .manifest import verify_manifest_proof
from .network import Checkpoint, Network
from .record import HEAD_SIZE, RECORD_SIZE


@dataclass(frozen=True)
class Receipt:
    checkpoint: Checkpoint
    period: int
    mailbox: int
    position: int
    record: bytes


def verify_receipt(network: Network, receipt_file: bytes) -> Receipt:
    """Returns what `receipt_file` proves. Adds the epochs of its transitions to `network`."""
    reader = Reader(receipt_file)
    magic, version = reader.read_bytes(11), reader.read_integer(1)
    require(
        magic == b"qcf-receipt" and version in (1, 2, 3),
        "not a receipt of version 1 to 3",
    )
    require(reader.read_bytes(32) == network.id, "the receipt is of another network")
    epochs = [0]
    for _ in range(reader.read_integer(4)):
        if version == 1:
            epochs.append(network.read_transition(reader))
        else:
            epochs.append(network.read_compact_transition(reader, epochs[-1]))
    checkpoint = Checkpoint.read(reader)
    network.verify_checkpoint(checkpoint)
    require(
        version > 1 or epochs == list(range(checkpoint.epoch + 1)),
        f"the receipt needs one transition for each epoch up to {checkpoint.epoch}, in order",
    )
    require(
        epochs[-1] == checkpoint.epoch and (version != 2 or checkpoint.epoch > 0),
        f"the receipt's last transition must start epoch {checkpoint.epoch}",
    )
    read_proof = read_manifest_receipt if version == 3 else read_log_receipt
    receipt = read_proof(network, reader, checkpoint)
    require(reader.offset == len(receipt_file), "the receipt has trailing bytes")
    return receipt


def read_manifest_receipt(
    network: Network, reader: Reader, checkpoint: Checkpoint
) -> Receipt:
    location = reader.read_integer(4), reader.read_integer(4), reader.read_integer(8)
    record = reader.read_bytes(RECORD_SIZE)
    require(reader.read_integer(1) == 1, "a receipt of version 3 has no manifest proof")
    verify_manifest_proof(network, reader, checkpoint, location, record)
    return Receipt(checkpoint, *location, record)


def read_log_receipt(
    network: Network, reader: Reader, checkpoint: Checkpoint
) -> Receipt:
    period, mailbox = reader.read_integer(4), reader.read_integer(4)
    head, head_path = reader.read_bytes(HEAD_SIZE), reader.read_digests()
    position, record = reader.read_integer(8), reader.read_bytes(RECORD_SIZE)
    record_path = reader.read_digests()
    periods = network.list_periods(checkpoint)
    # The roots of the notice archives follow those of the periods.
    period_roots = checkpoint.period_roots[: len(periods)]
    table_roots = dict(zip(periods, period_roots, strict=True))
    require(period in table_roots, f"the checkpoint does not retain period {period}")
    layout = network.configs[checkpoint.epoch].get_layout(period)
    table_root = compute_root(2**layout.mailbox_bits + 1, mailbox, [head], head_path)
    require(table_root == table_roots[period], "the head is not in the checkpoint")
    length, log_root = int.from_bytes(head[:8], "little"), head[8:40]
    require(
        compute_root(length, position, [record], record_path) == log_root,
        f"the record is not at position {position}",
    )
    return Receipt(checkpoint, period, mailbox, position, record)
