"""Verifies a receipt against a network file, and optionally decrypts its record."""

import argparse
import sys
from pathlib import Path

from .network import Network
from .note import decode_note
from .receipt import verify_receipt
from .record import compute_record_id, decrypt_record, encode_log
from .report import print_report
from .revocation import Generation, encode_generation_identity


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m verifier", description=__doc__)
    parser.add_argument("network_file", type=Path)
    parser.add_argument("receipt_file", type=Path)
    parser.add_argument("--address", help="the recipient, as `qcf address` prints it")
    parser.add_argument(
        "--key-file",
        type=Path,
        help="the recipient's identity key for the record's period, in hexadecimal",
    )
    parser.add_argument(
        "--generation",
        type=Generation.parse,
        metavar="TIME_S:NONCE",
        help="that of the key, if the recipient has revoked devices",
    )
    arguments = parser.parse_args()
    if (arguments.address is None) != (arguments.key_file is None):
        parser.error("--address and --key-file require each other")
    return arguments


def create_report(arguments: argparse.Namespace) -> dict[str, object]:
    network = Network(arguments.network_file.read_text("utf-8-sig"))
    receipt = verify_receipt(network, arguments.receipt_file.read_bytes())
    log = encode_log(receipt.period, receipt.mailbox)
    report: dict[str, object] = {
        "valid": True,
        "id": compute_record_id(log, receipt.record).hex(),
        "period": receipt.period,
        "mailbox": receipt.mailbox,
        "position": receipt.position,
        "signers": receipt.checkpoint.signers,
        "epoch": receipt.checkpoint.epoch,
        "time_ms": receipt.checkpoint.time_ms,
    }
    if arguments.key_file:
        identity = encode_generation_identity(
            network, receipt.period, arguments.address, arguments.generation
        )
        key = bytes.fromhex(arguments.key_file.read_text("utf-8-sig"))
        kind, body = decrypt_record(receipt.record, log, identity, key)
        report |= {"kind": kind, "body": body.hex(), "note": None}
        if kind == "request":
            part = decode_note(body)
            report |= {
                "note": part.text,
                "part_index": len(part.links),
                "part_count": part.part_count,
            }
    return report


def main() -> int:
    arguments = parse_arguments()
    return print_report(lambda: create_report(arguments), "network file")


if __name__ == "__main__":
    sys.exit(main())
