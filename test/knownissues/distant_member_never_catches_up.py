#!/usr/bin/env python3
"""Under heavy writes, the healthy members of a distant zone never catch up, and get one state copy after another.

The zone of n5 and n6 is --delay-ms (150) away in each direction. The only data shard gets --rate (150) writes per second of --value-size
(60000) bytes. --control sets no delay.
"""

import time

from common import BASE_PORT, IS_CONTROL, run_cli, run_scenario, start_node
from outage_helpers import call_admin, get_cluster_status, get_name, get_option, get_votes, initialize_cluster, read_bench_report, set_fault, start_bench, wait_for_settled_cluster

DURATION_S = 35


def check_distant_member() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(6)]
    for port, zone in zip(ports, ("z1", "z1", "z2", "z2", "z3", "z3")):
        start_node(get_name(port), port, "--zone", zone, "--min-log-size", "32MiB")
    initialize_cluster(ports, "--shards", "1")
    wait_for_settled_cluster(ports[0])
    if not IS_CONTROL:
        delay = f"{int(get_option('--delay-ms', '150')) / 1000}s"
        for port in ports[:4]:
            set_fault(port, link_delays={"n5": delay, "n6": delay})
        for port in ports[4:]:
            set_fault(port, link_delays={get_name(near_port): delay for near_port in ports[:4]})
    time.sleep(8)
    bench = start_bench(ports[:4], "--keys", get_option("--keys", "200"), "--value-size", get_option("--value-size", "60000"), "--write-percent", "100",
                        "--rate", get_option("--rate", "150"), "--duration", f"{DURATION_S}s", "--timeout", "5s", "--history-keys", "1")
    samples, start_time = [], time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < DURATION_S - 4:
        time.sleep(3)
        status = get_cluster_status(ports[0])
        replica = call_admin(ports[4], "ShowShard", {"shard": 1, "local": True})
        samples.append("n5" in status["shards"][1].get("ready", []))
        print(f"{elapsed_s:.0f} s: n5 is {status['nodes'][4]['health']}, {int(status['shards'][1].get('commit_index', 0)) - int(replica['applied_index'])} entries behind;",
              "ready:", status["shards"][1].get("ready"), "votes:", get_votes(status["shards"][1]))
    print("status --check --without n1:", run_cli(ports[:4], "status", "--check", "--without", "n1")[0])
    report = read_bench_report(bench)
    copy_count = int(call_admin(ports[4], "GetNodeStatus", {})["counters"]["snapshots_installed"])
    return any(samples[2:]) and copy_count <= 2, (f"n5 was caught up in {sum(samples)} of {len(samples)} samples and installed {copy_count} state copies; "
                                                  f"{report['write']['succeeded']} writes succeeded, failures {report.get('failures', {})}")


run_scenario(check_distant_member)
