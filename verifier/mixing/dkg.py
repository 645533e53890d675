"""The distributed key generation (DKG): receiver keys, dealings, complaints and the key set."""

from dataclasses import dataclass

from ..encoding import Reader, encode_integer, hash_labeled, require
from .group import (
    COLUMN_COUNT,
    IDENTITY,
    ORDER,
    EqualityProof,
    Point,
    Row,
    SchnorrProof,
    combine_points,
    compute_lagrange_coefficients,
    decode,
    derive_scalar,
    encode_matrix,
    multiply_point,
    read_matrix,
    read_point,
    read_scalars,
)


def evaluate_commitments(commitments: list[Row], server: int) -> Row:
    powers = [(server + 1) ** degree for degree in range(len(commitments))]
    return [combine_points(powers, column) for column in zip(*commitments, strict=True)]


@dataclass(frozen=True)
class Dealing:
    dealer: int
    commitments: list[Row]
    ephemeral_point: Point
    encrypted_shares: dict[int, list[int]]  # By receiver.
    digest: bytes


class KeySet:
    def __init__(self, server_count: int, commitments: list[Row]) -> None:
        self.threshold = len(commitments)
        self.encryption_key = commitments[0]
        require(IDENTITY not in self.encryption_key, "a key's point is the identity")
        self.encoding = encode_integer(server_count, 2) + encode_matrix(commitments)
        self.digest = hash_labeled("qcf-v1-mixing-key-set", self.encoding)
        self.verification_keys = [
            evaluate_commitments(commitments, server) for server in range(server_count)
        ]

    @classmethod
    def read(cls, reader: Reader) -> "KeySet":
        server_count, commitments = reader.read_integer(2), read_matrix(reader)
        require(4 <= server_count <= 128, "server_count is not from 4 to 128")
        require(2 <= len(commitments) <= 43, "threshold is not from 2 to 43")
        return cls(server_count, commitments)

    def read_server(self, reader: Reader) -> int:
        server = reader.read_integer(2)
        require(server < len(self.verification_keys), f"there is no server {server}")
        return server


class Dkg:
    """A DKG context whose receiver keys have been verified. It reshares `source`, if any."""

    def __init__(
        self, context: bytes, receiver_keys: list[bytes], source: KeySet | None = None
    ) -> None:
        require(len(context) == 44, "the DKG context does not have 44 bytes")
        reader = Reader(context)
        self.key_id = reader.read_bytes(32 + 8)  # network_id, number
        self.threshold = reader.read_integer(2)
        self.server_count = reader.read_integer(2)
        require(4 <= self.server_count <= 128, "server_count is not from 4 to 128")
        require(2 <= self.threshold <= 43, "threshold is not from 2 to 43")
        require(
            len(receiver_keys) == self.server_count,
            f"{len(receiver_keys)} receiver keys, expected {self.server_count}",
        )
        self.receivers: dict[int, Point] = {}
        for server, key in enumerate(receiver_keys):
            if key == b"\x00":
                continue
            require(key[:1] == b"\x01", "a receiver key is not an Option")
            self.receivers[server] = decode(key[1:33], read_point)
            index = encode_integer(server, 2)
            message = hash_labeled("qcf-v1-mixing-receiver", context, index)
            decode(key[33:], SchnorrProof.read).verify(message, self.receivers[server])
        require(len(self.receivers) >= self.threshold, "fewer receivers than threshold")
        points = encode_matrix([key[:33]] for key in receiver_keys)
        self.digest = hash_labeled("qcf-v1-mixing-dkg", context, points)
        self.source = source
        if source:
            label = "qcf-v1-mixing-reshare"
            self.digest = hash_labeled(label, self.digest, source.digest)

    def read_dealing(self, reader: Reader) -> Dealing:
        """Returns the dealing only if it is valid."""
        start = reader.offset
        dealer, commitments = reader.read_integer(2), read_matrix(reader)
        ephemeral_point = read_point(reader)
        shares = reader.read_list(lambda: read_scalars(reader))
        content = reader.get_bytes_since(start)
        proofs = [SchnorrProof.read(reader) for _ in range(COLUMN_COUNT)]
        source_keys = self.source.verification_keys if self.source else []
        dealer_count = len(source_keys) or self.server_count
        require(dealer < dealer_count, f"there is no dealer {dealer}")
        require(
            (len(commitments), len(shares)) == (self.threshold, len(self.receivers)),
            "a dealing has a wrong number of commitments or shares",
        )
        require(
            not source_keys or commitments[0] == source_keys[dealer],
            f"the constant terms of dealer {dealer} are not its shares",
        )
        digest = hash_labeled("qcf-v1-mixing-dealing", self.digest, content)
        points = [*commitments[0], ephemeral_point]
        for proof, point in zip(proofs, points, strict=True):
            proof.verify(digest, point)
        by_receiver = dict(zip(self.receivers, shares, strict=True))
        return Dealing(dealer, commitments, ephemeral_point, by_receiver, digest)

    def decrypt_shares(
        self, dealing: Dealing, receiver: int, agreed_point: Point
    ) -> list[int]:
        indexes = encode_integer(dealing.dealer, 2) + encode_integer(receiver, 2)
        label = "qcf-v1-mixing-share-pads"
        seed = hash_labeled(label, self.digest, indexes, agreed_point)
        return [
            (share - derive_scalar(seed, index)) % ORDER
            for index, share in enumerate(dealing.encrypted_shares[receiver])
        ]

    def read_complaint(
        self, reader: Reader, dealings: dict[int, Dealing]
    ) -> tuple[int, bool]:
        """Verifies the proof, and returns the dealer and whether its shares are invalid."""
        dealer, receiver = reader.read_integer(2), reader.read_integer(2)
        agreed_point, proof = read_point(reader), EqualityProof.read(reader)
        require(dealer in dealings, f"dealer {dealer} has no dealing")
        require(receiver in self.receivers, f"server {receiver} is not a receiver")
        dealing, index = dealings[dealer], encode_integer(receiver, 2)
        message = hash_labeled("qcf-v1-mixing-complaint", dealing.digest, index)
        key = self.receivers[receiver]
        proof.verify(message, key, dealing.ephemeral_point, agreed_point)
        shares = self.decrypt_shares(dealing, receiver, agreed_point)
        expected = evaluate_commitments(dealing.commitments, receiver)
        return dealer, [multiply_point(share) for share in shares] != expected

    def compute_weights(self, dealings: list[Dealing]) -> list[int]:
        """Returns the factor of each dealing in the result."""
        threshold = (self.source or self).threshold
        require(
            len(dealings) >= threshold,
            f"{len(dealings)} dealings count, expected at least {threshold}",
        )
        dealers = [dealing.dealer for dealing in dealings]
        if self.source:
            return compute_lagrange_coefficients(dealers, len(dealers))
        return [1] * len(dealers)

    def combine_dealings(self, dealings: list[Dealing]) -> KeySet:
        weights = self.compute_weights(dealings)
        commitments = [
            [combine_points(weights, column) for column in zip(*rows, strict=True)]
            for rows in zip(*(dealing.commitments for dealing in dealings), strict=True)
        ]
        return KeySet(self.server_count, commitments)
