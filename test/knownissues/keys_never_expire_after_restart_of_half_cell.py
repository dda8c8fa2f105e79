#!/usr/bin/env python3
"""An idempotency key is forgotten after idempotency_retention, so that memory stays bounded.

Four of eight nodes are dead, the others reboot, and the retention is 3 s. The writes go to shards that still serve. With --control none reboots.
"""

import time

from cluster_helpers import find_shard_keys, get_name
from common import IS_CONTROL, call_method, run_scenario, start_cluster, start_node, stop_processes, wait_until
from lead_helpers import FIVE_REPLICAS, list_members
from reboot_helpers import power_off, trust_disks

WAIT_S = 30


def check_expiry() -> tuple[bool, str]:
    ports, nodes = start_cluster(8, init_flags=(*FIVE_REPLICAS, "--request-retention", "3s", "--idempotency-retention", "3s"))
    live_ports = ports[:4]
    keys = [key for key in find_shard_keys(ports[0], 16).values() if len(set(list_members(ports[0], key)) & set(map(get_name, live_ports))) >= 3]
    time.sleep(4)
    stop_processes(nodes[len(live_ports):])
    if not IS_CONTROL:
        power_off(live_ports, nodes[:len(live_ports)])
        for port in live_ports:
            start_node(get_name(port), port)
        trust_disks(live_ports)
    identities = [{"key": key, "idempotency_key": "order/1"} for key in keys]
    if not keys or not wait_until(lambda: all(call_method(ports[0], "Add", {**identity, "delta": 1, "create": True}).get("applied") for identity in identities), 30):
        raise RuntimeError("a shard with a live majority does not serve")
    time.sleep(WAIT_S)
    retained_count = sum(call_method(ports[0], "Resolve", identity).get("outcome") == "applied" for identity in identities)
    return retained_count == 0, f"{retained_count} of {len(identities)} idempotency keys are still stored after {WAIT_S} s, with a retention of 3 s; expected 0"


run_scenario(check_expiry)
