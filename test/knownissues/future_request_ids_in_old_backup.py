#!/usr/bin/env python3
"""After `restore --ignore-future-request-ids`, the resend of a write in an old backup applies again. Takes 100 s.

WQKV_OLD is commit 8f30b3f, which admits a request ID of any date while its nodes have no agreed time.
The manifest is backdated by 11 minutes, which the restore would otherwise spend waiting.
--resolve: send Resolve instead, which must not say "canceled". --control: the request ID has the current time.
"""

import hashlib
import json
import os
import signal
import subprocess
import sys
import time

from common import BASE_PORT, ENVIRONMENT, IS_CONTROL, call_method, create_request_id, format_address, run_scenario, start_cluster, start_node, stop_processes, wait_for_status
from faults import FIVE_REPLICAS, get_balance, get_path, map_concurrently, require_cli, signal_processes

OLD_BINARY = os.path.abspath(os.environ["WQKV_OLD"])
LEAD_S = 0 if IS_CONTROL else 11 * 60 + 30


def backdate_manifest() -> None:
    with open(get_path("backup/manifest.json")) as manifest_file:
        manifest = json.load(manifest_file)
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 11 * 60))
    manifest.update(started_at=date, finished_at=date, checksum="")
    manifest["checksum"] = hashlib.sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    with open(get_path("backup/manifest.json"), "w") as manifest_file:
        json.dump(manifest, manifest_file)


def check_resend() -> tuple[bool, str]:
    # Three of seven nodes are a write quorum of some shards, and too few for an agreed time.
    ports = [BASE_PORT + index for index in range(7)]
    nodes = [start_node(f"n{index + 1}", port, binary=OLD_BINARY) for index, port in enumerate(ports)]
    wait_for_status(ports, "/healthz")
    subprocess.run([OLD_BINARY, "init", *map(format_address, ports), "--shards", "16", "--replicas", "5"], check=True, capture_output=True, env=ENVIRONMENT)
    wait_for_status(ports, "/readyz")
    signal_processes(nodes[3:], signal.SIGSTOP)
    time.sleep(4)
    request_time = time.time() + LEAD_S
    requests = [{"key": f"account/{index}", "delta": 100, "create": True, "request_id": create_request_id(LEAD_S)} for index in range(48)]
    responses = map_concurrently(lambda request: call_method(ports[0], "Add", request), requests)
    applied = [request for request, response in zip(requests, responses) if response.get("applied")]
    if not applied:
        raise RuntimeError(f"no Add was applied: {responses[0]}")
    signal_processes(nodes[3:], signal.SIGCONT)
    time.sleep(3)
    subprocess.run([OLD_BINARY, "backup", get_path("backup"), "--endpoints", format_address(ports[0])], check=True, capture_output=True, env=ENVIRONMENT)
    stop_processes(nodes)
    backdate_manifest()

    ports, _ = start_cluster(5, init_flags=(*FIVE_REPLICAS, "--for-restore"), first_index=10)
    require_cli(ports, "restore", get_path("backup"), "--ignore-future-request-ids")
    time.sleep(max(request_time - 598 - time.time(), 0))  # the cluster admits a lead of 600 s
    if "--resolve" in sys.argv:
        outcomes = [call_method(ports[0], "Resolve", {"key": request["key"], "request_id": request["request_id"]})["outcome"] for request in applied]
        return "canceled" not in outcomes, f"Resolve says canceled for {outcomes.count('canceled')} of {len(applied)} applied Adds"
    for request in applied:
        call_method(ports[0], "Add", request)
    double_count = sum(get_balance(ports[0], request["key"]) == 200 for request in applied)
    return double_count == 0, f"{double_count} of {len(applied)} resent Adds were applied twice"


run_scenario(check_resend)
