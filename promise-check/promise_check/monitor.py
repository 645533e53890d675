"""Samples each server's state, memory and disk, and the load of the host."""

import contextlib
import os
import time
from functools import partial
from pathlib import Path

from .cluster import Cluster, get_pid
from .record import HostSample, ServerSample
from .tasks import Tasks

SAMPLE_INTERVAL_S = 0.3


def start_monitor(cluster: Cluster) -> Tasks:
    tasks = Tasks(cluster.record)
    # The cost of sampling stays that of 10 servers.
    interval_s = SAMPLE_INTERVAL_S * max(1, len(cluster.servers) / 10)
    for index in cluster.servers:
        tasks.repeat(partial(sample_server, cluster, index), interval_s)
    tasks.repeat(partial(sample_host, cluster), SAMPLE_INTERVAL_S)
    return tasks


def sample_server(cluster: Cluster, index: int) -> None:
    time_s, directory = time.time(), cluster.get_directory(index)
    memory_bytes = None
    if pid := get_pid(directory):
        with contextlib.suppress(OSError):
            page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            memory_bytes = page_count * os.sysconf("SC_PAGE_SIZE")
    status = cluster.get_status(index)
    mixing = status.get("mixing") or {}
    cache = directory / "data" / "mixing-audit"
    disk_bytes = sum(measure_size(directory / name, cache) for name in ("data", "keys"))
    cluster.record.append(
        ServerSample(
            time_s,
            index,
            status.get("state"),
            memory_bytes,
            disk_bytes,
            len(mixing.get("batches", [])),
            sorted({fault["server"] for fault in mixing.get("faults", [])}),
            measure_size(cache),
        )
    )


def sample_host(cluster: Cluster) -> None:
    time_s = time.time()
    runnable_count = int(Path("/proc/loadavg").read_text().split()[3].split("/")[0])
    with (cluster.directory.parent / "fsync-probe").open("wb", buffering=0) as file:
        file.write(b"\0")
        os.fsync(file.fileno())
    cluster.record.append(HostSample(time_s, runnable_count, time.time() - time_s))


def measure_size(directory: Path, excluded_directory: Path | None = None) -> int:
    size = 0
    for parent, _, names in os.walk(directory):
        if Path(parent) == excluded_directory:
            continue
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size += os.stat(os.path.join(parent, name)).st_size
    return size
