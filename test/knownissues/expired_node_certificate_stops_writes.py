#!/usr/bin/env python3
"""The certificate of one running node of five expires. The node keeps its leaderships, and its shards refuse the writes of a new client.

The control renews the certificate for an hour.
"""

import concurrent.futures
import time

import common
import tls_cluster

KEY_COUNT = 64
ROUND_COUNT = 6
ROUND_DURATION_S = 5


def check_writes() -> tuple[bool, str]:
    ports, _ = tls_cluster.start_tls_cluster()
    tls_cluster.issue_certificates("--node=n1", "--renew", "--validity", "1h" if common.IS_CONTROL else "5s")
    # A handshake makes n1 load the certificate while it is valid.
    time.sleep(1.5)
    tls_cluster.wait_for_tls_status(ports, "/readyz")
    time.sleep(5)
    proxy_port = common.BASE_PORT + 20
    common.start_process("proxy", [common.BINARY, "proxy", "--listen", common.format_address(proxy_port), "--timeout", f"{ROUND_DURATION_S}s",
                                   "--endpoints", ",".join(map(common.format_address, ports)), *tls_cluster.build_tls_flags("payments")])
    common.wait_for_status([proxy_port], "/readyz")

    def send_add(index: int) -> dict:
        return common.call_method(proxy_port, "Add", {"key": f"account/{index}", "delta": 1, "create": True, "request_id": common.create_request_id()})

    with concurrent.futures.ThreadPoolExecutor(KEY_COUNT) as pool:
        for _ in range(ROUND_COUNT):
            end_time = time.monotonic() + ROUND_DURATION_S
            failures = [response for response in pool.map(send_add, range(KEY_COUNT)) if not response.get("applied")]
            if not failures:
                return True, f"all {KEY_COUNT} Adds applied"
            print(f"{len(failures)} failures, such as {failures[0].get('message')}", flush=True)
            time.sleep(max(end_time - time.monotonic(), 0))
    return False, f"{len(failures)} of {KEY_COUNT} Adds still fail {ROUND_COUNT * ROUND_DURATION_S} s after the certificate of one node expired"


common.run_scenario(check_writes)
