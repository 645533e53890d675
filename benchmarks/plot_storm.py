#!/usr/bin/env python3
"""Draws the latency in each second from the report of a `storm` run. It needs matplotlib.

Usage: plot_storm.py REPORT_FILE OUTPUT_FILE
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

DURATION_S = 60
FAULT_S = 10
# The operation in the report, its label and its color.
OPERATIONS = [
    ("phone", "Reference phone to inbox", "#0072b2"),
    ("submit", "End of slot to receipt", "#d55e00"),
]


def draw_plot(report_file: Path, output_file: Path) -> None:
    series = json.loads(report_file.read_text())["series"]
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(8, 3.6), layout="tight")
    for operation, label, color in OPERATIONS:
        for percentile, style in [("p99", "-"), ("p50", ":")]:
            seconds = series[operation][:DURATION_S]
            latencies_ms = [second[f"{percentile}_ms"] for second in seconds]
            axes.plot(latencies_ms, style, color=color, label=f"{label}, {percentile}")
    axes.axvline(FAULT_S, color="gray", linewidth=1)
    axes.text(FAULT_S + 0.4, 60, "13 of 40 servers killed", color="gray")
    axes.set(xlabel="Second in which the operation started", ylabel="ms", ylim=0)
    axes.legend(frameon=False, fontsize=9, loc="lower right")
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(output_file)


if __name__ == "__main__":
    draw_plot(Path(sys.argv[1]), Path(sys.argv[2]))
