#!/usr/bin/env python3
"""Draws docs/images/anonymity-trade-off.svg from `qcf plan`. It needs matplotlib.

Usage: plot_trade_off.py QCF_BINARY OUTPUT_FILE
"""

import json
import subprocess
import sys
from typing import Any

import matplotlib.pyplot as plt

CLIENTS = [
    ("Phone (5 Mbit/s, 2 ms a pairing)", "#d55e00", []),
    (
        "Fast client (1 Gbit/s, 0.7 ms)",
        "#0072b2",
        ["--phone-mbit-s", "1000", "--pairing-ms", "0.7"],
    ),
]
# The title, the field of `qcf plan --json`, and its divisor.
PANELS = [
    ("Download (MB), either client", "download_bytes", 1e6),
    ("Client CPU (s)", "phone_cpu_ms", 1e3),
    ("Inbox wait on 4 cores (s)", "inbox_wait_ms", 1e3),
]
# From the table in journal/decisions/mailbox-size.md: the p50 and then the p99 mailbox, for 8, 11 and 14 bits.
MEASUREMENTS = {
    "download_bytes": [1856320, 212296, 41248, 12598648, 1772352, 233288],
    "phone_cpu_ms": [3990, 626, 153, 24301, 3779, 554],
    "inbox_wait_ms": [1289, 594, 421, 6704, 1325, 387],
}
MEASURED_MAILBOX_COUNTS = [256, 2048, 16384]
USER_COUNT = 2_000_000


def load_estimates(binary: str, arguments: list[str]) -> list[dict[str, Any]]:
    command = [binary, "plan", "--json", "--mailbox-bits", "8,9,10,11,12,13,14"]
    return json.loads(subprocess.check_output(command + arguments))["estimates"]


def main() -> None:
    binary, output_file = sys.argv[1:]
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "qcf", "font.size": 9})
    figure, axes = plt.subplots(1, 3, figsize=(10, 3.9), layout="constrained")
    for axis, (title, field, divisor) in zip(axes, PANELS):
        for name, color, arguments in CLIENTS:
            estimates = load_estimates(binary, arguments)
            counts = [estimate["mailboxes"] for estimate in estimates]
            for percentile, style in [("p99", "-"), ("p50", "--")]:
                values = [row[field][percentile] / divisor for row in estimates]
                label = f"{name}, model, {percentile}"
                axis.loglog(counts, values, style, color=color, label=label)
        values = [value / divisor for value in MEASUREMENTS[field]]
        label = "Fast client, measured on loopback"
        axis.loglog(MEASURED_MAILBOX_COUNTS * 2, values, "ko", ms=4, label=label)
        labels = [f"{n:,}\n({USER_COUNT / n:,.0f})" for n in MEASURED_MAILBOX_COUNTS]
        axis.set_xticks(MEASURED_MAILBOX_COUNTS, labels)
        axis.set(title=title, xlabel="Mailboxes (users in each)")
        axis.yaxis.set_major_formatter("{x:g}")
        axis.minorticks_off()
        axis.grid(alpha=0.3)
    axes[-1].set_yticks([0.3, 1, 3, 10, 30])
    handles, labels = axes[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(output_file, metadata={"Date": None})


if __name__ == "__main__":
    main()
