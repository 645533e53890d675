"""Checks vectors/ with the verifier. It needs argon2-cffi besides requirements.txt."""

import json
import unittest
from pathlib import Path
from typing import Any

from argon2.low_level import Type, hash_secret_raw
from py_ecc.bls.g2_primitives import G1_to_pubkey, G2_to_signature
from py_ecc.optimized_bls12_381 import G1, multiply

from .curve import compute_pairing, decode_point, hash_identity
from .encoding import (
    Reader,
    VerificationError,
    compute_root,
    encode_integer,
    encode_list,
    encode_string,
    hash_labeled,
)
from .network import Checkpoint, Network, encode_checkpoint
from .note import NotePart, decode_note
from .receipt import Receipt, verify_receipt
from .record import (
    compute_record_id,
    decrypt_record,
    derive_key,
    encode_identity,
    encode_log,
)
from .revocation import (
    Generation,
    compute_list_digest,
    encode_entry,
    encode_generation_identity,
)

DIRECTORY = Path(__file__).parent.parent / "vectors"
NETWORK_FILE = (DIRECTORY / "network.toml").read_text("utf-8")
RECEIPT_FILE = (DIRECTORY / "receipt.bin").read_bytes()
NETWORK = Network(NETWORK_FILE)


def load_cases(name: str) -> list[Any]:
    cases: list[Any] = json.loads((DIRECTORY / f"{name}.json").read_text("utf-8"))
    assert cases, f"{name}.json is empty"
    return cases


def describe_receipt(receipt: Receipt) -> dict[str, object]:
    log = encode_log(receipt.period, receipt.mailbox)
    return {
        "id": compute_record_id(log, receipt.record).hex(),
        "period": receipt.period,
        "mailbox": receipt.mailbox,
        "position": receipt.position,
        "signers": receipt.checkpoint.signers,
    }


def is_work_valid(challenge: bytes, difficulty: int, counters: list[int]) -> bool:
    hashes = (
        hash_secret_raw(encode_integer(counter, 4), challenge, 1, 256, 1, 8, Type.ID)
        for counter in counters
    )
    target = (2**64 - 1) // max(1, difficulty // 4)
    is_increasing = counters == sorted(set(counters))
    return is_increasing and all(int.from_bytes(h, "little") <= target for h in hashes)


class VectorTest(unittest.TestCase):
    def test_identities_and_mailboxes(self) -> None:
        for case in load_cases("identities"):
            period, address = case["period"], case["address"]
            identity = encode_identity(NETWORK.id, period, address)
            point = G2_to_signature(hash_identity(identity))
            self.assertEqual(identity.hex(), case["identity"])
            self.assertEqual(point.hex(), case["point"])
            self.assertEqual(NETWORK.get_mailbox(period, address), case["mailbox"])

    def test_revocations(self) -> None:
        entries = []
        for case in load_cases("revocations"):
            address, device_key = case["address"], bytes.fromhex(case["device_key"])
            generation = Generation.derive(device_key, case["time_s"])
            self.assertEqual(generation.nonce, case["nonce"])
            self.assertEqual(generation.get_last_period(NETWORK), case["last_period"])
            for period, expected in case["identities"].items():
                identity = encode_generation_identity(
                    NETWORK, int(period), address, generation
                )
                self.assertEqual(identity.hex(), expected)
            entries.append(encode_entry(NETWORK, address, generation))
            head = {"count": len(entries), "digest": compute_list_digest(entries).hex()}
            self.assertEqual(case["checkpoint"]["header"]["revocations"], head)
            encoding = encode_checkpoint(case["checkpoint"])
            self.assertEqual(encoding.hex(), case["checkpoint_encoding"])
            vote = Checkpoint.read(Reader(encoding)).vote
            self.assertEqual(vote[-32:].hex(), case["header_digest"])

    def test_periods(self) -> None:
        for case in load_cases("periods"):
            retained = NETWORK.get_retained_periods(case["time_ms"])
            self.assertEqual(NETWORK.get_period(case["time_ms"]), case["period"])
            self.assertEqual(list(retained), case["retained"])

    def test_slots_and_groups(self) -> None:
        network = Network((DIRECTORY / "network-2.toml").read_text("utf-8"))
        for case in load_cases("slots"):
            slot = case["slot"]
            terms = network.get_slot_terms(slot)
            end_ms = network.start_ms + terms.get_end_offset_ms(slot)
            period, expiry_s = (
                network.get_period(end_ms),
                network.get_slot_expiry_s(end_ms),
            )
            record = encode_integer(expiry_s, 4) + bytes(324)
            ids = [
                compute_record_id(encode_log(period, index), record) for index in (0, 1)
            ]
            group_id = hash_labeled(
                "qcf-v2-group", encode_integer(slot, 8), encode_list(ids)
            )
            entry_key, exit_key = terms.get_route(slot)
            computed = {
                "end_ms": end_ms,
                "period": period,
                "expiry_s": expiry_s,
                "entry": entry_key.hex(),
                "exit": exit_key.hex(),
                "record_difficulty": terms.settings["record_difficulty"],
                "group_id": group_id.hex(),
            }
            self.assertEqual(computed, {name: case[name] for name in computed})

    def test_parameters_of_version_4(self) -> None:
        for case in load_cases("networks-4"):
            self.assertEqual(Network(case["file"]).id.hex(), case["network_id"])

    def test_records(self) -> None:
        master_public_key = decode_point(NETWORK.configs[0].master_public_key)
        for case in load_cases("records"):
            record = bytes.fromhex(case["record"])
            key = bytes.fromhex(case["identity_key"])
            log = encode_log(case["period"], case["mailbox"])
            identity = encode_identity(NETWORK.id, case["period"], case["address"])
            scalar = int(case["ephemeral_scalar"], 16)
            point = G1_to_pubkey(multiply(G1, scalar))
            value = compute_pairing(
                multiply(master_public_key, scalar), hash_identity(identity)
            )
            secret = derive_key("qcf-v1-kem", value, point + identity)
            self.assertEqual(record[:52], encode_integer(case["expiry_s"], 4) + point)
            self.assertEqual(secret.hex(), case["secret"])
            self.assertEqual(compute_record_id(log, record).hex(), case["id"])
            self.assertEqual(
                decrypt_record(record, log, identity, key),
                ("request", case["note"].encode()),
            )
        with self.assertRaisesRegex(VerificationError, "not for this address"):
            decrypt_record(record, encode_log(0, 99), identity, key)

    def test_notes(self) -> None:
        for case in load_cases("notes"):
            links = [bytes.fromhex(link) for link in case["links"]]
            expected = NotePart(case["text"], links, case["part_count"])
            self.assertEqual(decode_note(bytes.fromhex(case["field"])), expected)

    def test_merkle_proofs(self) -> None:
        for case in load_cases("merkle"):
            size, start = case["size"], case["start"]
            leaves = [bytes([index]) for index in range(size)]
            proof = [bytes.fromhex(digest) for digest in case["proof"]]
            root = compute_root(size, start, leaves[start : case["end"]], proof)
            self.assertEqual(root.hex(), case["root"])
            self.assertEqual(compute_root(size, 0, leaves, []), root)

    def test_checkpoints(self) -> None:
        for case in load_cases("checkpoints"):
            encoding = encode_checkpoint(case["checkpoint"])
            checkpoint = Checkpoint.read(Reader(encoding))
            message = encode_string("qcf-v1-vote") + NETWORK.id + checkpoint.vote
            self.assertEqual(encoding.hex(), case["encoding"])
            self.assertEqual(message.hex(), case["signed_message"])

    def test_receipt(self) -> None:
        receipt = verify_receipt(NETWORK, RECEIPT_FILE)
        self.assertEqual([describe_receipt(receipt)], load_cases("receipt"))

    def test_altered_receipts_are_refused(self) -> None:
        checkpoint = bytes.fromhex(load_cases("checkpoints")[-1]["encoding"])
        start = RECEIPT_FILE.index(checkpoint)
        end = start + len(checkpoint)
        offsets = {
            "does not commit to its configuration": start
            - 1,  # A transition's share_index.
            "signature is invalid": start + 17,  # The header's height.
            "head is not in the checkpoint": end + 8,  # The head's length.
            "record is not at position": len(RECEIPT_FILE) - 1,
        }
        for cause, offset in offsets.items():
            altered = bytearray(RECEIPT_FILE)
            altered[offset] ^= 1
            with self.assertRaisesRegex(VerificationError, cause):
                verify_receipt(NETWORK, bytes(altered))
        one_signer = checkpoint[:-64] + encode_integer(1, 16) + checkpoint[-48:]
        with self.assertRaisesRegex(VerificationError, "1 signers, expected 3"):
            NETWORK.verify_checkpoint(Checkpoint.read(Reader(one_signer)))

    def test_receipts_with_other_transitions_are_refused(self) -> None:
        reader = Reader(RECEIPT_FILE)
        prefix = reader.read_bytes(12 + 32)

        def read_transition() -> bytes:
            start = reader.offset
            NETWORK.read_transition(reader)
            return RECEIPT_FILE[start : reader.offset]

        transitions = reader.read_list(read_transition)
        proof = RECEIPT_FILE[reader.offset :]
        for altered in [[], transitions + transitions[:1]]:
            with self.assertRaisesRegex(VerificationError, "one transition for each"):
                verify_receipt(NETWORK, prefix + encode_list(altered) + proof)

    def test_compact_files(self) -> None:
        text = (DIRECTORY / "compact-network.toml").read_text()
        receipt_file = (DIRECTORY / "compact-receipt.bin").read_bytes()
        genesis_text = text[: text.index("[chain]")]
        latest, founding = Network(text), Network(genesis_text)
        for network in [latest, founding]:
            self.assertEqual(verify_receipt(network, receipt_file).checkpoint.epoch, 9)
        self.assertEqual(list(latest.configs), list(range(10)))
        self.assertEqual(founding.configs, {e: latest.configs[e] for e in (0, 3, 7, 9)})
        reader = Reader(receipt_file[12 + 32 + 4 :])
        Checkpoint.read(reader)
        delta_offset = 12 + 32 + 4 + reader.offset
        # The version, the first splice's offset, and a byte of the first new roster.
        for offset in [11, delta_offset, delta_offset + 400]:
            altered = bytearray(receipt_file)
            altered[offset] ^= 1
            with self.assertRaises(VerificationError):
                verify_receipt(Network(genesis_text), bytes(altered))

    def test_manifest_receipt(self) -> None:
        self.check_manifest_receipt("manifest")

    def test_salted_receipt(self) -> None:
        self.check_manifest_receipt("salted")

    def check_manifest_receipt(self, name: str) -> None:
        text = (DIRECTORY / f"{name}-network.toml").read_text()
        receipt_file = (DIRECTORY / f"{name}-receipt.bin").read_bytes()
        receipt = verify_receipt(Network(text), receipt_file)
        self.assertEqual([describe_receipt(receipt)], load_cases(f"{name}-receipt"))
        start = receipt_file.index(receipt.record)
        end = len(receipt_file)
        # The bytes of the key precede those of r, and the stored envelope precedes both.
        for message, offset in {
            "does not list the record": start - 8,
            "manifest does not list": start + 100,
            "commit to its mixing state": start + 328 + 2,
            "envelope is not at position": end - 32 - 352 - 600,
            "Schnorr proof is invalid|does not decode": end - 32 - 31,
            "r does not open": end - 32,
        }.items():
            altered = bytearray(receipt_file)
            altered[offset] ^= 1
            with self.assertRaisesRegex(VerificationError, message):
                verify_receipt(Network(text), bytes(altered))

    def test_delayed_receipt(self) -> None:
        (case,) = load_cases("delayed-receipt")
        network = Network((DIRECTORY / "delayed-network.toml").read_text())
        receipt_file = (DIRECTORY / "delayed-receipt.bin").read_bytes()
        receipt = verify_receipt(network, receipt_file)
        self.assertEqual(describe_receipt(receipt), case["receipt"])
        self.assertEqual(network.list_periods(receipt.checkpoint), case["periods"])
        encoding = encode_checkpoint(case["checkpoint"])
        self.assertEqual(encoding.hex(), case["encoding"])
        # The signature covers the first extended table.
        altered = bytearray(receipt_file)
        altered[receipt_file.index(encoding) + 1 + 8 + 8 + 4] ^= 1
        with self.assertRaisesRegex(VerificationError, "signature"):
            verify_receipt(network, bytes(altered))

    def test_work(self) -> None:
        for case in load_cases("work"):
            challenge = bytes.fromhex(case["challenge"])
            valid = is_work_valid(challenge, case["difficulty"], case["counters"])
            self.assertEqual(valid, case["valid"], case)

    def test_messages(self) -> None:
        receipt = verify_receipt(NETWORK, RECEIPT_FILE)
        log = encode_log(receipt.period, receipt.mailbox)
        work = b"".join(encode_integer(counter, 4) for counter in (1, 2, 3, 4))
        mailbox = b"\x07" * 32 + encode_list([log])
        cursor = encode_integer(receipt.period + 1, 4) + encode_integer(32, 8)
        origin = encode_integer(receipt.period, 4) + encode_list([cursor])
        origin += b"\x01" + encode_integer(5, 8)
        positions = b"".join(encode_integer(value, 8) for value in (300, 32, 256))
        checkpoint = bytes.fromhex(load_cases("checkpoints")[-1]["encoding"])
        proof = RECEIPT_FILE[RECEIPT_FILE.index(checkpoint) :]
        contents = {
            ("request", "Head"): b"\x00" + encode_list([log]),
            ("request", "Fresh"): b"\x01" + b"\x07" * 32 + encode_list([log]),
            ("request", "Submit"): b"\x02" + log + receipt.record + b"\x01" + work,
            ("request", "ReadMailbox"): b"\x03\x00" + mailbox + origin,
            ("request", "ReadRange"): b"\x03\x01" + log + positions,
            ("request", "Transitions"): b"\x04" + encode_integer(1, 8),
            ("response", "Receipt"): b"\x02" + proof,
            ("response", "Rejected"): b"\x05\x04",
        }
        cases = {(c["direction"], c["variant"]): c for c in load_cases("messages")}
        for (direction, variant), content in contents.items():
            case = cases[direction, variant]
            self.assertEqual((b"\x01" + content).rstrip(b"\0").hex(), case["prefix"])
            self.assertEqual(case["size"], 384 if direction == "request" else 3072)
