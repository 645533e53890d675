"""Records, their ids and their decryption."""

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from .curve import compute_pairing, decode_point
from .encoding import (
    Reader,
    VerificationError,
    encode_integer,
    encode_string,
    hash_labeled,
    hash_leaf,
    require,
)

HEAD_SIZE = 8 + 32 + 8
RECORD_SIZE = 328
KINDS = {
    1: "request",
    2: "named request",
    3: "reply",
    4: "notice",
    5: "follow-up",
    6: "backup",
}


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
    header = reader.read_bytes(4)
    version, kind, length = header[0], header[1], int.from_bytes(header[2:], "little")
    if version >= 0x80:
        # The first two bytes name a reply mailbox.
        version, (kind, length) = 1, divmod(int.from_bytes(header[2:], "big"), 512)
    require(version == 1 and kind in KINDS, f"unknown version {version} or kind {kind}")
    return KINDS[kind], reader.read_bytes(length)
