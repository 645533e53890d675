"""Receipt files, and the decryption of the record in one."""

from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from .curve import compute_pairing, decode_point
from .encoding import (
    Reader,
    VerificationError,
    compute_root,
    encode_integer,
    encode_string,
    hash_labeled,
    hash_leaf,
    require,
)
from .network import Checkpoint, Network

RECORD_SIZE = 328
KINDS = {
    1: "request",
    2: "named request",
    3: "reply",
    4: "notice",
    5: "follow-up",
    6: "backup",
}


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
        magic == b"qcf-receipt" and version in (1, 2), "not a receipt of version 1 or 2"
    )
    require(reader.read_bytes(32) == network.id, "the receipt is of another network")
    epochs = [0]
    for _ in range(reader.read_integer(4)):
        if version == 1:
            epochs.append(network.read_transition(reader))
        else:
            epochs.append(network.read_compact_transition(reader, epochs[-1]))
    checkpoint = Checkpoint.read(reader)
    period, mailbox = reader.read_integer(4), reader.read_integer(4)
    head, head_path = reader.read_bytes(8 + 32 + 8), reader.read_digests()
    position, record = reader.read_integer(8), reader.read_bytes(RECORD_SIZE)
    record_path = reader.read_digests()
    require(reader.offset == len(receipt_file), "the receipt has trailing bytes")

    network.verify_checkpoint(checkpoint)
    require(
        version == 2
        or epochs == list(range(len(epochs)))
        and epochs[-1] == checkpoint.epoch,
        f"the receipt needs one transition for each epoch up to {checkpoint.epoch}, in order",
    )
    require(
        version == 1 or epochs[-1] == checkpoint.epoch > 0,
        f"the receipt's last transition must start epoch {checkpoint.epoch}",
    )
    periods = network.get_retained_periods(checkpoint.time_ms)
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


def encode_log(period: int, mailbox: int) -> bytes:
    return encode_integer(period, 4) + encode_integer(mailbox, 4)


def encode_identity(network_id: bytes, period: int, address: str) -> bytes:
    label = encode_string("qcf-v1-identity")
    return label + network_id + encode_integer(period, 4) + encode_string(address)


def compute_record_id(log: bytes, record: bytes) -> bytes:
    return hash_labeled("qcf-v1-record-id", log, hash_leaf(record))


def derive_key(label: str, secret: bytes, info: bytes) -> bytes:
    return HKDF(SHA256(), 32, label.encode(), info).derive(secret)


def decrypt_record(
    record: bytes, log: bytes, identity: bytes, identity_key: bytes
) -> tuple[str, bytes]:
    """Returns the kind and the body of a `record` that was encrypted to `identity`."""
    require(len(identity_key) == 96, "an identity key has 96 bytes")
    expiry, ephemeral_point, ciphertext = record[:4], record[4:52], record[52:]
    value = compute_pairing(decode_point(ephemeral_point), decode_point(identity_key))
    secret = derive_key("qcf-v1-kem", value, ephemeral_point + identity)
    associated_data = encode_string("qcf-v1-record") + log + expiry
    cipher = ChaCha20Poly1305(derive_key("qcf-v1-record-key", secret, associated_data))
    try:
        reader = Reader(cipher.decrypt(bytes(12), ciphertext, associated_data))
    except InvalidTag:
        raise VerificationError("the record is not for this address and key") from None
    version, kind = reader.read_integer(1), reader.read_integer(1)
    require(version == 1 and kind in KINDS, f"unknown version {version} or kind {kind}")
    return KINDS[kind], reader.read_bytes(reader.read_integer(2))
