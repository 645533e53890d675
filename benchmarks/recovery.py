#!/usr/bin/env python3
"""Times a server's restarts, and the copy of a wiped one, under 500 sends a second.

It prints one JSON object. Each server needs 0.6 GB of disk for each hour of backlog.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

# The start and the duration in seconds of each outage of server 1.
OUTAGES = [(1, 1), (6, 2), (12, 4)]
# Server 0 is killed at time 0. With 7 servers or more, it returns intact after this long,
# which is too far behind to fetch blocks.
LONG_OUTAGE_S = 20


def create_fault(time_s: int, action: str, server: int) -> JsonObject:
    return {"at_ms": 1000 * time_s, "op": "fault", "action": action, "nodes": [server]}


def list_faults(scenario: str) -> list[JsonObject]:
    faults = [create_fault(0, "kill", 0)]
    if scenario == "wipe":
        return [*faults, create_fault(0, "wipe", 0), create_fault(2, "restart", 0)]
    for start_s, duration_s in OUTAGES:
        faults.append(create_fault(start_s, "kill", 1))
        faults.append(create_fault(start_s + duration_s, "restart", 1))
    return [*faults, create_fault(LONG_OUTAGE_S, "restart", 0)]


def write_trace(options: argparse.Namespace, path: Path) -> None:
    command = [options.lab, "generate", "peak", "--servers", str(options.servers)]
    header, *events = map(json.loads, subprocess.check_output(command).splitlines())
    header |= {
        "history_s": 3600 * options.backlog_hours,
        "history_rate": 500,
        "history_skewed": True,
    }
    end_ms = 1000 * options.duration_s
    events = [it for it in events if it["op"] == "send" and it["at_ms"] < end_ms]
    events = sorted(events + list_faults(options.scenario), key=lambda it: it["at_ms"])
    path.write_text("".join(json.dumps(line) + "\n" for line in [header, *events]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["restart", "wipe"])
    parser.add_argument("--lab", default="target/release/qcf-lab")
    parser.add_argument("--servers", type=int, default=7)
    parser.add_argument("--backlog-hours", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=25, help="120 at most")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        trace, report_file = Path(name, "trace.jsonl"), Path(name, "report.json")
        write_trace(options, trace)
        command = [options.lab, "replay", trace, "--rtt-ms", "100", "--direct-backlog"]
        command += ["--dir", Path(name, "cluster"), "--report", report_file]
        command += ["--history", Path(name, "history.jsonl")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        report = json.loads(report_file.read_text())
    recovery_ms = [restart["recovery_ms"] for restart in report["restarts"]]
    print(json.dumps({"recovery_ms": recovery_ms, "submit": report["submit"]}))


if __name__ == "__main__":
    main()
