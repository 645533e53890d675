"""Generations, and the list of revocations."""

from dataclasses import dataclass
from typing import Self

from .encoding import encode_integer, encode_list, encode_string, hash_labeled
from .network import Network
from .record import encode_identity

FUTURE_PERIOD_COUNT = 5
# A claim's lifetime, and how far another can be dated ahead.
LAST_EARLIER_CLAIM_S = 86_400 + 60
TAG_SIZE = 12


@dataclass(frozen=True)
class Generation:
    time_s: int
    nonce: int

    @classmethod
    def derive(cls, device_key: bytes, time_s: int) -> Self:
        digest = hash_labeled("qcf-v3-generation", device_key)
        return cls(time_s, int.from_bytes(digest[:4], "little"))

    @classmethod
    def parse(cls, text: str) -> Self:
        time_s, nonce = map(int, text.split(":"))
        if not (0 <= time_s < 2**32 and 0 <= nonce < 2**32):
            raise ValueError(f"{text} is not two integers of 32 bits")
        return cls(time_s, nonce)

    def encode(self) -> bytes:
        return encode_integer(self.time_s, 4) + encode_integer(self.nonce, 4)

    def get_last_period(self, network: Network) -> int:
        time_ms = 1000 * (self.time_s + LAST_EARLIER_CLAIM_S)
        return network.get_period(time_ms) + FUTURE_PERIOD_COUNT


def encode_generation_identity(
    network: Network, period: int, address: str, generation: Generation | None
) -> bytes:
    if generation is None or period > generation.get_last_period(network):
        return encode_identity(network.id, period, address)
    fields = encode_integer(period, 4) + encode_string(address) + generation.encode()
    return encode_string("qcf-v3-identity") + network.id + fields


def encode_entry(network: Network, address: str, generation: Generation) -> bytes:
    digest = hash_labeled("qcf-v3-revoked-address", network.id, encode_string(address))
    return digest[:TAG_SIZE] + generation.encode()


def compute_list_digest(entries: list[bytes]) -> bytes:
    return hash_labeled("qcf-v3-revocation-list", encode_list(entries))
