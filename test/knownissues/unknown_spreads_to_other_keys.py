#!/usr/bin/env python3
"""One unknown write must not change the error class of writes to other keys, nor outlast its own outcome.

An Add with the idempotency key "open" ends as unknown while the nodes are paused, and its repeat then succeeds.
Later writes to other keys use the same idempotency key, whose scope is the key. --control omits the pause.
"""

import signal

from common import IS_CONTROL, run_scenario, start_cluster, stop_processes
from go_client import GoClient, build_driver


def check_error_classes() -> tuple[bool, str]:
    build_driver()
    ports, nodes = start_cluster()
    client = GoClient(ports)
    client.call_method("add", "account/1", amount=1)
    if not IS_CONTROL:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        interrupted = client.call_method("add", "account/1", amount=5, idempotency_key="open", timeout_ms=300)
        for node in nodes:
            node.send_signal(signal.SIGCONT)
        if interrupted["error_class"] != "unknown":
            raise RuntimeError(f"the write during the pause returned {interrupted}, expected unknown")
    if not client.call_method("add", "account/1", amount=5, idempotency_key="open")["applied"]:
        raise RuntimeError("the repeat was not applied")
    invalid = client.call_method("transfer", "account/2", to="account/3", amount=0, idempotency_key="open")
    stop_processes(nodes)
    client.call_method("get", "account/4", timeout_ms=1000)  # the client notices the closed connections
    unsent = client.call_method("add", "account/4", amount=5, idempotency_key="open", timeout_ms=1000)
    print("amount 0:", invalid, "\nall nodes down:", unsent)
    classes = (invalid["error_class"], unsent["error_class"])
    return classes == ("invalid_argument", "unavailable"), f"unsent writes to other keys returned {classes}, expected ('invalid_argument', 'unavailable')"


run_scenario(check_error_classes)
