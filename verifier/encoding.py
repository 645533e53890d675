"""Borsh encoding, labeled hashes and Merkle proofs, as docs/reference/protocol.md defines them."""

import hashlib
from collections.abc import Callable, Iterable
from typing import TypeVar

T = TypeVar("T")


class VerificationError(Exception):
    """The input is malformed, or does not prove what it claims."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def encode_integer(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def encode_string(text: str) -> bytes:
    return encode_integer(len(text.encode()), 4) + text.encode()


def encode_list(elements: Iterable[bytes]) -> bytes:
    encoded = list(elements)
    return encode_integer(len(encoded), 4) + b"".join(encoded)


def encode_set(strings: Iterable[str]) -> bytes:
    return encode_list(map(encode_string, sorted(set(strings))))


def hash_labeled(label: str, *values: bytes) -> bytes:
    return hashlib.sha256(encode_string(label) + b"".join(values)).digest()


class Reader:
    """Decodes Borsh values in sequence."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, size: int) -> bytes:
        require(self.offset + size <= len(self.data), "the input is truncated")
        self.offset += size
        return self.data[self.offset - size : self.offset]

    def get_bytes_since(self, offset: int) -> bytes:
        return self.data[offset : self.offset]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_string(self) -> str:
        return self.read_bytes(self.read_integer(4)).decode()

    def read_list(self, read_element: Callable[[], T]) -> list[T]:
        return [read_element() for _ in range(self.read_integer(4))]

    def read_digests(self) -> list[bytes]:
        return self.read_list(lambda: self.read_bytes(32))


def hash_leaf(data: bytes) -> bytes:
    return hashlib.sha256(b"\x00" + data).digest()


def compute_root(
    size: int, start: int, leaves: list[bytes], proof: list[bytes]
) -> bytes:
    """Returns the root of a tree of `size` leaves that has `leaves` from index `start`."""
    end = start + len(leaves)
    require(start < end <= size, f"leaves {start}..{end} are not in a tree of {size}")
    remaining = proof[::-1]

    def compute_subtree(low: int, high: int) -> bytes:
        if high <= start or end <= low:
            require(bool(remaining), "the Merkle proof is too short")
            return remaining.pop()
        if high - low == 1:
            return hash_leaf(leaves[low - start])
        middle = low + (1 << (high - low - 1).bit_length() - 1)
        children = compute_subtree(low, middle) + compute_subtree(middle, high)
        return hashlib.sha256(b"\x01" + children).digest()

    root = compute_subtree(0, size)
    require(not remaining, "the Merkle proof is too long")
    return root
