#!/usr/bin/env python3
"""Plain Adds and reads fail when most members of a shard become 800 ms slow, although every replica answers.

Nine nodes in three zones get 1,000 operations/s with a timeout of 5 s, and no compare-and-set. --slow-nodes (5) of them get
--fault (disk_delay, or network_delay) of 800 ms. --control sets no delay.
"""

import concurrent.futures
import time

from common import BASE_PORT, IS_CONTROL, run_scenario, start_node
from outage_helpers import get_name, get_option, initialize_cluster, read_bench_report, set_fault, start_bench, wait_for_settled_cluster

NODE_COUNT, FAULT_SECOND = 9, 2


def check_onset() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(NODE_COUNT)]
    for index, port in enumerate(ports):
        start_node(get_name(port), port, "--zone", f"zone{index % 3}")
    initialize_cluster(ports, "--shards", "24")
    wait_for_settled_cluster(ports[0])
    start_at = int(time.time()) + 4
    bench = start_bench(ports, "--add-percent", "100", "--write-percent", "50", "--keys", "5000", "--rate", "1000", "--duration", "14s", "--timeout", "5s",
                        "--start-at", str(start_at))
    time.sleep(start_at + FAULT_SECOND - time.time())
    if not IS_CONTROL:
        with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as executor:
            list(executor.map(lambda port: set_fault(port, **{get_option("--fault", "disk_delay"): "0.8s"}), ports[:int(get_option("--slow-nodes", "5"))]))
    report = read_bench_report(bench)
    for kind in ("read", "write"):
        print(kind, "failures by second:", [second[kind]["failed"] for second in report["timeline"]],
              "maximum ms:", [round(second[kind]["max_ms"]) for second in report["timeline"]])
    return report["failed"] == 0, f"failed: {report['read']['failed']} reads, {report['write']['failed']} Adds; causes {report.get('failures', {})}; verified: {report['verified']}"


run_scenario(check_onset)
