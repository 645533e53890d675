"""The difference between two configurations."""

from dataclasses import dataclass
from os.path import commonprefix
from typing import Self

from .encoding import Reader, encode_set, require


@dataclass(frozen=True)
class Splice:
    offset: int
    removed_size: int
    inserted: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        offset, removed_size = reader.read_integer(4), reader.read_integer(4)
        return cls(offset, removed_size, reader.read_bytes(reader.read_integer(4)))

    @classmethod
    def compute(cls, old: bytes, new: bytes) -> Self:
        if old == new:
            return cls(0, 0, b"")
        offset = len(commonprefix([old, new]))
        old, new = old[offset:], new[offset:]
        suffix_size = len(commonprefix([old[::-1], new[::-1]]))
        return cls(offset, len(old) - suffix_size, new[: len(new) - suffix_size])

    def apply(self, old: bytes) -> bytes:
        suffix = old[self.offset + self.removed_size :]
        new = old[: self.offset] + self.inserted + suffix
        require(self == self.compute(old, new), "a splice is not canonical")
        return new


@dataclass(frozen=True)
class SetDelta:
    is_replacement: int
    removed: list[str]
    added: list[str]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        is_replacement = reader.read_integer(1)
        removed = reader.read_list(reader.read_string)
        return cls(is_replacement, removed, reader.read_list(reader.read_string))

    @classmethod
    def compute(cls, old: set[str], new: set[str]) -> Self:
        removed = old - new
        if removed and len(encode_set(removed)) > len(encode_set(old & new)):
            return cls(1, [], sorted(new))
        return cls(0, sorted(removed), sorted(new - old))

    def apply(self, old: list[str]) -> set[str]:
        kept = set() if self.is_replacement else set(old) - set(self.removed)
        new = kept | set(self.added)
        require(self == self.compute(set(old), new), "a set's delta is not canonical")
        return new
