#!/usr/bin/env python3
"""The links between shards take at most a tenth of memory-limit. With --control the cluster has protocol version 6.

History is off and the outcomes expire, so the state that the transfers leave is their links.
"""

from cluster_helpers import read_metric
from common import BASE_PORT, IS_CONTROL, run_scenario, start_cluster, wait_until
from load_helpers import read_bench_report, start_bench

MEMORY_LIMIT_BYTES = 128 << 20
MAX_STATE_BYTES = MEMORY_LIMIT_BYTES // 10
TRANSFER_COUNT = 130_000


def check_link_memory() -> tuple[bool, str]:
    ports, _ = start_cluster(5, server_flags=("--memory-limit", "128MiB", "--max-protocol-version", "6" if IS_CONTROL else "5"),
                             init_flags=("--shards", "512", "--replicas", "5", "--history-retention", "off", "--request-retention", "20s"))
    succeeded_count = 0
    while succeeded_count < TRANSFER_COUNT:
        report = read_bench_report(start_bench(ports, "--workload", "payments", "--keys", "5000", "--rate", "0", "--concurrency", "256", "--duration", "5s"))
        if not report["write"]["succeeded"] or not report["verified"]:
            raise RuntimeError(f"failures: {report.get('failures')}, verified: {report['verified']}")
        succeeded_count += report["write"]["succeeded"]
    is_within_limit = wait_until(lambda: 0 < read_metric(BASE_PORT, "wqkv_state_bytes") <= MAX_STATE_BYTES, 45)
    state_bytes = int(read_metric(BASE_PORT, "wqkv_state_bytes"))
    return is_within_limit, f"{succeeded_count} settled transfers left {state_bytes} state bytes, expected at most {MAX_STATE_BYTES}"


run_scenario(check_link_memory)
