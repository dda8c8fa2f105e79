#!/usr/bin/python3
"""Reads of a stopped shard fill the window of a stream, and reads of a healthy shard on that stream fail or wait. Needs grpcio.

Each 10 ms one message has 20 reads of the stopped shard and one of the healthy shard. --control sends the former on a second stream.
"""

import collections
import grpc
import queue
import threading
import time

from common import BASE_PORT, IS_CONTROL, call_method, format_address, run_scenario, start_cluster, stop_processes, wait_until
from outage_helpers import find_shard_keys, get_cluster_status, get_port, get_votes, wait_for_settled_cluster, wait_for_writes

MESSAGE_COUNT, MESSAGE_INTERVAL_S, STOPPED_READS_PER_MESSAGE, TIMEOUT_S = 1200, 0.01, 20, 5
FIRST_STOPPED_ID = 1 << 20


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, content: bytes) -> bytes:
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_read(operation_id: int, key: str) -> bytes:
    return encode_field(1, b"\x08" + encode_varint(operation_id) + encode_field(3, encode_field(1, key.encode())))


def decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value, offset, shift = value | (data[offset] & 127) << shift, offset + 1, shift + 7
        if data[offset - 1] < 128:
            return value, offset


def decode_fields(data: bytes) -> list[tuple[int, int | bytes]]:
    fields, offset = [], 0
    while offset < len(data):
        tag, offset = decode_varint(data, offset)
        value, offset = decode_varint(data, offset)
        if tag & 7 == 2:
            value, offset = data[offset:offset + value], offset + value
        fields.append((tag >> 3, value))
    return fields


def open_stream(port: int, results: dict[int, tuple[float, str]]) -> queue.Queue:
    """Return the queue of the stream's messages. results gets (arrival time, "ok" or the error) for each ID."""
    messages: queue.Queue = queue.Queue()
    responses = grpc.insecure_channel(format_address(port), [("grpc.enable_http_proxy", 0)]).stream_stream("/wqkv.v1.KVStream/Execute")(iter(messages.get, None))

    def receive_results() -> None:
        try:
            for response in responses:
                for result in (dict(decode_fields(content)) for number, content in decode_fields(response) if number == 1):
                    results[result[1]] = time.monotonic(), dict(decode_fields(result[2]))[2].decode() if 2 in result else "ok"
        except grpc.RpcError:
            pass  # The operations without a result count as failed.
    threading.Thread(target=receive_results, daemon=True).start()
    return messages


def check_stream() -> tuple[bool, str]:
    ports, nodes = start_cluster(10, init_flags=("--shards", "16", "--replicas", "5"))
    keys = find_shard_keys(ports[0], 16)
    wait_for_settled_cluster(ports[0])
    members = {shard["shard"]: set(get_votes(shard)) for shard in get_cluster_status(ports[0])["shards"][1:]}
    dead_names = set(sorted(members[1] - {"n1"})[:3])
    healthy_key = keys[min(members, key=lambda shard: len(members[shard] & dead_names))]
    stop_processes([nodes[get_port(name) - BASE_PORT] for name in dead_names])
    time.sleep(4)
    if not wait_for_writes(ports[0], [healthy_key], 15)[0] or call_method(ports[0], "Get", {"key": keys[1]}).get("code") != "unavailable":
        raise RuntimeError("expected shard 1 to be stopped and another shard to serve")
    results: dict[int, tuple[float, str]] = {}
    stream = open_stream(ports[0], results)
    stopped_stream = open_stream(ports[0], results) if IS_CONTROL else None
    start_time, send_times = time.monotonic(), {}
    for index in range(1, MESSAGE_COUNT + 1):
        time.sleep(max(0, start_time + index * MESSAGE_INTERVAL_S - time.monotonic()))
        stopped_reads = b"".join(encode_read(FIRST_STOPPED_ID * index + offset, keys[1]) for offset in range(STOPPED_READS_PER_MESSAGE))
        send_times[index] = time.monotonic()
        if stopped_stream:
            stopped_stream.put(stopped_reads)
        stream.put((b"" if stopped_stream else stopped_reads) + encode_read(index, healthy_key))
    wait_until(lambda: all(index in results for index in send_times), 45)
    latencies = sorted(results.get(index, (time.monotonic(),))[0] - sent_at for index, sent_at in send_times.items())
    print("outcomes of the healthy shard:", dict(collections.Counter(results.get(index, (0, "no result"))[1] for index in send_times)))
    late_count = sum(latency > TIMEOUT_S for latency in latencies)
    failed_count = sum(results.get(index, (0, ""))[1] != "ok" for index in send_times)
    return late_count + failed_count == 0, (f"of {MESSAGE_COUNT} reads of a healthy shard, {failed_count} failed and {late_count} took over {TIMEOUT_S} s; "
                                            f"median {latencies[len(latencies) // 2]:.3f} s, maximum {latencies[-1]:.3f} s")


run_scenario(check_stream)
