#!/usr/bin/env python3
"""Replays sends and fetches on a bare quorum, one server of which loses part of its time.

It stops and continues that server's process, as a busy host does with a virtual machine, and prints one
JSON object, for journal/decisions/load-shedding.md:

    benchmarks/starved_server.py target/release/qcf-lab --stopped-percent 50 --server-cores 1
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

SERVER_COUNT = 7
KILLED_SERVERS = [5, 6]
# 16 mailboxes of 880 records.
USER_COUNT = 16_000
BACKLOG_RECORD_COUNT = 14_080
WARMUP_S = 3


def write_trace(path: Path, options: argparse.Namespace) -> None:
    rng = random.Random(options.seed)
    events: list[dict[str, Any]] = [
        {"at_ms": 0, "op": "fault", "action": "kill", "nodes": KILLED_SERVERS}
    ]
    for operation, rate in [("send", options.sends), ("fetch", options.fetches)]:
        for _ in range(rate * options.duration_s):
            address = f"user{rng.randrange(USER_COUNT)}@example.org"
            at_ms = 1000 * WARMUP_S + rng.randrange(1000 * options.duration_s)
            fields = (
                {"to": address, "body_bytes": 100}
                if operation == "send"
                else {"address": address, "offline_s": 200}
            )
            events.append({"at_ms": at_ms, "op": operation} | fields)
    header = {"op": "config", "nodes": SERVER_COUNT, "users": USER_COUNT}
    header |= {"history_s": 100, "history_rate": BACKLOG_RECORD_COUNT / 100}
    events.sort(key=lambda event: event["at_ms"])
    path.write_text("".join(json.dumps(event) + "\n" for event in [header, *events]))


def find_first_server(directory: Path) -> int:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            command = (process / "cmdline").read_text(errors="replace")
            if f"{directory}/lab/server-0/" in command:
                return int(process.name)
    raise RuntimeError(f"no process runs server 0 in {directory}")


def starve_process(process_id: int, options: argparse.Namespace) -> None:
    """Stops the process for `stopped_percent` of the trace, in pauses with a mean of `pause_ms`."""
    end_time = time.monotonic() + 1 + WARMUP_S + options.duration_s
    pause_s = options.pause_ms / 1000
    run_s = pause_s * (100 - options.stopped_percent) / options.stopped_percent
    while time.monotonic() < end_time:
        try:
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(pause_s * random.uniform(0.5, 1.5))
        finally:
            os.kill(process_id, signal.SIGCONT)
        time.sleep(run_s * random.uniform(0.5, 1.5))


def run_replay(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    write_trace(directory / "trace.jsonl", options)
    command = (
        f"{options.lab} replay {directory}/trace.jsonl --dir {directory}/lab"
        f" --base-port {options.base_port} --rtt-ms {options.rtt_ms} --direct-backlog"
        f" --history {directory}/history.jsonl --report {directory}/report.json"
    )
    cores = sorted(os.sched_getaffinity(0))
    for index in range(SERVER_COUNT - len(KILLED_SERVERS)):
        cpu_list = ",".join(str(cores.pop()) for _ in range(options.server_cores))
        command += f" --pin server-{index}={cpu_list}"
    os.sched_setaffinity(0, cores)
    with subprocess.Popen(
        command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as replay:
        for line in replay.stderr or []:
            if "Replaying" in line and options.stopped_percent:
                starve_process(find_first_server(directory), options)
    return json.loads((directory / "report.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("lab", type=Path, help="the qcf-lab binary")
    parser.add_argument("--sends", type=int, default=200, help="a second")
    parser.add_argument("--fetches", type=int, default=600, help="a second")
    parser.add_argument("--stopped-percent", type=int, default=50)
    parser.add_argument("--pause-ms", type=float, default=10)
    parser.add_argument("--server-cores", type=int, default=1, help="for each server")
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--rtt-ms", type=int, default=100)
    parser.add_argument("--base-port", type=int, default=16_000)
    parser.add_argument("--seed", type=int, default=os.getpid())
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        report = run_replay(Path(directory), options)
    summary = {
        name: [round(report[name][field]) for field in ["p50_ms", "p99_ms", "failed"]]
        for name in ["accept", "fetch"]
    }
    summary["cores"] = [server["cpu_cores"] for server in report["servers"][:2]]
    summary["start_delay_ms"] = [round(report["generator"]["start_delay"]["p99_ms"])]
    print(json.dumps(summary, separators=(",", ":")))


if __name__ == "__main__":
    main()
