#!/usr/bin/env python3
"""Writes one JSON line a second with this Linux host's counters, for summarize_hosts.py.

Usage: sample_host.py DURATION_S [ADMIN_ADDRESS]

ADMIN_ADDRESS is the `admin_listen` of a server on this host, whose status each line then includes.
"""

import http.client
import json
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

STATUS_TIMEOUT_S = 0.5
PROC = Path("/proc")


def read_thread_times() -> dict[str, list[int]]:
    """Returns the nanoseconds on a core and in the run queue, for each process id and thread name."""
    times: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for process in PROC.glob("[0-9]*"):
        try:
            if (process / "comm").read_text().strip() not in ("qcf", "qcf-lab", "exe"):
                continue
            for thread in (process / "task").iterdir():
                total = times[f"{process.name} {(thread / 'comm').read_text().strip()}"]
                running_ns, waiting_ns, _ = map(
                    int, (thread / "schedstat").read_text().split()
                )
                total[0] += running_ns
                total[1] += waiting_ns
        except (FileNotFoundError, ProcessLookupError):
            continue  # It has exited.
    return times


def read_counters() -> dict[str, Any]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, (PROC / "stat").read_text().split()[1:9]
    )
    interfaces = [
        line.split() for line in (PROC / "net/dev").read_text().splitlines()[2:]
    ]
    disks = [line.split() for line in (PROC / "diskstats").read_text().splitlines()]
    return {
        "unix_s": time.time(),
        "busy_ticks": user + nice + system + irq + softirq,
        "idle_ticks": idle + iowait,
        "steal_ticks": steal,
        "sent_bytes": {fields[0].rstrip(":"): int(fields[9]) for fields in interfaces},
        "disk_ms": {fields[2]: int(fields[12]) for fields in disks if int(fields[12])},
        "threads": read_thread_times(),
    }


def fetch_status(address: str) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(
            opener.open(f"http://{address}/status", timeout=STATUS_TIMEOUT_S)
        )
    except (OSError, http.client.HTTPException):
        return None


def main() -> None:
    for _ in range(int(sys.argv[1])):
        sample = read_counters()
        if len(sys.argv) > 2:
            sample["status"] = fetch_status(sys.argv[2])
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
