#!/usr/bin/env python3
"""A nil Amount captures a whole hold, a zero HoldTimeout pays at once, and a protobuf `value` that a tool decoded from "1250" replaces a balance.

--control: the amount and the timeout are set, and the Put has `balance`.
"""

import base64
import http.client
import subprocess

from common import IS_CONTROL, format_address, run_scenario, start_cluster
from faults import FIVE_REPLICAS, build_go_helper, call_until_outcome, put_balance


def encode_field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2, len(content)]) + content


def check_absent_values() -> tuple[bool, str]:
    helper = build_go_helper("k8_absent_values.go")
    ports, _ = start_cluster(5, init_flags=FIVE_REPLICAS)
    port = ports[0]
    for key, balance in {"account/1": 1000, "account/3": 1000, "merchant/1": 0, "merchant/2": 0}.items():
        put_balance(port, key, balance)
    call_until_outcome(port, "Transfer", {"from": "account/1", "to": "merchant/1", "amount": 100, "hold_timeout": "3600s", "idempotency_key": "order-1"})
    for method in ("capture", "transfer"):
        subprocess.run([helper, format_address(port), method, *(["control"] if IS_CONTROL else [])], check=True)
    overwrite_field, balance_field = b"\x28\x01", b"\x38\xe2\x09"
    body = encode_field(1, b"account/3") + overwrite_field + encode_field(6, b"put-1") + (balance_field if IS_CONTROL else encode_field(2, base64.b64decode("1250")))
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=8)
    connection.request("POST", "/wqkv.v1.KV/Put", body, {"Content-Type": "application/proto"})
    connection.getresponse().read()
    captured, paid, stored = (base64.b64decode(call_until_outcome(port, "Get", {"key": key})["value"]) for key in ("merchant/1", "merchant/2", "account/3"))
    return captured != b"100" and paid == b"0" and stored.isdigit(), f"captured {captured} of 100, paid {paid} at once, and stored {stored}"


run_scenario(check_absent_values)
