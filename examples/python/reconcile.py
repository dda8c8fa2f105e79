"""Rebuilds every balance from a snapshot and the change feed, and reconciles them with the store while payments go on.

Usage: python3 reconcile.py PREFIX [URL ...]
It prints one line per reconciliation, and exits with an error at the first difference. It uses only the standard library.
"""

import base64
import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any, NamedTuple

from wqkv_client import RETRYABLE_CODES, Client, WqkvError, back_off

# The server sends a cursor every second, so a longer silence is a broken connection.
SILENCE_TIMEOUT_SECONDS = 10
RECONCILE_INTERVAL_SECONDS = 1
# A feed that takes longer to reach a scanned version has skipped it.
RECONCILE_TIMEOUT_SECONDS = 300

Json = dict[str, Any]


class MismatchError(Exception):
    """The feed contradicts itself or the store."""


class Account(NamedTuple):
    version: int
    # None if the key is deleted, or holds no balance.
    balance: int | None


def read_stream(endpoint: str, request: Json) -> Iterator[Json]:
    """Yield the responses of one Watch, and raise WqkvError at its end."""
    http_request = urllib.request.Request(
        f"{endpoint}/wqkv.v1.KV/Watch", data=json.dumps(request).encode(), headers={"Content-Type": "application/json"}
    )
    error = {"code": "unavailable", "message": "the stream has ended"}
    try:
        try:
            with urllib.request.urlopen(http_request, timeout=SILENCE_TIMEOUT_SECONDS) as lines:
                for response in map(json.loads, lines):
                    if "error" in response:
                        error = response["error"]
                        break
                    yield response
        except urllib.error.HTTPError as refusal:
            error = json.load(refusal)
    except (OSError, http.client.HTTPException, ValueError) as failure:
        error["message"] = str(failure)
    raise WqkvError(error["code"], error["message"])


def follow_feed(endpoints: list[str], prefix: str) -> Iterator[Json]:
    """Yield the responses of a Watch with a snapshot, and continue on the next node after a failure.

    The changes since the last cursor then repeat. A real consumer stores that cursor together with its own state.
    """
    request: Json = {"prefix": prefix, "with_snapshot": True}
    failure_count = 0
    for endpoint in itertools.cycle(endpoints):
        try:
            for response in read_stream(endpoint, request):
                yield response
                if response["cursor"]:
                    request = {"prefix": prefix, "cursor": response["cursor"]}
                    failure_count = 0
        except WqkvError as error:
            if error.code not in RETRYABLE_CODES:  # such as an expired cursor, which needs a new snapshot
                raise
        back_off(failure_count)
        failure_count = min(failure_count + 1, 10)


def parse_balance(value: bytes) -> int | None:
    """Return the balance that value holds, in the form that Add writes."""
    try:
        balance = int(value)
    except ValueError:
        return None
    return balance if b"%d" % balance == value and -(2**63) <= balance < 2**63 else None


class Ledger:
    """The accounts as the feed describes them."""

    def __init__(self) -> None:
        self.accounts: dict[str, Account] = {}
        self.change_count = 0
        self.is_complete = False
        # The scanned accounts whose version the feed has yet to reach. None stands for a key that the scan did not find.
        self.unreconciled: dict[str, Account | None] = {}

    def apply_response(self, response: Json) -> None:
        for change in response["changes"]:
            self._apply_change(change)
        self.is_complete = self.is_complete or not response["in_snapshot"]

    def _apply_change(self, change: Json) -> None:
        key = change["key"]
        account = Account(int(change["version"]), int(change["balance"]) if "balance" in change else None)
        previous = self.accounts.get(key, Account(0, None))
        if account.version <= previous.version:  # a repeat
            return
        # During the snapshot, an unknown key may have had any balance.
        is_previous_known = key in self.accounts or self.is_complete
        if is_previous_known and ((previous.balance or 0) + int(change["delta"]) - (account.balance or 0)) % 2**64:
            raise MismatchError(f"{change} does not follow {previous}")
        self.accounts[key] = account
        self.change_count += change["kind"] != "snapshot"
        if key in self.unreconciled:
            self._compare_account(key)

    def begin_reconciliation(self, scanned: dict[str, Account]) -> None:
        """scanned must be read after the last apply_response, so that the ledger is behind it."""
        self.unreconciled = dict.fromkeys(self.accounts) | scanned
        for key in list(self.unreconciled):
            self._compare_account(key)

    def _compare_account(self, key: str) -> None:
        """A scan reads each key at another time, so each is compared when the feed reaches the version that was read."""
        scanned = self.unreconciled[key]
        account = self.accounts.get(key, Account(0, None))
        if scanned is None:
            if account.balance is None:
                del self.unreconciled[key]
        elif account.version >= scanned.version:
            if account.balance != scanned.balance:
                raise MismatchError(f"{key} is {scanned} in the store, and {account} in the feed")
            del self.unreconciled[key]


def scan_accounts(client: Client, prefix: str) -> dict[str, Account]:
    return {
        entry["key"]: Account(int(entry["version"]), parse_balance(base64.b64decode(entry["value"])))
        for entry in client.scan(prefix)
    }


def run_example(prefix: str, endpoints: list[str]) -> None:
    client = Client(endpoints, timeout_seconds=RECONCILE_TIMEOUT_SECONDS)
    responses = follow_feed(endpoints, prefix)
    ledger = Ledger()
    while True:
        reconcile_at = time.monotonic() + RECONCILE_INTERVAL_SECONDS
        while not ledger.is_complete or time.monotonic() < reconcile_at:
            ledger.apply_response(next(responses))
        scanned = scan_accounts(client, prefix)
        ledger.begin_reconciliation(scanned)
        deadline = time.monotonic() + RECONCILE_TIMEOUT_SECONDS
        while ledger.unreconciled:
            if time.monotonic() > deadline:
                raise MismatchError(f"the feed has not reached {len(ledger.unreconciled)} keys, such as {min(ledger.unreconciled)}")
            ledger.apply_response(next(responses))
        total = sum(account.balance or 0 for account in ledger.accounts.values())
        print(f"reconciled {len(scanned)} keys after {ledger.change_count} changes, total {total}", flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    try:
        run_example(sys.argv[1], sys.argv[2:] or ["http://127.0.0.1:7400"])
    except (WqkvError, MismatchError) as failure:
        sys.exit(str(failure))
