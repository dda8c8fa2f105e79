#!/usr/bin/env python3
"""Summarizes the files of sample_node.py over an interval: rates per second and gauges, by node capacity."""

import argparse
import collections
import json
import pathlib
import statistics


def compute_node_values(path, start_time, end_time):
    """Returns the node's capacity and values, or None if the interval has fewer than two samples of one process."""
    lines = (line for line in path.read_text(errors="replace").splitlines() if line.startswith("{") and line.endswith("}"))
    samples = [sample for sample in map(json.loads, lines) if start_time <= sample["time"] <= end_time + 1]
    samples = [sample for sample in samples if sample["pid"] == samples[-1]["pid"]]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]
    duration_s = last["time"] - first["time"]
    rates = {f"{name}/s": (value - first["counters"].get(name, 0)) / duration_s for name, value in last["counters"].items()}
    return last["capacity"], rates | last["gauges"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", type=float, help="Unix seconds")
    parser.add_argument("end_time", type=float, help="Unix seconds")
    parser.add_argument("files", nargs="+", type=pathlib.Path)
    arguments = parser.parse_args()
    groups = collections.defaultdict(list)
    for path in arguments.files:
        if node := compute_node_values(path, arguments.start_time, arguments.end_time):
            groups[node[0]].append(node[1])
    capacities = sorted(groups)
    print(f"{'':26}{'total':>12}" + "".join(f"{f'capacity {key} ({len(groups[key])}): mean, max':>32}" for key in capacities))
    for name in sorted({name for nodes in groups.values() for node in nodes for name in node}):
        columns = [[node.get(name, 0) for node in groups[key]] for key in capacities]
        if total := sum(map(sum, columns)):
            print(f"{name:26}{total:12.2f}" + "".join(f"{statistics.mean(column):20.3f}{max(column):12.3f}" for column in columns))


if __name__ == "__main__":
    main()
