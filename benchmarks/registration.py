#!/usr/bin/env python3
"""Replays registrations on a local cluster at 100 ms round trip, for journal/decisions/registration.md.

It prints one JSON object, or with --trace writes the trace for a cluster of several hosts:

    benchmarks/registration.py target/release/qcf-lab --servers 4 --rate 100 --pin-cores 2
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
from pathlib import Path
from typing import Any

USER_COUNT = 2_000_000
FAULTS: dict[str, list[dict[str, Any]]] = {
    "none": [],
    "kill": [{"action": "kill"}],
    "withhold": [{"action": "byzantine", "mode": "withhold"}],
    "shares": [
        {"action": "byzantine", "mode": mode} for mode in ("forge_share", "slow_share")
    ],
}


def generate_trace(options: argparse.Namespace) -> list[dict[str, Any]]:
    """Returns the events of a trace in which as many servers as possible are faulty from time 0."""
    rng = random.Random(options.seed)
    faulty_servers = rng.sample(range(options.servers), (options.servers - 1) // 3)
    faults = FAULTS[options.fault]
    events: list[dict[str, Any]] = [
        {"at_ms": 0, "op": "fault", "nodes": faulty_servers[index :: len(faults)]}
        | fault
        for index, fault in enumerate(faults)
    ]
    start_ms, end_ms = (
        1000 * options.warmup_s,
        1000 * (options.warmup_s + options.duration_s),
    )
    for index in range(options.rate * options.duration_s):
        event = {"op": "register", "address": f"new{index}@example.org"}
        events.append({"at_ms": rng.randrange(start_ms, end_ms)} | event)
    for _ in range(options.sends * end_ms // 1000):
        event = {"op": "send", "to": f"user{rng.randrange(USER_COUNT)}@example.org"}
        events.append({"at_ms": rng.randrange(end_ms), "body_bytes": 120} | event)
    for _ in range(options.fetches * end_ms // 1000):
        event = {
            "op": "fetch",
            "address": f"user{rng.randrange(USER_COUNT)}@example.org",
        }
        events.append({"at_ms": rng.randrange(end_ms), "offline_s": 200} | event)
    header = {"op": "config", "nodes": options.servers, "users": USER_COUNT}
    return [header, *sorted(events, key=lambda event: event["at_ms"])]


def write_trace(path: Path, options: argparse.Namespace) -> None:
    path.write_text(
        "".join(json.dumps(event) + "\n" for event in generate_trace(options))
    )


def run_replay(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    trace, report = directory / "trace.jsonl", directory / "report.json"
    write_trace(trace, options)
    command = [
        options.lab.resolve(),
        "replay",
        trace,
        "--dir",
        directory / "cluster",
        "--report",
        report,
    ]
    command += [
        "--history",
        directory / "history.jsonl",
        "--base-port",
        str(options.base_port),
    ]
    command += ["--rtt-ms", "100", "--relay-delay-ms", "0"]
    if options.pin_cores:
        cores = sorted(os.sched_getaffinity(0))
        for index in range(options.servers):
            cpu_list = ",".join(str(cores.pop()) for _ in range(options.pin_cores))
            command += ["--pin", f"server-{index}={cpu_list}"]
        os.sched_setaffinity(0, cores)
    # A failed registration is a violation, for which the lab exits with 1.
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return json.loads(report.read_text())


def summarize_registrations(history: Path) -> dict[str, list[int]]:
    """Returns the count, and the p50 and p99 in ms, of the registrations with each outcome."""
    durations: dict[str, list[int]] = {}
    for line in history.read_text().splitlines():
        entry = json.loads(line)
        if entry["type"] != "register" or entry.get("is_setup"):
            continue
        outcome = "finished" if entry["credential"] else "failed"
        if "the network is overloaded" in entry.get("error", ""):
            outcome = "refused"
        duration_ms = (entry["end_us"] - entry["scheduled_us"]) // 1000
        durations.setdefault(outcome, []).append(duration_ms)
    return {
        name: [len(values)]
        + [sorted(values)[len(values) * percent // 100] for percent in (50, 99)]
        for name, values in durations.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("lab", type=Path, help="the qcf-lab binary")
    parser.add_argument("--servers", type=int, default=7)
    parser.add_argument("--rate", type=int, default=20, help="registrations a second")
    parser.add_argument("--sends", type=int, default=0, help="sends a second")
    parser.add_argument("--fetches", type=int, default=0, help="fetches a second")
    parser.add_argument("--trace", type=Path, help="only write the trace to this file")
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument(
        "--warmup-s", type=int, default=0, help="the time before registrations"
    )
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--pin-cores", type=int, help="pin each server to this many")
    parser.add_argument("--base-port", type=int, default=16_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.trace:
        write_trace(options.trace, options)
        return
    with tempfile.TemporaryDirectory() as directory:
        report = run_replay(options, Path(directory))
        outcomes = summarize_registrations(Path(directory) / "history.jsonl")
    summary = {
        name: [report[name][field] for field in ("p50_ms", "p99_ms", "failed")]
        for name in ("accept", "fetch")
    }
    summary |= outcomes | {
        "violations": report["violations"],
        "server_cores": max(server["cpu_cores"] for server in report["servers"]),
        "relay_cores": max(relay["cpu_cores"] for relay in report["relays"]),
        "load_cpu": report["generator"]["cpu_utilization"][0],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
