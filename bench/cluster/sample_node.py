#!/usr/bin/env python3
"""Prints one JSON line per interval with a node's counters and its Linux machine's CPU time."""

import argparse
import json
import os
import pathlib
import time

from admin import AdminClient, AdminError

TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def read_machine_counters():
    user, nice, system, _, _, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    names, values = (line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return {
        "machine_cpu_s": (user + nice + system + irq + softirq) * TICK_S,
        "machine_steal_s": steal * TICK_S,
        "machine_segments_sent": int(values[names.index("OutSegs")]),
    }


def sample_process(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) * TICK_S, int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20


def take_sample(admin, address, pid):
    status = admin.call_method(address, "GetNodeStatus", {"leaders_only": True})
    counters = {name: int(value) for name, value in status["counters"].items()} | read_machine_counters()
    counters["process_cpu_s"], resident_mib = sample_process(pid)
    peers = status.get("peers", [])
    gauges = {
        "resident_mib": resident_mib,
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "peers": len(peers) - 1,
        "unhealthy_peers": sum(peer["health"] != "healthy" for peer in peers),
        "probation_peers": sum(peer.get("probation", False) for peer in peers),
        "leaders": len(status.get("shards", [])),
        "replicas": status.get("replica_count", 0),
    }
    return {"time": time.time(), "pid": pid, "capacity": status["info"]["capacity"], "counters": counters, "gauges": gauges}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="host:port of the node")
    parser.add_argument("pid", type=int, help="the node's process; sampling ends when it exits")
    parser.add_argument("--certificates", help="directory of ca.crt, admin.crt and admin.key")
    parser.add_argument("--interval", type=float, default=5, help="seconds between samples")
    arguments = parser.parse_args()
    admin = AdminClient(arguments.certificates, timeout_s=4)
    while os.path.exists(f"/proc/{arguments.pid}"):
        try:
            print(json.dumps(take_sample(admin, arguments.address, arguments.pid)), flush=True)
        except (AdminError, FileNotFoundError):
            pass  # A paused or stopped node leaves a gap in the samples.
        time.sleep(arguments.interval - time.time() % arguments.interval)


if __name__ == "__main__":
    main()
