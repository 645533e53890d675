"""ristretto255 on libsodium, the seeded sequences, and the proofs of one secret."""

import hashlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import reduce
from math import prod
from typing import Self, TypeVar

import rbcl

from ..encoding import Reader, encode_integer, encode_list, hash_labeled, require

T = TypeVar("T")
Point = bytes  # The canonical encoding, so equal points are equal bytes.
Row = list[Point]
ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = bytes(32)
GENERATOR: Point = rbcl.crypto_scalarmult_ristretto255_base(encode_integer(1, 32))
KEY_COUNT = 11
COLUMN_COUNT = 1 + KEY_COUNT


def decode(data: bytes, read_value: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = read_value(reader)
    require(reader.offset == len(data), "a value has trailing bytes")
    return value


def read_point(reader: Reader) -> Point:
    point = reader.read_bytes(32)
    # libsodium 1.0.18 ignores bit 255, which RFC 9496 refuses.
    require(
        point[31] < 128 and rbcl.crypto_core_ristretto255_is_valid_point(point),
        "a point does not decode",
    )
    return point


def read_points(reader: Reader, count: int = KEY_COUNT) -> list[Point]:
    return [read_point(reader) for _ in range(count)]


def read_scalar(reader: Reader) -> int:
    scalar = reader.read_integer(32)
    require(scalar < ORDER, "a scalar is not below the group's order")
    return scalar


def read_scalars(reader: Reader, count: int = KEY_COUNT) -> list[int]:
    return [read_scalar(reader) for _ in range(count)]


def read_matrix(reader: Reader) -> list[Row]:
    """Reads a Vec<[Point; 11]>."""
    return reader.read_list(lambda: read_points(reader))


def encode_matrix(rows: Iterable[Row]) -> bytes:
    return encode_list(map(b"".join, rows))


def add_points(points: Iterable[Point]) -> Point:
    return reduce(rbcl.crypto_core_ristretto255_add, points, IDENTITY)


def subtract_points(left: Point, right: Point) -> Point:
    difference: Point = rbcl.crypto_core_ristretto255_sub(left, right)
    return difference


def multiply_point(scalar: int, point: Point = GENERATOR) -> Point:
    # libsodium reports a product that is the identity as an error.
    if scalar % ORDER == 0 or point == IDENTITY:
        return IDENTITY
    encoding = encode_integer(scalar % ORDER, 32)
    product: Point = rbcl.crypto_scalarmult_ristretto255(encoding, point)
    return product


def combine_points(scalars: Iterable[int], points: Iterable[Point]) -> Point:
    return add_points(
        multiply_point(scalar, point)
        for scalar, point in zip(scalars, points, strict=True)
    )


def derive_block(seed: bytes, index: int) -> bytes:
    return hashlib.sha512(seed + encode_integer(index, 8)).digest()


def derive_scalar(seed: bytes, index: int = 0) -> int:
    return int.from_bytes(derive_block(seed, index), "little") % ORDER


def derive_point(seed: bytes, index: int) -> Point:
    point: Point = rbcl.crypto_core_ristretto255_from_hash(derive_block(seed, index))
    return point


def derive_weights(seed: bytes, count: int) -> list[int]:
    blocks = (derive_block(seed, index) for index in range((count + 3) // 4))
    reader = Reader(b"".join(blocks))
    return [reader.read_integer(16) for _ in range(count)]


def compute_lagrange_coefficients(servers: list[int], threshold: int) -> list[int]:
    require(
        len(set(servers)) == len(servers) == threshold,
        f"the shares are from servers {servers}, expected {threshold} distinct ones",
    )
    return [
        prod((m + 1) * pow(m - k, -1, ORDER) for m in servers if m != k) % ORDER
        for k in servers
    ]


@dataclass(frozen=True)
class SchnorrProof:
    announcement: Point
    response: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(read_point(reader), read_scalar(reader))

    def verify(self, message: bytes, point: Point) -> None:
        seed = hash_labeled("qcf-v1-mixing-schnorr", message, point, self.announcement)
        expected = combine_points([1, derive_scalar(seed)], [self.announcement, point])
        require(
            point != IDENTITY and multiply_point(self.response) == expected,
            "a Schnorr proof is invalid",
        )


@dataclass(frozen=True)
class EqualityProof:
    challenge: int
    response: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(read_scalar(reader), read_scalar(reader))

    def verify(self, message: bytes, key: Point, base: Point, product: Point) -> None:
        scalars = [self.response, -self.challenge]
        seed = hash_labeled(
            "qcf-v1-mixing-equality",
            message,
            key,
            base,
            product,
            combine_points(scalars, [GENERATOR, key]),
            combine_points(scalars, [base, product]),
        )
        require(derive_scalar(seed) == self.challenge, "an equality proof is invalid")
