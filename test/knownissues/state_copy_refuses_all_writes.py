#!/usr/bin/env python3
"""While one wiped member of five gets its copy, the leader refuses all writes of the shard, balance updates included.

The only data shard has 360 MB, and gets --rate (20000) writes of 900 bytes per second. A probe adds to a balance in it every 20 ms.
--control stops that member and does not start it again. The run needs about 5 GB of disk and 6 CPUs.
"""

import collections
import os
import shutil
import signal
import time

from common import BASE_PORT, IS_CONTROL, WORK_DIRECTORY, run_scenario, start_cluster, start_node, stop_processes
from outage_helpers import add_to_key, call_admin, get_name, get_option, get_port, read_bench_report, start_bench, wait_for_settled_cluster

DURATION_S = 25


def check_copy() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "1", "--replicas", "5"))
    wait_for_settled_cluster(ports[0])
    leader_port = get_port(call_admin(ports[0], "ShowShard", {"shard": 1})["leader"])
    victim_port = next(port for port in reversed(ports) if port != leader_port)
    other_ports = [port for port in ports if port != victim_port]
    stop_processes([nodes[victim_port - BASE_PORT]], signal.SIGTERM)
    shutil.rmtree(os.path.join(WORK_DIRECTORY, get_name(victim_port)))
    flags = ("--keys", "400000", "--value-size", "900", "--write-percent", "100", "--history-keys", "1", "--timeout", "5s")
    read_bench_report(start_bench(other_ports, *flags, "--rate", "1", "--duration", "1s"))
    start_at = time.time() + 6
    bench = start_bench(other_ports, *flags, "--skip-load", "--rate", get_option("--rate", "20000"), "--duration", f"{DURATION_S}s", "--start-at", str(int(start_at)))
    time.sleep(start_at + 4 - time.time())
    if not IS_CONTROL:
        start_node(get_name(victim_port), victim_port)
    probe_outcomes, refusal_times = collections.Counter(), []
    while time.time() < start_at + DURATION_S - 1:
        response = add_to_key(leader_port, "probe")
        probe_outcomes[response.get("message", "applied")] += 1
        if "code" in response:
            refusal_times.append(round(time.time() - start_at, 1))
        time.sleep(0.02)
    report = read_bench_report(bench)
    print("writes per second:", [round(second["write"]["ops_per_second"]) for second in report["timeline"]])
    print("seconds of the probe's refusals:", sorted(set(refusal_times)))
    if not IS_CONTROL:
        print("copies installed:", call_admin(victim_port, "GetNodeStatus", {})["counters"].get("snapshots_installed"))
    return not refusal_times, f"balance updates: {dict(probe_outcomes)}; failures of the load: {report.get('failures', {})}"


run_scenario(check_copy)
