"""Helpers for balances, Go programs and TCP relays."""

import os
import subprocess

from backup_helpers import build_path
from cluster_helpers import call_admin
from common import call_method, create_request_id

SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))

FIVE_REPLICAS = ("--shards", "16", "--replicas", "5")


def put_balance(port: int, key: str, balance: int) -> None:
    response = call_method(port, "Put", {"key": key, "balance": balance, "overwrite": True, "request_id": create_request_id()})
    if not response.get("applied"):
        raise RuntimeError(f"Put of {key} returned {response}")


def build_go_helper(name: str) -> str:
    """Build name.go of this directory against the checkout in the working directory, and return the binary's path."""
    subprocess.run(["go", "build", "-o", build_path(name), os.path.join(SCRIPT_DIRECTORY, name + ".go")], check=True)
    return build_path(name)


def read_log(name: str) -> str:
    with open(build_path(name + ".log"), errors="replace") as log_file:
        return log_file.read()


def list_members(port: int, key: str) -> list[str]:
    return [member["node"] for member in call_admin(port, "ShowShard", {"key": key})["members"]]
