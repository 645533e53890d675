"""The network file, checkpoints, and the chain of configurations."""

import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Self

from .curve import is_signature_valid
from .delta import SetDelta, Splice
from .encoding import (
    Reader,
    encode_integer,
    encode_list,
    encode_set,
    encode_string,
    hash_labeled,
    require,
)
from .slots import (
    SlotTerms,
    encode_mix,
    encode_settings,
    encode_slot_history,
    read_mix_key,
    read_settings,
    read_slot_history,
)

Table = dict[str, Any]
DELAY_MARKER = 255
REVOCATIONS_MARKER = 254
ARCHIVE_FLAG = 2**31
FINALIZE_VOTE = b"\x02"
# The order of the fields in the encoding.
VERSION_1_FIELDS = (
    "overall_allowance_per_s",
    "mailbox_allowance_per_s",
    "record_difficulty",
)
ADDRESS_FIELDS = ("peer_address", "gateway_address", "ceremony_address")
HEADER_INTEGER_FIELDS = ("epoch", "view", "height", "time_ms")
HEADER_DIGEST_FIELDS = (
    "parent",
    "body_digest",
    "config_digest",
    "nonce_root",
    "control_digest",
)


@dataclass(frozen=True)
class Layout:
    first_period: int
    mailbox_bits: int
    desks: list[str]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        first_period, mailbox_bits = reader.read_integer(4), reader.read_integer(1)
        return cls(first_period, mailbox_bits, reader.read_list(reader.read_string))

    def encode(self, desks: Iterable[str]) -> bytes:
        prefix = encode_integer(self.first_period, 4)
        return prefix + encode_integer(self.mailbox_bits, 1) + encode_set(desks)


@dataclass(frozen=True)
class Config:
    encoding: bytes
    epoch: int
    layouts: list[Layout]
    master_public_key: bytes
    signing_keys: list[bytes]
    slot_terms: list[SlotTerms]  # Empty for parameters of version 1.
    dkim_domains: list[str]
    # Parts of `encoding`: before the DKIM domains, before the layouts, and after those.
    settings: bytes
    intake_addresses: bytes
    roster: bytes
    slot_history: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        def read_signing_key() -> bytes:
            reader.read_string()  # name
            reader.read_bytes(32 + 32)  # identity_key, operator_key
            for _ in ADDRESS_FIELDS:
                reader.read_string()
            signing_key = reader.read_bytes(96)
            reader.read_bytes(48 + 2)  # proof_of_possession, share_index
            return signing_key

        start = reader.offset
        epoch = reader.read_integer(8)
        slots = None
        if reader.read_integer(4) == 0:
            version = reader.read_integer(1)
            require(version in (2, 3, 4, 5), "the parameters' version is not 1 to 5")
            slots = (
                read_settings(reader),
                reader.read_list(lambda: read_mix_key(reader)),
            )
            require(version < 4 or not slots[1], "parameters of version 4 list a mix")
            if version >= 3:
                relays = reader.read_list(
                    lambda: (reader.read_string(), reader.read_bytes(32))
                )
                require(
                    version >= 4 or bool(relays),
                    "parameters of version 3 list no relay",
                )
            if version == 5:
                require(reader.read_integer(4) > 0, "min_key_number is 0")
        else:
            reader.read_bytes(4 * (len(VERSION_1_FIELDS) - 1))
        reader.read_integer(4)  # challenge_difficulty
        settings = reader.get_bytes_since(start + 8)
        domains = reader.read_list(reader.read_string)
        offset = reader.offset
        reader.read_list(reader.read_string)
        addresses = reader.get_bytes_since(offset)
        layouts = reader.read_list(lambda: Layout.read(reader))
        offset = reader.offset
        reader.read_integer(4)  # roster version
        polynomial = reader.read_list(lambda: reader.read_bytes(48))
        keys = reader.read_list(read_signing_key)
        require(all([layouts, polynomial, keys]), "a configuration has an empty list")
        roster, offset = reader.get_bytes_since(offset), reader.offset
        terms = read_slot_history(reader, *slots) if slots else []
        parts = settings, addresses, roster, reader.get_bytes_since(offset)
        encoding = reader.get_bytes_since(start)
        return cls(
            encoding, epoch, layouts, polynomial[0], keys, terms, domains, *parts
        )

    def read_delta(self, reader: Reader, epoch: int) -> Self:
        """Returns the configuration of `epoch` that a delta makes of this one."""
        old_parts = [self.encode_parameters(), self.roster, self.slot_history]
        parameters, roster, history = [Splice.read(reader).apply(p) for p in old_parts]
        prefix, suffix = encode_integer(epoch, 8), roster + history
        bare = self.read(Reader(prefix + parameters + suffix))
        require(
            [bare.encode_parameters(), bare.roster, bare.slot_history]
            == [parameters, roster, history],
            "a splice gives no part of a configuration",
        )
        domains = SetDelta.read(reader).apply(self.dkim_domains)
        deltas = reader.read_list(lambda: SetDelta.read(reader))
        require(len(deltas) == len(bare.layouts) <= 4, "a delta has other layouts")
        desks = [
            delta.apply(self.get_layout(layout.first_period).desks)
            for layout, delta in zip(bare.layouts, deltas, strict=True)
        ]
        return self.read(
            Reader(prefix + bare.encode_parameters(domains, desks) + suffix)
        )

    def encode_parameters(
        self, domains: Iterable[str] = (), desks: list[set[str]] | None = None
    ) -> bytes:
        """Returns the parameters with these sets in place of their own."""
        layouts = map(Layout.encode, self.layouts, desks or [set()] * len(self.layouts))
        prefix = self.settings + encode_set(domains) + self.intake_addresses
        return prefix + encode_list(layouts)

    def get_layout(self, period: int) -> Layout:
        started = [layout for layout in self.layouts if layout.first_period <= period]
        return started[-1] if started else self.layouts[0]


@dataclass(frozen=True)
class Checkpoint:
    epoch: int
    time_ms: int
    config_digest: bytes
    control_digest: bytes
    period_roots: list[bytes]
    extended_tables: list[int]
    signers: list[int]
    vote: bytes  # What the signers signed, after the label and the network id.
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        version, extended_tables = reader.read_integer(1), []
        if version == REVOCATIONS_MARKER:
            reader.read_bytes(4 + 32)  # count, digest
            version = reader.read_integer(1)
        if version == DELAY_MARKER:
            reader.read_bytes(8 + 8)  # delivery_time_ms, deletion_time_ms
            extended_tables = reader.read_list(lambda: reader.read_integer(4))
            version = reader.read_integer(1)
        require(version in (1, 2), "the header's version is not 1 or 2")
        epoch, _, _, time_ms = [reader.read_integer(8) for _ in HEADER_INTEGER_FIELDS]
        digests = {name: reader.read_bytes(32) for name in HEADER_DIGEST_FIELDS}
        roots = reader.read_digests()
        digest = hash_labeled("qcf-v1-header", reader.data[start : reader.offset])
        view, parent_view = reader.read_bytes(8), reader.read_bytes(8)
        bitmap, signature = reader.read_integer(16), reader.read_bytes(48)
        signers = [index for index in range(128) if bitmap >> index & 1]
        vote = encode_integer(epoch, 8) + view + FINALIZE_VOTE + parent_view + digest
        config, control = digests["config_digest"], digests["control_digest"]
        return cls(
            epoch,
            time_ms,
            config,
            control,
            roots,
            extended_tables,
            signers,
            vote,
            signature,
        )


class Network:
    """A genesis, and the configuration of each epoch whose transition has been verified."""

    def __init__(self, network_file: str) -> None:
        file = tomllib.loads(network_file)
        require(
            file["version"] in (1, 2, 3), "the network file's version is not 1, 2 or 3"
        )
        genesis = file["genesis"]
        self.max_mailbox_bits: int = genesis["max_mailbox_bits"]
        self.start_ms: int = genesis["schedule"]["start_ms"]
        self.period_ms: int = genesis["schedule"]["period_ms"]
        require(self.period_ms > 0, "period_ms is 0")
        # By epoch. A receipt can add epochs after a gap.
        self.configs = {0: Config.read(Reader(encode_config(genesis["config"])))}
        self.id = hash_labeled(
            "qcf-v1-genesis",
            encode_integer(self.max_mailbox_bits, 1),
            encode_integer(self.start_ms, 8),
            encode_integer(self.period_ms, 8),
            self.configs[0].encoding,
        )
        require(
            self.id == bytes.fromhex(file["network_id"]),
            "network_id does not match the genesis",
        )
        for transition in file.get("links", []):
            encoding = encode_checkpoint(transition["checkpoint"])
            self.read_transition(Reader(encoding + encode_config(transition["config"])))
        for text in file.get("chain", {}).get("transitions", []):
            reader, base = Reader(bytes.fromhex(text)), max(self.configs)
            epoch = self.read_compact_transition(reader, base)
            require(epoch == base + 1, "a transition skips an epoch")
            require(
                reader.offset == len(reader.data), "a transition has trailing bytes"
            )

    def read_transition(self, reader: Reader) -> int:
        """Verifies a transition and returns its epoch, which it adds or compares with the known one."""
        checkpoint, config = Checkpoint.read(reader), Config.read(reader)
        self.verify_checkpoint(checkpoint)
        return self.add_config(checkpoint, config)

    def read_compact_transition(self, reader: Reader, base_epoch: int) -> int:
        """Like `read_transition`, for a delta from `base_epoch`, whose roster must have signed."""
        checkpoint = Checkpoint.read(reader)
        require(checkpoint.epoch >= base_epoch, "the transitions are out of order")
        self.verify_checkpoint(checkpoint, base_epoch)
        config = self.configs[base_epoch].read_delta(reader, checkpoint.epoch + 1)
        return self.add_config(checkpoint, config)

    def add_config(self, checkpoint: Checkpoint, config: Config) -> int:
        require(
            checkpoint.config_digest == hash_labeled("qcf-v1-config", config.encoding),
            "a transition's checkpoint does not commit to its configuration",
        )
        require(config.epoch == checkpoint.epoch + 1, "a transition skips an epoch")
        require(
            config.master_public_key == self.configs[0].master_public_key,
            "a transition changes the master public key",
        )
        require(
            all(item.mailbox_bits <= self.max_mailbox_bits for item in config.layouts),
            "a transition exceeds max_mailbox_bits",
        )
        require(
            self.configs.setdefault(config.epoch, config) == config,
            f"epoch {config.epoch} has two configurations",
        )
        return config.epoch

    def verify_checkpoint(
        self, checkpoint: Checkpoint, roster_epoch: int | None = None
    ) -> None:
        epoch = checkpoint.epoch if roster_epoch is None else roster_epoch
        signers = checkpoint.signers
        require(epoch in self.configs, f"no transition leads to epoch {epoch}")
        keys = self.configs[epoch].signing_keys
        quorum = len(keys) - (len(keys) - 1) // 3
        require(len(signers) >= quorum, f"{len(signers)} signers, expected {quorum}")
        require(signers[-1] < len(keys), f"signer {signers[-1]} is not in the roster")
        message = encode_string("qcf-v1-vote") + self.id + checkpoint.vote
        signer_keys = [keys[index] for index in signers]
        require(
            is_signature_valid(signer_keys, message, checkpoint.signature),
            "a checkpoint's signature is invalid",
        )

    def get_period(self, time_ms: int) -> int:
        return max(time_ms - self.start_ms, 0) // self.period_ms

    def get_closing_delay_ms(self) -> int:
        return 6000 * min(max(self.period_ms // 6000, 1), 30)

    def get_slot_terms(self, slot: int) -> SlotTerms:
        known = [
            terms
            for _, config in sorted(self.configs.items())
            for terms in config.slot_terms
        ]
        started = [terms for terms in known if terms.first_slot <= slot]
        require(bool(started), f"no configuration has slot {slot}")
        return started[-1]

    def get_slot_expiry_s(self, end_ms: int) -> int:
        period_end_ms = self.start_ms + (self.get_period(end_ms) + 1) * self.period_ms
        closing_ms = period_end_ms + self.get_closing_delay_ms()
        return min(end_ms + 3_600_000, closing_ms) // 1000

    def get_retained_periods(self, time_ms: int) -> range:
        lifetime_ms = self.get_closing_delay_ms()
        current = self.get_period(time_ms)
        first = max(self.get_period(time_ms - lifetime_ms - 1) - 1, current - 2, 0)
        return range(first, current + 1)

    def list_periods(self, checkpoint: Checkpoint) -> list[int]:
        """Returns the periods that have a table under `checkpoint`, oldest first."""
        extended = [it for it in checkpoint.extended_tables if it < ARCHIVE_FLAG]
        return [*extended, *self.get_retained_periods(checkpoint.time_ms)]

    def get_mailbox(self, period: int, address: str) -> int:
        layout = self.configs[max(self.configs)].get_layout(period)
        if address in layout.desks:
            return 1 << layout.mailbox_bits
        digest = hash_labeled("qcf-v1-mailbox", self.id, encode_string(address))
        return int.from_bytes(digest, "big") >> 256 - layout.mailbox_bits


def encode_member(member: Table) -> bytes:
    descriptor = member["descriptor"]
    return (
        encode_string(descriptor["name"])
        + bytes.fromhex(descriptor["identity_key"] + descriptor["operator_key"])
        + b"".join(encode_string(descriptor[name]) for name in ADDRESS_FIELDS)
        + bytes.fromhex(member["signing_key"] + member["proof_of_possession"])
        + encode_integer(member["share_index"], 2)
    )


def encode_config(config: Table) -> bytes:
    parameters, roster = config["parameters"], config["roster"]
    if "version" in parameters:
        prefix = encode_integer(0, 4) + encode_integer(parameters["version"], 1)
        prefix += encode_settings(parameters)
        prefix += encode_list(map(encode_mix, parameters["mixes"]))
        if parameters["version"] >= 3:
            prefix += encode_list(
                encode_string(relay["address"]) + bytes.fromhex(relay["key"])
                for relay in parameters.get("relays", [])
            )
        if parameters["version"] == 5:
            prefix += encode_integer(parameters["min_key_number"], 4)
        history = encode_slot_history(config.get("slot_history", {}))
    else:
        prefix = b"".join(encode_integer(parameters[f], 4) for f in VERSION_1_FIELDS)
        history = b""
    return (
        encode_integer(config["epoch"], 8)
        + prefix
        + encode_integer(parameters["challenge_difficulty"], 4)
        + encode_set(parameters["dkim_domains"])
        + encode_list(map(encode_string, parameters["intake_addresses"]))
        + encode_list(
            encode_integer(layout["first_period"], 4)
            + encode_integer(layout["mailbox_bits"], 1)
            + encode_set(layout["desks"])
            for layout in parameters["layouts"]
        )
        + encode_integer(roster["version"], 4)
        + encode_list(map(bytes.fromhex, roster["polynomial"]))
        + encode_list(map(encode_member, roster["members"]))
        + history
    )


def encode_delay(delay: Table) -> bytes:
    return (
        encode_integer(DELAY_MARKER, 1)
        + encode_integer(delay["delivery_time_ms"], 8)
        + encode_integer(delay["deletion_time_ms"], 8)
        + encode_list(encode_integer(table, 4) for table in delay["extended_tables"])
    )


def encode_revocation_head(head: Table) -> bytes:
    marker = encode_integer(REVOCATIONS_MARKER, 1)
    return marker + encode_integer(head["count"], 4) + bytes.fromhex(head["digest"])


def encode_checkpoint(checkpoint: Table) -> bytes:
    header, certificate = checkpoint["header"], checkpoint["certificate"]
    head = header.get("revocations")
    return (
        (encode_revocation_head(head) if head else b"")
        + (encode_delay(header["delay"]) if "delay" in header else b"")
        + encode_integer(header["version"], 1)
        + b"".join(encode_integer(header[name], 8) for name in HEADER_INTEGER_FIELDS)
        + b"".join(bytes.fromhex(header[name]) for name in HEADER_DIGEST_FIELDS)
        + encode_list(map(bytes.fromhex, header["period_roots"]))
        + encode_integer(certificate["view"], 8)
        + encode_integer(certificate["parent_view"], 8)
        + encode_integer(sum(1 << index for index in set(certificate["signers"])), 16)
        + bytes.fromhex(certificate["signature"])
    )
