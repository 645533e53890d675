#!/usr/bin/env python3
"""Measures local clusters for journal/measurements/baseline.md and journal/decisions/vote-routing.md.

Each subcommand prints one JSON object for each measurement. It needs Linux, for /proc.
"""

import argparse
import itertools
import json
import os
import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

JsonObject = dict[str, Any]

ROUTINGS = ["all_to_all", "lazy_certificates", "collectors"]
COUNTERS = [
    "blocks",
    "peer_messages",
    "peer_bytes",
    "agreement_messages",
    "agreement_bytes",
]
ADDRESS = "reporter@example.org"
TRACE_DURATION_MS = 20_000
# A server starts its cover up to 10 s after it starts, and cover raises the block rate.
WARMUP_S = 12
# Until restarted servers serve, and the relays have warmed their connections.
START_S = 4
# At 970 records each, the logs are far larger than the CPU's caches.
MAILBOX_COUNT = 256
# Moves the faults of `leader-crash` from 20, 40 and 60 s to 5, 10 and 15 s.
FAULT_TIME_DIVISOR = 4


def run_program(program: Path, *arguments: object) -> str:
    command = [str(part) for part in (program, *arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_qcf(options: argparse.Namespace, *arguments: object) -> JsonObject:
    return json.loads(run_program(options.binaries / "qcf", *arguments, "--json"))


def time_qcf(
    options: argparse.Namespace, *arguments: object
) -> tuple[JsonObject, int, int]:
    """Returns the command's output, wall time in ms and CPU time in ms."""
    start_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    start_s = time.monotonic()
    output = run_qcf(options, *arguments)
    wall_s = time.monotonic() - start_s
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
    return output, round(wall_s * 1000), round(cpu_s * 1000)


def print_result(**fields: object) -> None:
    print(json.dumps(fields, separators=(",", ":")), flush=True)


@contextmanager
def start_cluster(
    options: argparse.Namespace, directory: Path, *arguments: object
) -> Iterator[tuple[JsonObject, int]]:
    """Yields the cluster's status and start time in ms, and then stops the cluster."""
    status, start_ms, _ = time_qcf(
        options, "cluster", "up", "--dir", directory, *arguments
    )
    try:
        yield status, start_ms
    finally:
        run_qcf(options, "cluster", "down", "--dir", directory)


def set_vote_routing(directory: Path, routing: str) -> None:
    """Only `qcf-lab serve` accepts a routing other than the default."""
    for path in directory.glob("server-*/config.toml"):
        text = re.sub(r"\[consensus\][^[]*", "", path.read_text())
        path.write_text(f'{text}[consensus]\nvote_routing = "{routing}"\n')


def select_lab_servers(options: argparse.Namespace, directory: Path) -> None:
    """Makes `qcf cluster up` start the servers with `qcf-lab serve`."""
    manifest = directory / "cluster.toml"
    if "[spec.server_program]" not in (text := manifest.read_text()):
        lab = json.dumps(str((options.binaries / "qcf-lab").resolve()))
        program = f'[spec.server_program]\npath = {lab}\narguments = ["serve"]\n'
        manifest.write_text(text + program)


def read_cpu_s(processes: list[JsonObject]) -> float:
    stats = [Path(f"/proc/{process['pid']}/stat").read_text() for process in processes]
    user_and_system = [stat.rpartition(")")[2].split()[11:13] for stat in stats]
    return sum(int(ticks) for pair in user_and_system for ticks in pair) / os.sysconf(
        "SC_CLK_TCK"
    )


def read_counters(servers: list[JsonObject]) -> dict[str, float]:
    """Returns each counter's sum over `servers`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    statuses = [
        json.load(opener.open(f"http://{s['admin_address']}/status")) for s in servers
    ]
    totals = {
        name: sum(status[f"{name}_total"] for status in statuses) for name in COUNTERS
    }
    return totals | {"cpu_ms": read_cpu_s(servers) * 1000, "time_s": time.monotonic()}


def replay_trace(
    options: argparse.Namespace,
    directory: Path,
    lines: list[JsonObject],
    *arguments: object,
) -> JsonObject:
    with tempfile.TemporaryDirectory() as scratch:
        trace, history, report = (
            Path(scratch, name) for name in ["trace", "history", "report"]
        )
        trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
        outputs = ["--history", history, "--report", report]
        lab = options.binaries / "qcf-lab"
        run_program(lab, "replay", trace, "--dir", directory, *outputs, *arguments)
        return json.loads(report.read_text())


def time_first_use(
    options: argparse.Namespace, directory: Path, profile: Path, send_count: int
) -> JsonObject:
    """Registers, sends `send_count` requests and fetches. Returns the times of each step."""
    network = ["--network", directory / "network.toml", "--profile"]
    maildir = ["--maildir-root", directory / "mail"]
    _, register_ms, _ = time_qcf(
        options, "register", ADDRESS, *maildir, *network, profile
    )
    send_ms = [
        time_qcf(
            options, "send", ADDRESS, "--note", "Hello", *network, f"{profile}-{index}"
        )[1]
        for index in range(send_count)
    ]
    fetch, fetch_ms, fetch_cpu_ms = time_qcf(options, "fetch", *network, profile)
    return {
        "register_ms": register_ms,
        "send_ms": statistics.median(send_ms),
        "fetch_ms": fetch_ms,
        "fetch_cpu_ms": fetch_cpu_ms,
        "fetch_bytes": fetch["bytes_received"],
        "records": sum(
            mailbox["end"] - mailbox["start"] for mailbox in fetch["mailboxes"]
        ),
    }


def measure_first_use(options: argparse.Namespace, scratch: Path) -> None:
    """A new cluster's start time and idle CPU, and the times of register, send and fetch."""
    directory = scratch / "cluster"
    arguments = ["--servers", options.servers, "--base-port", options.base_port]
    with start_cluster(options, directory, *arguments) as (status, start_ms):
        processes = status["servers"] + status["relays"] + [status["mail_sink"]]
        time.sleep(WARMUP_S)
        start_cpu_s = read_cpu_s(processes)
        time.sleep(options.window_s)
        idle_cores = round((read_cpu_s(processes) - start_cpu_s) / options.window_s, 2)
        offline_ms = time_qcf(
            options, "address", ADDRESS, "--network", status["network_file"]
        )[1]
        times = time_first_use(options, directory, scratch / "profile", send_count=9)
    print_result(
        start_ms=start_ms, idle_cores=idle_cores, offline_ms=offline_ms, **times
    )


def measure_fetch(options: argparse.Namespace, scratch: Path) -> None:
    """A fetch of a backlog of --records, in a network with one mailbox."""
    directory = scratch / "cluster"
    header = {"op": "config", "nodes": options.servers, "users": 1000, "history_s": 1}
    lines = [header | {"history_rate": options.records}]
    replay_trace(options, directory, lines, "--base-port", options.base_port)
    with start_cluster(options, directory):
        print_result(
            **time_first_use(options, directory, scratch / "profile", send_count=1)
        )


def measure_fetch_cpu(options: argparse.Namespace, scratch: Path) -> None:
    """The CPU time of `qcf server run` and `qcf relay` for a cold fetch of --records.

    Each of 4 servers and 3 relays has 2 cores. The cost is the increase from the first of
    --rates to each other, so it excludes blocks and attestations, whose rate is constant.
    """
    directory = options.cluster or scratch / "cluster"
    header = {"op": "config", "nodes": 4, "users": 1000 * MAILBOX_COUNT, "history_s": 1}
    lines = [header | {"history_rate": options.records * MAILBOX_COUNT}]
    if not directory.exists():
        arguments = ["--direct-backlog", "--base-port", options.base_port]
        replay_trace(options, directory, lines, *arguments)
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    with ExitStack() as stack:
        processes: dict[str, list[JsonObject]] = {"server": [], "relay": []}
        for kind, arguments in [("server", ["server", "run"]), ("relay", ["relay"])]:
            for config in directory.glob(f"{kind}-*/config.toml"):
                command = ["taskset", "-c", f"{next(cores)},{next(cores)}"]
                command += [options.binaries / "qcf", *arguments, f"--config={config}"]
                process = subprocess.Popen(command, stdout=DEVNULL, stderr=DEVNULL)
                stack.enter_context(process)
                stack.callback(process.kill)
                processes[kind].append({"pid": process.pid})
        time.sleep(START_S)
        base, *runs = [
            run_fetches(options, directory, processes, rate) for rate in options.rates
        ]
    for rate, run in zip(options.rates[1:], runs):
        fetch_count = run.pop("fetches") - base["fetches"]
        costs = {name: round((run[name] - base[name]) / fetch_count, 3) for name in run}
        print_result(fetches_per_s=rate, **costs)


def run_fetches(
    options: argparse.Namespace,
    directory: Path,
    processes: dict[str, list[JsonObject]],
    rate: int,
) -> dict[str, float]:
    """Returns the fetches of --window-s, their records, and the CPU time of each kind."""
    before_s = {kind: read_cpu_s(group) for kind, group in processes.items()}
    before_s["client"] = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    network_file = directory / "network.toml"
    command = [options.binaries / "qcf-lab", "load", "--network", network_file]
    command += ["--sends-per-s", "0", "--fetches-per-s", str(rate)]
    with tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output):
            time.sleep(options.window_s)
        output.seek(0)
        fetches = [json.loads(line) for line in output]
    outcomes = {fetch["outcome"] for fetch in fetches}
    assert outcomes == {"fresh"}, f"the outcomes at rate {rate} are {outcomes}"
    after_s = {kind: read_cpu_s(group) for kind, group in processes.items()}
    after_s["client"] = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    ranges = [part for fetch in fetches for part in fetch["ranges"]]
    return {
        "fetches": len(fetches),
        "records": sum(part["end"] - part["start"] for part in ranges),
    } | {f"{kind}_cpu_ms": (after_s[kind] - before_s[kind]) * 1000 for kind in after_s}


def measure_block_cost(options: argparse.Namespace, scratch: Path) -> None:
    """What one block of an idle cluster costs each server."""
    directory = options.cluster or scratch / "cluster"
    arguments = ["--servers", options.servers, "--base-port", options.base_port]
    with start_cluster(options, directory, *arguments):
        select_lab_servers(options, directory)
    for routing in options.routings:
        set_vote_routing(directory, routing)
        with start_cluster(options, directory) as (status, _):
            time.sleep(WARMUP_S)
            before = read_counters(status["servers"])
            time.sleep(options.window_s)
            after = read_counters(status["servers"])
        change = {name: after[name] - before[name] for name in after}
        block_count, elapsed_s = change.pop("blocks"), change.pop("time_s")
        costs = {name: round(value / block_count, 1) for name, value in change.items()}
        rate = round(block_count / options.servers / elapsed_s, 2)
        print_result(
            servers=options.servers, routing=routing, blocks_per_s=rate, **costs
        )


def generate_short_trace(options: argparse.Namespace) -> list[JsonObject]:
    arguments = [
        "--scale",
        options.scale,
        "--seed",
        options.seed,
        "--servers",
        options.servers,
    ]
    text = run_program(
        options.binaries / "qcf-lab", "generate", options.profile, *arguments
    )
    header, *events = map(json.loads, text.splitlines())
    for event in events:
        if event["op"] == "fault":
            event["at_ms"] //= FAULT_TIME_DIVISOR
    events = [event for event in events if event["at_ms"] < TRACE_DURATION_MS]
    return [header, *sorted(events, key=lambda event: event["at_ms"])]


def measure_latency(options: argparse.Namespace, scratch: Path) -> None:
    """The first 20 s of --profile, with a round trip of 100 ms."""
    lines, founded = (
        generate_short_trace(options),
        options.cluster or scratch / "founded",
    )
    if not founded.exists():
        replay_trace(options, founded, lines[:1], "--base-port", options.base_port)
    for routing in options.routings:
        directory = shutil.copytree(founded, scratch / routing)
        set_vote_routing(directory, routing)
        delays = ["--rtt-ms", 100, "--relay-delay-ms", 0]
        report = replay_trace(options, directory, lines, "--reuse", *delays)
        servers = [server for server in report["servers"] if "blocks_per_s" in server]
        costs = {
            name: round(statistics.mean(server[name] for server in servers), 2)
            for name in [
                "blocks_per_s",
                "cpu_ms_per_block",
                "agreement_messages_per_block",
            ]
        }
        fields = {
            name: report[name]
            for name in ["violations", "longest_write_gap_ms", "submit"]
        }
        print_result(profile=options.profile, routing=routing, **fields, **costs)


def main() -> None:
    measurements = {
        "first-use": measure_first_use,
        "fetch": measure_fetch,
        "fetch-cpu": measure_fetch_cpu,
        "block-cost": measure_block_cost,
        "latency": measure_latency,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument(
        "--cluster", type=Path, help="a directory to keep, to skip later ceremonies"
    )
    parser.add_argument("--servers", type=int, default=40)
    parser.add_argument("--base-port", type=int, default=27000)
    parser.add_argument("--window-s", type=float, default=8)
    parser.add_argument("--records", type=int, default=10_000)
    parser.add_argument("--rates", type=int, nargs="+", default=[200, 2200])
    parser.add_argument("--routings", nargs="*", choices=ROUTINGS, default=ROUTINGS)
    parser.add_argument("--profile", choices=["peak", "leader-crash"], default="peak")
    parser.add_argument("--scale", type=float, default=0.2)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        measurements[options.measurement](options, Path(scratch))


if __name__ == "__main__":
    main()
