"""Runs scenarios against a `qcf` binary, or checks the record of an earlier run."""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .cluster import ClusterError
from .record import Record, RecordError
from .report import judge_record, print_report
from .scenario import Options, record_scenario
from .scenarios import SCENARIOS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise-check/run", description=__doc__)
    names = ", ".join(SCENARIOS)
    parser.add_argument(
        "scenarios", nargs="*", metavar="SCENARIO", help=f"{names} (default: all)"
    )
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--qcf", type=Path, help="the binary under test")
    source.add_argument("--record", type=Path, help="only check this record")
    parser.add_argument("--qcf-lab", type=Path, help="default: beside --qcf")
    parser.add_argument("--servers", type=int, help="default: the scenario's")
    parser.add_argument("--slot-s", type=int, help="default: the scenario's")
    parser.add_argument("--base-port", type=int, help="default: a free range")
    parser.add_argument("--sends-per-s", type=float, default=5, help="default: 5")
    parser.add_argument(
        "--load-per-s",
        type=int,
        default=100,
        help="background sends a second, and as many fetches; 0 for none (default: 100)",
    )
    parser.add_argument("--seed", type=int, default=0, help="default: 0")
    parser.add_argument(
        "--output-directory",
        type=Path,
        help="keeps records, profiles and logs (default: kept only after a failure)",
    )
    arguments = parser.parse_args()
    if unknown := sorted(set(arguments.scenarios) - set(SCENARIOS)):
        parser.error(f"unknown scenarios {unknown}; expected some of {names}")
    if arguments.sends_per_s <= 0:
        parser.error(f"--sends-per-s is {arguments.sends_per_s}; expected above 0")
    if arguments.load_per_s < 0:
        parser.error(f"--load-per-s is {arguments.load_per_s}; expected 0 or more")
    return arguments


def check_record(path: Path) -> bool:
    report = judge_record(Record.read(path))
    print_report(report)
    return report.has_passed


def run_scenarios(arguments: argparse.Namespace) -> bool:
    qcf = arguments.qcf.absolute()
    options = Options(
        qcf,
        (arguments.qcf_lab or qcf.with_name("qcf-lab")).absolute(),
        arguments.seed,
        arguments.sends_per_s,
        arguments.servers,
        arguments.load_per_s,
        arguments.base_port,
        arguments.slot_s,
    )
    directory = arguments.output_directory or Path(tempfile.mkdtemp("-promise-check"))
    directory = directory.absolute()
    results = [
        check_record(record_scenario(SCENARIOS[name], options, directory / name))
        for name in arguments.scenarios or SCENARIOS
    ]
    if all(results) and not arguments.output_directory:
        shutil.rmtree(directory)
    else:
        print(f"The records and logs are in {directory}")
    return all(results)


def main() -> int:
    arguments = parse_arguments()
    # Unwinding stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if arguments.record:
            return 0 if check_record(arguments.record) else 1
        return 0 if run_scenarios(arguments) else 1
    except (ClusterError, OSError, RecordError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
