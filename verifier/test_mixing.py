"""Checks vectors/mixing-*.json with the verifier, and that it refuses altered batches."""

import contextlib
import copy
import io
import json
import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from .encoding import VerificationError, encode_integer
from .mixing import audit, group, shuffle
from .mixing.__main__ import main
from .mixing.audit import audit_secrets, get_byte_strings
from .mixing.decryption import decode_uniform_point
from .mixing.dkg import Dkg, KeySet
from .test_vectors import load_cases

[BATCH] = load_cases("mixing-batch")


def run_audit(batch: dict[str, Any]) -> tuple[int, dict[str, Any]]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "batch.json"
        path.write_text(json.dumps([batch]))
        with contextlib.redirect_stdout(io.StringIO()) as output:
            exit_code = main([str(path)])
    return exit_code, json.loads(output.getvalue())


def alter_value(value: Any, offset: int = -32) -> Any:
    """Changes an integer, one byte of a string, or the last element of a list."""
    if isinstance(value, int):
        return value + 1
    if isinstance(value, list):
        return [*value[:-1], alter_value(value[-1], offset)]
    if isinstance(value, dict):
        return value | {"mailbox": value["mailbox"] + 1}
    data = bytearray.fromhex(value)
    data[offset] ^= 2
    return data.hex()


class MixingTest(unittest.TestCase):
    def assert_refused(self, fields: dict[str, Any], cause: str = "") -> None:
        exit_code, report = run_audit(BATCH | fields)
        self.assertEqual((exit_code, report["valid"]), (1, False), list(fields))
        self.assertIn(cause, report["error"])

    def test_encodings(self) -> None:
        [case] = load_cases("mixing-encodings")
        seed, context = (bytes.fromhex(case[n]) for n in ("seed", "batch_context"))
        rows = shuffle.derive_cover_rows(context, 1025)
        lists = {
            "scalars": [
                encode_integer(group.derive_scalar(seed, i), 32) for i in (0, 1)
            ],
            "points": [group.derive_point(seed, index) for index in (0, 1)],
            "weights": [encode_integer(w, 32) for w in group.derive_weights(seed, 6)],
            "decoded_points": [
                decode_uniform_point(bytes.fromhex(u)) for u in case["uniform_points"]
            ],
            "first_cover_rows": [b"".join(row) for row in rows[:2]],
            "slice_digests_of_1025_cover_rows": shuffle.compute_slice_digests(rows),
        }
        computed: dict[str, Any] = {n: [v.hex() for v in lists[n]] for n in lists}
        digest = shuffle.compute_output_digest(rows)
        computed["digest_of_1025_cover_rows"] = digest.hex()
        inputs = {n: case[n] for n in ("seed", "batch_context", "uniform_points")}
        self.assertEqual(computed | inputs, case)

    def test_batch(self) -> None:
        exit_code, report = run_audit(BATCH)
        self.assertEqual(exit_code, 0, report)
        [batch] = report["batches"]
        self.assertEqual((batch["envelope_count"], len(batch["authors"])), (2, 3))

    def test_batch_without_secrets_and_with_lists(self) -> None:
        batch = copy.copy(BATCH)
        for name in ("receiver_secrets", "key_shares", "sent_plaintexts"):
            del batch[name]
        names = ("share_lists", "slice_plaintexts", "slice_statement", "slice_seed")
        batch["slices"] = [{name: batch.pop(name) for name in (*names, "check_shares")}]
        batch["envelope_contexts"] = [batch.pop("envelope_context")] * 2
        self.assertEqual(run_audit(batch), run_audit(BATCH))

    def test_batch_without_its_dkg_and_share_lists(self) -> None:
        batch = {
            n: v for n, v in BATCH.items() if n not in ("dkg_context", "share_lists")
        }
        self.assertEqual(run_audit(batch), run_audit(BATCH))
        for name in ("key_set", "slice_plaintexts", "check_shares"):
            self.assertEqual(run_audit(batch | {name: alter_value(batch[name])})[0], 1)

    def test_reshare(self) -> None:
        [case] = load_cases("mixing-reshare")
        source = group.decode(get_byte_strings(case, "source_key_sets")[0], KeySet.read)
        context = bytes.fromhex(case["dkg_context"])
        dkg = Dkg(context, get_byte_strings(case, "receiver_keys"), source)
        self.assertEqual(dkg.digest.hex(), case["dkg_digest"])
        encodings = get_byte_strings(case, "dealings")
        dealings = [group.decode(data, dkg.read_dealing) for data in encodings]
        key_set = dkg.combine_dealings(dealings)
        self.assertEqual(key_set.encoding.hex(), case["key_set"])
        self.assertEqual(key_set.encryption_key, source.encryption_key)
        audit_secrets(case, dkg, key_set, dealings)
        with self.assertRaisesRegex(VerificationError, "expected at least 3"):
            dkg.combine_dealings(dealings[:2])
        with self.assertRaisesRegex(VerificationError, "are not its shares"):
            group.decode(bytes(2) + encodings[0][2:], dkg.read_dealing)

    def test_each_altered_field_is_refused(self) -> None:
        for name, value in BATCH.items():
            self.assert_refused({name: alter_value(value)})

    def test_each_shuffle_equation_is_checked(self) -> None:
        # No challenge depends on the responses for the two openings.
        start = 4 + 32 * 18 + 20 * len(BATCH["records"])
        for index in range(2):
            proofs = alter_value(BATCH["hop_proofs"], start + 32 * index)
            self.assert_refused({"hop_proofs": proofs}, f"equation {index + 1} ")
        # Equation 3 is the first that reads the weights, and 4 the first that reads rows.
        weights = [1] * len(BATCH["records"])
        with mock.patch.object(shuffle, "derive_weights", return_value=weights):
            self.assert_refused({}, "equation 3 ")
        rows = [[group.GENERATOR] * group.COLUMN_COUNT] * BATCH["cover_count"]
        with mock.patch.object(audit, "derive_cover_rows", return_value=rows):
            self.assert_refused({}, "equation 4 ")

    def test_hop_count_may_be_below_the_threshold_and_not_below_f_plus_1(self) -> None:
        self.assertEqual(run_audit(BATCH | {"hop_count": 2})[0], 0)
        self.assert_refused({"hop_count": 1}, "hop_count")
        hops = {name: BATCH[name][:1] for name in BATCH if name.startswith("hop_")}
        self.assert_refused(hops | {"hop_count": 2}, "the authors are")

    def test_missing_and_repeated_messages_are_refused(self) -> None:
        hop_names = [name for name in BATCH if name.startswith("hop_")]
        self.assert_refused({n: BATCH[n][:-1] for n in hop_names}, "the authors are")
        for name in ("share_lists", "check_shares"):
            for shares in (BATCH[name][:2], BATCH[name][:2] + BATCH[name][:1]):
                self.assert_refused({name: shares}, "expected 3 distinct ones")
        self.assert_refused({"sealed_rows": BATCH["sealed_rows"] * 2}, "is repeated")
        self.assert_refused({"complaints": []}, "key_set differs")
        self.assert_refused({"complaints": BATCH["false_complaints"]}, "match")

    def test_noncanonical_encodings_are_refused(self) -> None:
        with self.assertRaisesRegex(VerificationError, "does not decode"):
            group.decode(bytes(31) + b"\x80", group.read_point)
        with self.assertRaisesRegex(VerificationError, "not below"):
            group.decode(encode_integer(group.ORDER, 32), group.read_scalar)
