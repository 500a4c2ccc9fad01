#!/usr/bin/env python3
"""Usage: bench/plot_scaling.py RUNS.csv OUTPUT.png

Plots the rate of each run against its cores. The CSV columns are `cores`, `million_per_second` and
`valid` (yes or no). Needs python3-matplotlib.
"""

import csv
import sys
from pathlib import Path

from matplotlib.figure import Figure


def plot_runs(runs: list[dict[str, str]]) -> Figure:
    figure = Figure(figsize=(6.4, 4), layout="constrained")
    axes = figure.subplots()
    for valid, marker, label in (
        ("yes", "o", "Valid"),
        ("no", "x", "Missed a timing condition"),
    ):
        selected_runs = [run for run in runs if run["valid"] == valid]
        axes.scatter(
            [int(run["cores"]) for run in selected_runs],
            [float(run["million_per_second"]) for run in selected_runs],
            marker=marker, label=label)
    axes.set(xlabel="Cores, including collectors", ylabel="Offered million packets/s",
             xlim=0, ylim=0, title="The exchange scenario on separate machines")
    axes.grid(alpha=0.3)
    axes.legend()
    return figure


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    plot_runs(list(csv.DictReader(Path(sys.argv[1]).read_text().splitlines()))).savefig(sys.argv[2])
