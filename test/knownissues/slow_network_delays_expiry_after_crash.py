#!/usr/bin/env python3
"""P9: after 8 s with a network delay of 600 ms, the crash of a leader must add at most that delay to a hold, and refuse no timely Capture.

With --control the delay is 200 ms.
"""

import time

from cluster_helpers import find_shard_keys, run_parallel, set_fault
from common import IS_CONTROL, call_method, run_scenario, start_cluster, stop_processes
from upgrade_helpers import put_balance, require_applied

TIMEOUT_S = 25
MAX_LAG_S = 1


def check_holds() -> tuple[bool, str]:
    ports, nodes = start_cluster(5, init_flags=("--shards", "10", "--replicas", "5"))
    keys = list(find_shard_keys(ports[0], 10).values())
    run_parallel(lambda key: put_balance(ports[0], key, 1000), ["merchant", *keys])
    time.sleep(2)
    deadline = time.monotonic() + TIMEOUT_S
    hold = {"to": "merchant", "amount": 10, "idempotency_key": "hold", "hold_timeout": f"{TIMEOUT_S}s"}
    run_parallel(lambda key: require_applied(ports[4], "Hold", {**hold, "from": key}), keys)
    time.sleep(1)
    run_parallel(lambda port: set_fault(port, network_delay="0.2s" if IS_CONTROL else "0.6s"), ports)
    time.sleep(8)
    stop_processes(nodes[:2])
    run_parallel(set_fault, ports[2:])
    time.sleep(deadline - 0.4 - time.monotonic())

    def get_capture_reason(key: str) -> str:
        # The excess amount leaves the hold open.
        response = call_method(ports[4], "Capture", {"from": key, "idempotency_key": "hold", "amount": 11})
        return response.get("reason") or response["code"]
    refused_count = len(keys) - run_parallel(get_capture_reason, keys).count("amount_exceeds_hold")
    time.sleep(max(deadline + MAX_LAG_S - time.monotonic(), 0))
    open_count = len(keys) - run_parallel(get_capture_reason, keys).count("hold_expired")
    return refused_count + open_count == 0, f"of {len(keys)} holds, {refused_count} refuse a Capture 0.4 s before their timeout, and {open_count} are open {MAX_LAG_S} s after it"


run_scenario(check_holds)
