"""Slot settings, the slot history of a configuration, and the slots that follow from them."""

from dataclasses import dataclass
from typing import Any, Self

from .encoding import Reader, encode_integer, encode_list, encode_string

# The order of the fields in the encoding.
SETTING_FIELDS = (
    "slot_s",
    "record_difficulty",
    "pass_limit_per_s",
    "cover_per_mailbox_per_hour",
)


@dataclass(frozen=True)
class SlotTerms:
    first_slot: int
    offset_ms: int
    settings: dict[str, int]
    mix_keys: list[bytes]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        first_slot, offset_ms = reader.read_integer(8), reader.read_integer(8)
        return cls(first_slot, offset_ms, read_settings(reader), reader.read_digests())

    def get_end_offset_ms(self, slot: int) -> int:
        slot_count = slot - self.first_slot + 1
        return self.offset_ms + slot_count * self.settings["slot_s"] * 1000

    def get_route(self, slot: int) -> tuple[bytes, bytes]:
        """Returns the identity keys of the entry and the exit."""
        count = len(self.mix_keys)
        distance = 1 + slot // count % max(count - 1, 1)
        return self.mix_keys[slot % count], self.mix_keys[(slot + distance) % count]


def read_settings(reader: Reader) -> dict[str, int]:
    return {name: reader.read_integer(4) for name in SETTING_FIELDS}


def read_mix_key(reader: Reader) -> bytes:
    """Reads a mix's descriptor, and returns its identity key."""
    _, key, _ = reader.read_string(), reader.read_bytes(32), reader.read_string()
    return key


def read_slot_history(
    reader: Reader, settings: dict[str, int], mix_keys: list[bytes]
) -> list[SlotTerms]:
    """Returns the earlier terms, and then those of `settings` and `mix_keys`."""
    first_slot, offset_ms = reader.read_integer(8), reader.read_integer(8)
    earlier_terms = reader.read_list(lambda: SlotTerms.read(reader))
    reader.read_list(lambda: (reader.read_integer(8), read_mix_key(reader)))
    return [*earlier_terms, SlotTerms(first_slot, offset_ms, settings, mix_keys)]


def encode_settings(table: dict[str, Any]) -> bytes:
    return b"".join(encode_integer(table[name], 4) for name in SETTING_FIELDS)


def encode_mix(mix: dict[str, Any]) -> bytes:
    key = bytes.fromhex(mix["identity_key"])
    return encode_string(mix["name"]) + key + encode_string(mix["address"])


def encode_slot_history(history: dict[str, Any]) -> bytes:
    """An empty table is the history of a genesis."""

    def encode_start(table: dict[str, Any]) -> bytes:
        names = ("first_slot", "offset_ms")
        return b"".join(encode_integer(table.get(name, 0), 8) for name in names)

    return (
        encode_start(history)
        + encode_list(
            encode_start(terms)
            + encode_settings(terms["settings"])
            + encode_list(map(bytes.fromhex, terms["mix_keys"]))
            for terms in history.get("earlier_terms", [])
        )
        + encode_list(
            encode_integer(mix["end_ms"], 8) + encode_mix(mix["descriptor"])
            for mix in history.get("draining_mixes", [])
        )
    )
