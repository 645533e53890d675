#!/usr/bin/env python3
"""Overloads one resource of a local cluster of 7 servers, for journal/decisions/overload.md.

It prints one JSON object. It needs root and a network namespace of its own, because it
shapes the loopback interface:

    unshare -n benchmarks/overload.py target/release/qcf-lab fetch 400 --relay-mbit 1000
"""

import argparse
import json
import os
import random
import socket
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

SERVER_COUNT = 7
# 16 mailboxes of 880 records.
USER_COUNT = 16_000
BACKLOG_RECORD_COUNT = 14_080
BASE_PORT = 12_000
RELAY_PORTS = [BASE_PORT + 8 + index for index in range(3)]
PEER_PORTS = [BASE_PORT + 16 + 4 * index for index in range(SERVER_COUNT)]
GATEWAY_PORTS = [port + 1 for port in PEER_PORTS]
LINK_QUEUE_MS = 20
# The overload lies between two phases at the base rate.
BASE_RATE = 50
WARMUP_S = 3
RECOVERY_S = 20
# `later_wait_s` is that of the operations from this long after the overload on.
RECOVERY_GOAL_S = 5
# A fetch, and each step of a send, has recovered once its p99 is within this limit.
STEP_LIMIT_S = 1


def write_trace(path: Path, options: argparse.Namespace) -> None:
    header: JsonObject = {"op": "config", "nodes": SERVER_COUNT, "users": USER_COUNT}
    if options.operation == "fetch":
        header |= {"history_s": 100, "history_rate": BACKLOG_RECORD_COUNT / 100}
    else:
        # Makes the sends cover. No step reaches this latency limit.
        limits = {"p99_limit_ms": 10**6, "overload_s": 1, "recovery_rate": BASE_RATE}
        header["ramp"] = {"step_s": 1} | limits
    rates = [BASE_RATE] * WARMUP_S + [options.rate] * options.duration_s
    rng = random.Random(options.seed)
    with path.open("w") as file:
        print(json.dumps(header), file=file)
        for second, rate in enumerate(rates + [BASE_RATE] * RECOVERY_S):
            for offset_ms in sorted(rng.randrange(1000) for _ in range(rate)):
                address = f"user{rng.randrange(USER_COUNT)}@example.org"
                event = {"at_ms": 1000 * second + offset_ms, "op": options.operation}
                if options.operation == "fetch":
                    event |= {"address": address, "offline_s": 200}
                else:
                    event |= {"to": address, "body_bytes": 100}
                print(json.dumps(event), file=file)


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def limit_bandwidth(class_id: int, ports: list[int], rate_mbit: int) -> None:
    """Puts all packets from and to `ports` through one first-in, first-out link."""
    run_command(
        f"tc class add dev lo parent 1: classid 1:{class_id} htb rate {rate_mbit}mbit"
        " burst 200k cburst 200k quantum 65536"
    )
    queue_bytes = max(rate_mbit * 125 * LINK_QUEUE_MS, 200_000)
    run_command(f"tc qdisc add dev lo parent 1:{class_id} bfifo limit {queue_bytes}")
    for port in ports:
        for field in ["sport", "dport"]:
            run_command(
                "tc filter add dev lo parent 1: protocol ip prio 1"
                f" u32 match ip {field} {port} 0xffff flowid 1:{class_id}"
            )


def run_replay(directory: Path, options: argparse.Namespace) -> None:
    """Ignores the exit code, because the checker counts a refused send as a violation."""
    command = (
        f"{options.lab} replay {directory}/trace.jsonl --dir {directory}/lab"
        f" --base-port {BASE_PORT} --rtt-ms 100 --direct-backlog"
        f" --history {directory}/history.jsonl --report {directory}/report.json"
    )
    cores = sorted(os.sched_getaffinity(0))
    for kind, process_count, core_count in [
        ("server", SERVER_COUNT, options.server_cores),
        ("relay", len(RELAY_PORTS), options.relay_cores),
    ]:
        if cpu_list := ",".join(str(cores.pop()) for _ in range(core_count)):
            for index in range(process_count):
                command += f" --pin {kind}-{index}={cpu_list}"
    os.sched_setaffinity(0, cores)
    subprocess.run(command.split(), check=False, stdout=subprocess.DEVNULL)


def get_percentiles(values: Iterable[float]) -> list[float]:
    ordered = sorted(values) or [float("nan")]
    return [round(ordered[int(len(ordered) * rank)], 2) for rank in [0.5, 0.99]]


def get_wait_s(call: JsonObject) -> float:
    is_success = call["outcome"] in ["fresh", "saved"]
    return (call["end_us"] - call["scheduled_us"]) / 1e6 if is_success else float("inf")


def summarize_calls(calls: list[JsonObject], options: argparse.Namespace) -> JsonObject:
    end_s = WARMUP_S + options.duration_s
    overloaded = [
        call for call in calls if WARMUP_S <= call["scheduled_us"] / 1e6 < end_s
    ]
    successes = [call for call in calls if get_wait_s(call) < float("inf")]
    completion_counts = Counter(call["end_us"] // 10**6 for call in successes)
    # The first two seconds fill the pipeline.
    goodput = [completion_counts[second] for second in range(WARMUP_S + 2, end_s)]
    # A send has two steps, and a random wait of up to about a second between them.
    limit_s = STEP_LIMIT_S * (1 if options.operation == "fetch" else 3)
    slow_counts = Counter(
        call["scheduled_us"] // 10**6 for call in calls if get_wait_s(call) > limit_s
    )
    slow_seconds = [
        second for second, count in slow_counts.items() if count > BASE_RATE / 100
    ]
    return {
        "goodput_per_s": round(sum(goodput) / len(goodput)),
        "outcomes": Counter(call["outcome"] for call in overloaded),
        "success_wait_s": get_percentiles(
            wait_s for wait_s in map(get_wait_s, overloaded) if wait_s < float("inf")
        ),
        "calls": get_percentiles(call["request_count"] for call in overloaded),
        "recovery_s": max([end_s - 1, *slow_seconds]) + 1 - end_s,
        "later_wait_s": get_percentiles(
            get_wait_s(call)
            for call in calls
            if call["scheduled_us"] / 1e6 >= end_s + RECOVERY_GOAL_S
        ),
        "completions": [
            completion_counts[second] for second in range(end_s + RECOVERY_S)
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("lab", type=Path, help="the qcf-lab binary")
    parser.add_argument("operation", choices=["fetch", "send"])
    parser.add_argument(
        "rate", type=int, help="operations a second during the overload"
    )
    parser.add_argument("--duration-s", type=int, default=20)
    parser.add_argument(
        "--relay-mbit", type=int, help="one link for both hops of all relays"
    )
    parser.add_argument("--peer-mbit", type=int, help="one link between all servers")
    parser.add_argument("--server-cores", type=int, default=0, help="for all servers")
    parser.add_argument("--relay-cores", type=int, default=0, help="for all relays")
    parser.add_argument("--seed", type=int, default=os.getpid())
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error(
            "the network namespace has other interfaces; run it under `unshare -n`"
        )

    run_command("ip link set lo up mtu 9000 gso_max_size 18000")
    run_command("tc qdisc add dev lo root handle 1: htb")
    if options.relay_mbit:
        limit_bandwidth(1, RELAY_PORTS + GATEWAY_PORTS, options.relay_mbit)
    if options.peer_mbit:
        limit_bandwidth(2, PEER_PORTS, options.peer_mbit)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        write_trace(directory / "trace.jsonl", options)
        run_replay(directory, options)
        with (directory / "history.jsonl").open() as file:
            entries = [json.loads(line) for line in file]
        report = json.loads((directory / "report.json").read_text())
    calls = [entry for entry in entries if entry["type"] == options.operation]
    summary = summarize_calls(
        [call for call in calls if "is_setup" not in call], options
    )
    summary["errors"] = report["outcomes"]["errors"]
    summary["violations"] = report["violations"]
    summary["submit_p99_ms"] = report["submit"]["p99_ms"]
    # A large value means that the load generator, and not the cluster, was overloaded.
    summary["start_delay_p99_ms"] = report["generator"]["start_delay"]["p99_ms"]
    print(json.dumps(summary, separators=(",", ":")))


if __name__ == "__main__":
    main()
