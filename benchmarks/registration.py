#!/usr/bin/env python3
"""Replays registrations on a local cluster at 100 ms round trip, for journal/decisions/registration.md.

It prints one JSON object:

    benchmarks/registration.py target/release/qcf-lab --servers 4 --rate 100 --pin-cores 2
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import suppress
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
    header = {"op": "config", "nodes": options.servers, "users": USER_COUNT}
    return [header, *sorted(events, key=lambda event: event["at_ms"])]


def pin_processes(directory: Path, server_count: int, core_count: int) -> None:
    """Gives each server `core_count` cores, and the replay's other processes the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            command = (process / "cmdline").read_text(errors="replace")
            if str(directory) not in command:
                continue
            own_cores = cores[core_count * server_count :]
            for index in range(server_count):
                if f"/server-{index}/" in command:
                    own_cores = cores[core_count * index :][:core_count]
            for thread in (process / "task").iterdir():
                os.sched_setaffinity(int(thread.name), own_cores)


def run_replay(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    trace, report = directory / "trace.jsonl", directory / "report.json"
    trace.write_text(
        "".join(json.dumps(event) + "\n" for event in generate_trace(options))
    )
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
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replay:
        while replay.poll() is None:
            if options.pin_cores:
                pin_processes(directory, options.servers, options.pin_cores)
            time.sleep(0.5)
    return json.loads(report.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("lab", type=Path, help="the qcf-lab binary")
    parser.add_argument("--servers", type=int, default=7)
    parser.add_argument("--rate", type=int, default=20, help="registrations a second")
    parser.add_argument("--sends", type=int, default=0, help="sends a second")
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument(
        "--warmup-s", type=int, default=0, help="the time before registrations"
    )
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--pin-cores", type=int, help="pin each server to this many")
    parser.add_argument("--base-port", type=int, default=16_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report = run_replay(options, Path(directory))
    summary = {
        name: [report[name][field] for field in ("p50_ms", "p99_ms", "failed")]
        for name in ("register", "accept")
    }
    summary |= {
        "violations": report["violations"],
        "server_cores": max(server["cpu_cores"] for server in report["servers"]),
        "load_cpu": report["generator"]["cpu_utilization"][0],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
