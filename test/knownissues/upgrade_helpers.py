"""Helpers that the scripts of this directory share. WQKV_OLD is the binary of commit 8f30b3f."""

import json
import os
import subprocess
import time

from common import BASE_PORT, BINARY, ENVIRONMENT, WORK_DIRECTORY, call_method, format_address, wait_until


def build_path(*names: str) -> str:
    return os.path.join(WORK_DIRECTORY, *names)


def get_binary(variable_name: str) -> str:
    return os.path.abspath(os.environ[variable_name])


def get_node_name(port: int) -> str:
    return f"n{port - BASE_PORT + 1}"


def run_command(ports: list[int], *arguments: str, binary: str = BINARY, timeout_s: float = 90) -> subprocess.CompletedProcess:
    command = [binary, *arguments, "--endpoints", ",".join(map(format_address, ports))]
    return subprocess.run(command, capture_output=True, text=True, env=ENVIRONMENT, timeout=timeout_s)


def run_checked(ports: list[int], *arguments: str, binary: str = BINARY, timeout_s: float = 90) -> dict:
    """Return the object that the command prints with --json; raise unless the exit code is 0."""
    result = run_command(ports, *arguments, "--json", binary=binary, timeout_s=timeout_s)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}")
    return json.loads(result.stdout)


def wait_for_recovery(ports: list[int], timeout_s: float = 60) -> None:
    if not wait_until(lambda: run_command(ports, "status", "--check").returncode == 0, timeout_s):
        raise RuntimeError(f"status --check fails after {timeout_s} s: {run_command(ports, 'status', '--check').stderr}")


def call_until_outcome(port: int, method: str, body: dict, timeout_s: float = 30) -> dict:
    deadline = time.monotonic() + timeout_s
    while True:
        response = call_method(port, method, body)
        if response.get("code") not in ("unavailable", "unknown", "connection_error", "resource_exhausted") or time.monotonic() > deadline:
            return response
        time.sleep(0.1)


def require_applied(port: int, method: str, body: dict) -> dict:
    response = call_until_outcome(port, method, body)
    if not response.get("applied"):
        raise RuntimeError(f"{method} {body} returned {response}, expected applied")
    return response


def put_balance(port: int, key: str, balance: int) -> None:
    require_applied(port, "Put", {"key": key, "balance": balance, "overwrite": True, "idempotency_key": os.urandom(8).hex()})
