"""A cluster whose nodes have DNS names, with two DNS servers in private network and mount namespaces.

Importing this module executes the calling script again under `unshare`. It needs `unshare`, `ip` and `mount`.
"""

import os
import socket
import struct
import subprocess
import sys
import threading

if os.environ.get("IN_NAMESPACE") != "1":
    os.environ["IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv])

from common import BASE_PORT, WORK_DIRECTORY, call_method, create_request_id, run_cli, start_node, wait_for_status  # noqa: E402

NODE_COUNT = 5
KEY_COUNT = 32
TYPE_A = 1
RCODE_SERVFAIL = 2


class DnsServer:
    """Answers every A query with 127.0.0.1, unless returns_failure or drops_queries is set."""

    def __init__(self, host: str):
        self.host = host
        self.returns_failure = self.drops_queries = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((host, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self) -> None:
        while True:
            query, caller = self.socket.recvfrom(512)
            if self.drops_queries:
                continue
            question = query[12:query.index(0, 12) + 5]
            rcode = RCODE_SERVFAIL if self.returns_failure else 0
            has_answer = rcode == 0 and struct.unpack(">H", question[-4:-2])[0] == TYPE_A
            header = query[:2] + struct.pack(">HHHHH", 0x8580 | rcode, 1, has_answer, 0, 0)
            answer = struct.pack(">HHHIH4B", 0xC00C, TYPE_A, 1, 30, 4, 127, 0, 0, 1) if has_answer else b""
            self.socket.sendto(header + question + answer, caller)


def start_dns_servers() -> list[DnsServer]:
    """Return the servers in the order of /etc/resolv.conf, which has default options."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    servers = [DnsServer("127.0.0.2"), DnsServer("127.0.0.3")]
    path = os.path.join(WORK_DIRECTORY, "resolv.conf")
    with open(path, "w") as config_file:
        config_file.writelines(f"nameserver {server.host}\n" for server in servers)
    subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
    return servers


def format_host_name(index: int) -> str:
    return f"n{index + 1}.wqkv.test"


def start_named_node(index: int) -> subprocess.Popen:
    # A node on loopback refuses a Host header with a DNS name. The namespace has no other interface.
    port = BASE_PORT + index
    return start_node(f"n{index + 1}", port, "--listen", f"0.0.0.0:{port}", "--insecure", "--advertise-address", f"{format_host_name(index)}:{port}")


def start_named_cluster() -> tuple[list[int], list[subprocess.Popen]]:
    ports = [BASE_PORT + index for index in range(NODE_COUNT)]
    nodes = [start_named_node(index) for index in range(NODE_COUNT)]
    wait_for_status(ports, "/healthz")
    addresses = [f"{format_host_name(index)}:{port}" for index, port in enumerate(ports)]
    exit_code, output = run_cli(ports, "init", *addresses, "--shards", "16", "--replicas", "5")
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    wait_for_status(ports, "/readyz")
    if not all(add_one(port, index) for port in ports for index in range(KEY_COUNT)):
        raise RuntimeError("an Add failed before the fault")
    return ports, nodes


def add_one(port: int, index: int) -> bool:
    request = {"key": f"account-{index % KEY_COUNT}", "delta": 1, "create": True, "request_id": create_request_id()}
    return call_method(port, "Add", request).get("applied") is True
