#!/usr/bin/env python3
"""A minority of wrong clocks must not refuse the request IDs of a caller whose clock is right.

The clocks of n2 and n3 are 15 minutes slow. All five machines lose power, and only n1 to n3 boot.
No earlier request ID shows those clocks to be slow, as after an outage that exceeds their error. With --control all clocks are right.
"""

from clock_offset import create_launcher
from cluster_helpers import add_one, get_name
from common import IS_CONTROL, call_method, run_scenario, start_cluster, start_node, wait_until
from reboot_helpers import power_off, trust_disks

OFFSET_S = 0 if IS_CONTROL else -900
TIMEOUT_S = 20


def check_writes() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "1", "--replicas", "5"))
    launcher = create_launcher("slow", OFFSET_S)
    if not call_method(ports[0], "Add", {"key": "account/1", "delta": 1, "create": True, "idempotency_key": "order/0"}).get("applied"):
        raise RuntimeError("an Add fails before the restart")
    power_off(ports, nodes)
    start_node(get_name(ports[0]), ports[0])
    for port in ports[1:3]:
        start_node(get_name(port), port, binary=launcher)
    trust_disks(ports[:3])
    if not wait_until(lambda: call_method(ports[0], "Add", {"key": "account/1", "delta": 1, "idempotency_key": "order/1"}).get("applied"), 60):
        raise RuntimeError("an Add with an idempotency key does not apply within 60 s of the restart")
    is_applied = wait_until(lambda: add_one(ports[0], "account/1").get("applied"), TIMEOUT_S)
    return is_applied, f"an Add with a correct request ID returns {add_one(ports[0], 'account/1').get('message', 'applied')}"


run_scenario(check_writes)
