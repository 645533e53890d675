#!/usr/bin/env python3
"""Prints how hosts spent an interval, as the median, the 90th percentile and the maximum over them.

Usage: summarize_hosts.py START_UNIX_S END_UNIX_S INTERFACE DISK SAMPLE_FILE...

Each SAMPLE_FILE is the output of sample_host.py on one host.
"""

import json
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

TICK_FIELDS = {"busy_ticks": "computing", "steal_ticks": "stolen", "idle_ticks": "idle"}
MIN_REPORTED_CORES = 0.02


def compute_rates(samples: list[Any], interface: str, disk: str) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    duration_s = last["unix_s"] - first["unix_s"]
    ticks = {field: last[field] - first[field] for field in TICK_FIELDS}
    rates: dict[str, float] = defaultdict(float)
    for field, label in TICK_FIELDS.items():
        rates[f"share of the cores' time: {label}"] = ticks[field] / sum(ticks.values())
    sent_bytes = last["sent_bytes"][interface] - first["sent_bytes"][interface]
    rates["MB sent a second"] = sent_bytes / duration_s / 1e6
    disk_ms = last["disk_ms"][disk] - first["disk_ms"][disk]
    rates["share of the time with a disk request"] = disk_ms / duration_s / 1e3
    for earlier, later in pairwise(samples):
        for thread, times_ns in later["threads"].items():
            earlier_ns = earlier["threads"].get(thread, [0, 0])
            for label, start_ns, end_ns in zip(
                ["running", "runnable"], earlier_ns, times_ns
            ):
                # The sum falls when one of the threads with that name exits.
                cores = max(0, end_ns - start_ns) / duration_s / 1e9
                rates[f"threads {label}: {thread.split(' ', 1)[1]}"] += cores
    return rates


def main() -> None:
    start_s, end_s, interface, disk, *paths = sys.argv[1:]
    hosts = []
    for path in paths:
        samples = map(json.loads, Path(path).read_text().splitlines())
        selected = [
            it for it in samples if float(start_s) <= it["unix_s"] <= float(end_s)
        ]
        hosts.append(compute_rates(selected, interface, disk))
    for label in sorted({label for rates in hosts for label in rates}):
        values = sorted(rates.get(label, 0) for rates in hosts)
        if values[-1] >= MIN_REPORTED_CORES or not label.startswith("threads"):
            figures = [
                values[len(values) // 2],
                values[len(values) * 9 // 10],
                values[-1],
            ]
            print(f"{label:<45}" + "".join(f"{figure:>8.2f}" for figure in figures))


if __name__ == "__main__":
    main()
