#!/usr/bin/env python3
"""Makes a weak quorum for `qcf-lab host`: f servers withhold, and some others lose half of their CPU time.

qcf-lab generate peak | weak_quorum.py trace --slot-s 1 > weak.jsonl
weak_quorum.py steal 300                      # as root, on the host of each weak server
weak_quorum.py summarize weak.history.jsonl weak.report.json 20 60
"""

import argparse
import json
import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

FAULT_MS = 5000
STEAL_PERIOD_S = 0.05


def write_trace(options: argparse.Namespace) -> None:
    """Copies a trace, with other faults: every third server withholds from FAULT_MS on."""
    header, *events = map(json.loads, sys.stdin)
    header["slot_s"] = options.slot_s
    nodes = list(range(0, header["nodes"] - 1, 3))
    events = [
        it for it in events if it["op"] != "fault" and it["at_ms"] < options.end_ms
    ]
    fault = {"op": "fault", "action": "byzantine", "mode": "withhold", "nodes": nodes}
    events.append({"at_ms": FAULT_MS} | fault)
    events.sort(key=lambda event: event["at_ms"])
    sys.stdout.writelines(json.dumps(line) + "\n" for line in [header, *events])


def steal_core(core: int, duration_s: float) -> None:
    """Takes the first half of each period. All cores stop together, since the kernel would move threads to a free one."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        while time.monotonic() % STEAL_PERIOD_S < STEAL_PERIOD_S / 2:
            pass
        time.sleep(-time.monotonic() % STEAL_PERIOD_S)


def steal_cores(options: argparse.Namespace) -> None:
    for core in os.sched_getaffinity(0):
        arguments = (core, options.duration_s)
        multiprocessing.Process(target=steal_core, args=arguments).start()


def summarize_run(options: argparse.Namespace) -> None:
    """Prints the mean time for a block, and each operation's latency in the median second of the interval."""
    start_s, end_s = options.start_s, options.end_s
    with options.history.open() as file:
        origin_s = json.loads(next(file))["start_unix_ms"] / 1000
        commits = [json.loads(line) for line in file if '"type":"commit"' in line[:30]]
    heights = [
        it["height"]
        for it in commits
        if start_s <= it["unix_ms"] / 1000 - origin_s <= end_s
    ]
    block_ms = 1000 * (end_s - start_s) / (max(heights) - min(heights))
    summary = {"start_unix_s": origin_s, "block_ms": round(block_ms)}
    for name, series in json.loads(options.report.read_text())["series"].items():
        if seconds := [it for it in series[start_s:end_s] if it["count"]]:
            summary[name] = {
                field: statistics.median(it[field] or float("inf") for it in seconds)
                for field in ["p50_ms", "p99_ms"]
            } | {"failed": sum(it["failed"] for it in seconds)}
    print(json.dumps(summary))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    trace = commands.add_parser("trace")
    trace.add_argument("--slot-s", type=int, default=1)
    trace.add_argument("--end-ms", type=int, default=sys.maxsize)
    trace.set_defaults(run=write_trace)
    steal = commands.add_parser("steal")
    steal.add_argument("duration_s", type=float)
    steal.set_defaults(run=steal_cores)
    summarize = commands.add_parser("summarize")
    for name, kind in [
        ("history", Path),
        ("report", Path),
        ("start_s", int),
        ("end_s", int),
    ]:
        summarize.add_argument(name, type=kind)
    summarize.set_defaults(run=summarize_run)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
