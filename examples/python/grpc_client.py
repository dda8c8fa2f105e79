"""Payments over gRPC with the stock grpcio library.

Generate the stubs once, in the repository root:

    protoc -I api --plugin=protoc-gen-grpc="$(command -v grpc_python_plugin)" \\
        --python_out=examples/python --grpc_out=examples/python wqkv/v1/kv.proto wqkv/v1/stream.proto

Usage: python3 grpc_client.py KEY [TARGET]
With WQKV_TLS_CA, WQKV_TLS_CERT and WQKV_TLS_KEY set, it uses TLS.
"""

import concurrent.futures
import itertools
import os
import pathlib
import random
import sys
import time
import uuid

import grpc
from google.protobuf import timestamp_pb2

from wqkv.v1 import kv_pb2, kv_pb2_grpc, stream_pb2, stream_pb2_grpc

DEFAULT_TARGET = "ipv4:127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"
CALL_TIMEOUT_SECONDS = 3
RESOLVE_TIMEOUT_SECONDS = 60
UPDATE_TIMEOUT_SECONDS = 30
PERMANENT_CODES = {grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED}


class UnsettledError(Exception):
    """The write may have been applied. Keep its idempotency key, and resolve or resend it later."""


def open_channel(target):
    options = [
        ("grpc.service_config", (pathlib.Path(__file__).parent.parent / "service_config.json").read_text()),
        ("grpc.max_receive_message_length", 65 << 20),  # the largest BatchGet response
        # Without PINGs, a paused node's connection stays in use: its health stream reports nothing.
        ("grpc.keepalive_time_ms", 4000),
        ("grpc.keepalive_timeout_ms", 4000),
        ("grpc.http2.max_pings_without_data", 0),  # also while no call is sent
    ]
    if "WQKV_TLS_CA" not in os.environ:
        return grpc.insecure_channel(target, options)
    files = [pathlib.Path(os.environ[name]).read_bytes() for name in ("WQKV_TLS_CA", "WQKV_TLS_KEY", "WQKV_TLS_CERT")]
    # A list of addresses is no host name, so verify the name that every node's certificate has.
    options.append(("grpc.default_authority", "node.wqkv.internal"))
    return grpc.secure_channel(target, grpc.ssl_channel_credentials(*files), options)


def back_off(failure_count):
    """Sleep for a random time below a limit that doubles from 10 ms to 1 s, so that competing callers spread out."""
    time.sleep(random.uniform(0, min(0.01 * 2**failure_count, 1)))


def create_identity():
    """Return an idempotency key and its first_sent_at. A real service stores both with the payment, before the first send."""
    first_sent_at = timestamp_pb2.Timestamp()
    first_sent_at.GetCurrentTime()
    return str(uuid.uuid4()), first_sent_at


def send_write(kv, method_name, request):
    """Return the response of the method or of Resolve. Whatever fails, it is true, or UnsettledError or FAILED_PRECONDITION is raised.

    A repeat has the first send's first_sent_at: with a later one, Resolve would cancel an applied write that it has forgotten.
    """
    try:
        return getattr(kv, method_name)(request, timeout=CALL_TIMEOUT_SECONDS, wait_for_ready=True)
    except grpc.RpcError as error:
        # FAILED_PRECONDITION means that the idempotency key names another write, whose outcome is not this one's.
        if error.code() == grpc.StatusCode.FAILED_PRECONDITION:
            raise
    # No other code settles the write: it describes only the last of the library's attempts.
    return settle_write(kv, method_name, request)


def add(kv, key, delta, idempotency_key, first_sent_at=None):
    """Return (applied, balance, reason)."""
    request = kv_pb2.AddRequest(key=key, delta=delta, create=True, idempotency_key=idempotency_key, first_sent_at=first_sent_at)
    response = send_write(kv, "Add", request)
    return response.applied, response.balance, response.reason


def update(kv, key, compute_value):
    """Replace the value of key with compute_value(value). Return False if no attempt was applied until the timeout."""
    deadline = time.monotonic() + UPDATE_TIMEOUT_SECONDS
    for conflict_count in itertools.count():
        entry = kv.Get(kv_pb2.GetRequest(key=key), timeout=CALL_TIMEOUT_SECONDS, wait_for_ready=True)
        idempotency_key, first_sent_at = create_identity()
        request = kv_pb2.PutRequest(
            key=key, binary_value=compute_value(entry.value), expected_version=entry.version,
            idempotency_key=idempotency_key, first_sent_at=first_sent_at,
        )
        if send_write(kv, "Put", request).applied:
            return True
        if time.monotonic() > deadline:
            return False
        back_off(conflict_count)


def settle_write(kv, method_name, request):
    """Return the write's first outcome. If it has none, this cancels it for good."""
    resolve_request = kv_pb2.ResolveRequest(**{method_name.lower(): request})
    deadline = time.monotonic() + RESOLVE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            response = kv.Resolve(resolve_request, timeout=CALL_TIMEOUT_SECONDS, wait_for_ready=True)
            if response.outcome == "expired":
                break
            if response.outcome != "pending":
                return response
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.FAILED_PRECONDITION:
                raise
            if error.code() in PERMANENT_CODES:
                raise UnsettledError(f"write {request.idempotency_key}: {error.details()}") from error
        time.sleep(0.2)
    raise UnsettledError(f"write {request.idempotency_key} has no known outcome")


def read_values(channel, keys):
    """Return the values of keys, read through one stream."""
    operations = [stream_pb2.StreamOperation(id=index, get=kv_pb2.GetRequest(key=key)) for index, key in enumerate(keys)]
    requests = iter([stream_pb2.StreamRequest(operations=operations)])
    values = {}
    for response in stream_pb2_grpc.KVStreamStub(channel).Execute(requests, timeout=CALL_TIMEOUT_SECONDS, wait_for_ready=True):
        for result in response.results:
            if result.HasField("error"):
                raise RuntimeError(f"read of {keys[result.id]}: {result.error.message}")
            values[result.id] = result.get.value.decode() if result.get.found else "none"
    return [values[index] for index in range(len(keys))]


def run_example(key, target):
    with open_channel(target) as channel:
        kv = kv_pb2_grpc.KVStub(channel)
        deposit = create_identity()
        for name, delta, identity in ("deposit", 100, deposit), ("repeat", 100, deposit), ("overdraft", -101, create_identity()):
            applied, balance, reason = add(kv, key, delta, *identity)
            print(f"{name}: applied, balance {balance}" if applied else f"{name}: not applied, {reason}")
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            updates = [pool.submit(update, kv, key + "/marks", lambda value: value + b"x") for _ in range(8)]
        print("updates:", sum(future.result() for future in updates))
        print("values:", *read_values(channel, [key, key + "/missing", key + "/marks"]))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    run_example(sys.argv[1], sys.argv[2] if len(sys.argv) > 2 else DEFAULT_TARGET)
