#!/usr/bin/env python3
"""Times batches on real server processes, with a round trip of 100 ms.

It prints one JSON object: the time from acceptance to the mailbox, and the CPU time of all
servers' mixing threads for each row. By default there is one batch, nearly all cover.
With --slot-s, a batch closes that often, which shows the rate that the servers sustain.
It fails if the lab finds a violation, and needs Linux.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

# A compressed slot has 10 minutes of cover, and 2 million users have 2,048 mailboxes.
COVER_PER_MAILBOX = 4
# A client takes the next slot during the last 3 s of one, or earlier on a slow link.
SLOT_MARGIN_S = 10


def write_trace(options: argparse.Namespace, path: Path) -> None:
    command = [options.lab, "generate", "peak", "--servers", str(options.servers)]
    header, *events = map(json.loads, subprocess.check_output(command).splitlines())
    header |= {
        "users": 2_000_000 * 2**options.mailbox_bits // 2048,
        "slot_s": options.slot_s or options.duration_s + SLOT_MARGIN_S,
        "compressed_slot": True,
    }
    templates = itertools.cycle(event for event in events if event["op"] == "send")
    sends = [
        next(templates) | {"at_ms": 1000 * index // options.rate}
        for index in range(options.rate * options.duration_s)
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in [header, *sends]))


def list_threads(pid: int) -> Iterator[Path]:
    """Yields the directories in /proc of the threads of a process and its descendants."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        yield thread
        for child in (thread / "children").read_text().split():
            yield from list_threads(int(child))


def sample_mixing_cpu_s(process: subprocess.Popen[bytes]) -> list[tuple[float, float]]:
    """Returns the time and the total CPU time so far, at intervals until the process ends."""
    ticks_by_thread, samples = {}, []
    while process.poll() is None:
        try:
            for thread in list_threads(process.pid):
                name, fields = (thread / "stat").read_text().rsplit(")", 1)
                if name.endswith("(qcf-mixing"):
                    ticks_by_thread[thread] = sum(map(int, fields.split()[11:13]))
        except OSError:
            pass  # A thread has ended, and the next sample reads the others.
        cpu_s = sum(ticks_by_thread.values()) / os.sysconf("SC_CLK_TCK")
        samples.append((time.monotonic(), cpu_s))
        time.sleep(0.5)
    return samples


def compute_busy_core_count(samples: list[tuple[float, float]]) -> float:
    """Returns the mean while the middle half of the CPU time was spent."""
    (start_s, start_cpu_s), (end_s, end_cpu_s) = (
        next(sample for sample in samples if sample[1] >= fraction * samples[-1][1])
        for fraction in (0.25, 0.75)
    )
    return (end_cpu_s - start_cpu_s) / max(end_s - start_s, 0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default="target/release/qcf-lab")
    parser.add_argument("--servers", type=int, default=40)
    parser.add_argument("--threads", type=int, default=4, help="that mix, per server")
    parser.add_argument(
        "--mailbox-bits",
        type=int,
        default=12,
        help="the batch has 4 rows of cover for each mailbox",
    )
    parser.add_argument("--rate", type=int, default=50, help="sends a second")
    parser.add_argument("--duration-s", type=int, default=2, help="of the sends")
    parser.add_argument(
        "--slot-s", type=int, help="by default one slot holds all sends"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        trace, report_file = Path(name, "trace.jsonl"), Path(name, "report.json")
        history = Path(name, "history.jsonl")
        write_trace(options, trace)
        command = [options.lab, "replay", trace, "--rtt-ms", "100"]
        command += ["--dir", Path(name, "cluster"), "--report", report_file]
        command += ["--history", history]
        variables = os.environ | {"RAYON_NUM_THREADS": str(options.threads)}
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=variables)
        samples = sample_mixing_cpu_s(process)
        if not report_file.exists():
            raise subprocess.CalledProcessError(process.returncode, command)
        report = json.loads(report_file.read_text())
        with history.open() as lines:
            batch_count = sum('"envelope_count"' in line for line in lines)
    send_count = options.rate * options.duration_s
    cover_count = COVER_PER_MAILBOX * (2**options.mailbox_bits + 1)
    row_count = send_count + batch_count * cover_count
    cpu_s, core_count = samples[-1][1], compute_busy_core_count(samples)
    result = {
        "row_count": row_count,
        "batch_count": batch_count,
        "accept": report["accept"],
        "delivery": report["delivery"],
        "cpu_ms_per_row": round(1000 * cpu_s / row_count, 1),
        "busy_core_count": round(core_count, 1),
        "rows_per_s": round(core_count * row_count / cpu_s),
        "max_memory_bytes": max(it["max_memory_bytes"] for it in report["servers"]),
    }
    print(json.dumps(result))
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


if __name__ == "__main__":
    main()
