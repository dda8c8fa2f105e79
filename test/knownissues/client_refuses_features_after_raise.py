#!/usr/bin/env python3
"""After the raise from version 2, a running proxy (a Go client) still refuses first_sent_at on Void.

The application already sends that call shortly before the raise. --control starts the proxy after the raise.
"""

import datetime
import signal
import time

from common import (
    BASE_PORT, BINARY, IS_CONTROL, call_method, create_request_id, format_address, run_scenario, start_node, start_process, stop_processes, wait_for_status,
    wait_until,
)
from outage_helpers import get_cluster_status, get_name, initialize_cluster


def void_hold(port: int) -> dict:
    now = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    return call_method(port, "Void", {"from": "account/1", "idempotency_key": create_request_id(), "first_sent_at": now})


def start_proxy(port: int, ports: list[int]) -> None:
    start_process("proxy", [BINARY, "proxy", "--listen", format_address(port), "--endpoints", ",".join(map(format_address, ports))])
    wait_for_status([port], "/readyz")


def check_raise() -> tuple[bool, str]:
    ports = [BASE_PORT + index for index in range(5)]
    nodes = [start_node(get_name(port), port, *(("--max-protocol-version", "2") if port == ports[4] else ())) for port in ports]
    initialize_cluster(ports, "--shards", "8", "--replicas", "5")
    proxy_port = BASE_PORT + 10
    if not IS_CONTROL:
        start_proxy(proxy_port, ports)
    stop_processes([nodes[4]], signal.SIGTERM)
    start_node("n5", ports[4])

    def is_raised() -> bool:
        if not IS_CONTROL:
            void_hold(proxy_port)
        return get_cluster_status(ports[0])["protocol_version"] >= 3
    if not wait_until(is_raised, 30):
        raise RuntimeError("the protocol version is below 3 after 30 s")
    if IS_CONTROL:
        start_proxy(proxy_port, ports)
    raised_at, refusals = time.monotonic(), []
    while "code" in (response := void_hold(proxy_port)) and time.monotonic() - raised_at < 30:
        refusals.append(response)
        time.sleep(0.1)
    elapsed_s = time.monotonic() - raised_at
    print(refusals[-1:] and (refusals[-1]["code"], refusals[-1]["message"]))
    return elapsed_s < 2, f"the proxy refused {len(refusals)} calls in the {elapsed_s:.1f} s after status showed the raise"


run_scenario(check_raise)
