"""Audits each batch of a batch file, from the key generation to the records."""

import argparse
import json
import sys
from pathlib import Path

from ..encoding import require
from ..report import print_report
from .audit import audit_batch


def create_report(batch_file: Path) -> dict[str, object]:
    batches = json.loads(batch_file.read_text("utf-8-sig"))
    require(
        isinstance(batches, list) and bool(batches), "the file is not a list of batches"
    )
    return {"valid": True, "batches": [audit_batch(batch) for batch in batches]}


def main(command_line: list[str]) -> int:
    program = "python -m verifier.mixing"
    parser = argparse.ArgumentParser(prog=program, description=__doc__)
    parser.add_argument("batch_file", type=Path)
    arguments = parser.parse_args(command_line)
    return print_report(lambda: create_report(arguments.batch_file), "batch file")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
