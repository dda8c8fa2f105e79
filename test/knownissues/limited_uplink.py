"""Runs the importing script in a new network namespace, with a second one for its client. It needs root, iproute2 and util-linux.

Import it before common.py.
"""

import os
import subprocess
import sys

if not os.environ.get("IS_IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})

import common  # noqa: E402

SERVER_HOST = "10.77.0.1"


def create_client_namespace(rate_mbit: int | None) -> list[str]:
    """Return the command prefix that runs a program in the client's namespace."""
    holder = common.start_process("namespace", ["unshare", "--net", "sleep", "600"])
    if not common.wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5):
        raise RuntimeError("unshare created no network namespace")
    prefix = ["nsenter", "--target", str(holder.pid), "--net"]
    for command in ("ip link set lo up", f"ip link add server type veth peer name client netns {holder.pid}",
                    f"ip address add {SERVER_HOST}/24 dev server", "ip link set server up"):
        subprocess.run(command.split(), check=True)
    for command in "ip address add 10.77.0.2/24 dev client", "ip link set client up":
        subprocess.run(prefix + command.split(), check=True)
    if rate_mbit:
        subprocess.run(prefix + f"tc qdisc add dev client root tbf rate {rate_mbit}mbit burst 32kb latency 50ms".split(), check=True)
    return prefix


def start_reachable_cluster() -> tuple[list[int], list[str], list[subprocess.Popen]]:
    """Start six nodes that the client's namespace reaches. Return (ports, addresses, processes)."""
    ports = [common.BASE_PORT + index for index in range(6)]
    addresses = [f"{SERVER_HOST}:{port}" for port in ports]
    nodes = [common.start_node(f"n{index + 1}", port, "--listen", f"0.0.0.0:{port}", "--insecure") for index, port in enumerate(ports)]
    common.wait_for_status(ports, "/healthz")
    exit_code, output = common.run_cli(ports, "init", *addresses)
    if exit_code != 0:
        raise RuntimeError(f"init exited with {exit_code}: {output}")
    common.wait_for_status(ports, "/readyz")
    return ports, addresses, nodes
