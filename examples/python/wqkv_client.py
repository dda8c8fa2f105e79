"""A wqkv client over JSON, using only the standard library.

Usage: python3 wqkv_client.py KEY [URL ...]
"""

import base64
import concurrent.futures
import http.client
import itertools
import json
import random
import secrets
import sys
import time
import urllib.error
import urllib.request
import uuid

RETRYABLE_CODES = {"unavailable", "resource_exhausted", "unknown", "deadline_exceeded"}
ATTEMPT_TIMEOUT_SECONDS = 3


class WqkvError(Exception):
    """A failed call. No code settles a write, which a proxy may have resent: repeat it with request_id."""

    def __init__(self, code, message, request_id=None):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.request_id = request_id


def generate_request_id():
    """Return a UUIDv7: the time in milliseconds, the version, the variant and random bits."""
    milliseconds = time.time_ns() // 1_000_000
    bits = milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


def back_off(failure_count):
    """Sleep for a random time below a limit that doubles from 10 ms to 1 s, so that competing callers spread out."""
    time.sleep(random.uniform(0, min(0.01 * 2**failure_count, 1)))


class Client:
    """Calls the nodes in turn until one answers or timeout_seconds have passed."""

    def __init__(self, endpoints, timeout_seconds=30, ssl_context=None):
        self._endpoints = itertools.cycle(endpoints)
        self._endpoint = next(self._endpoints)
        self._timeout_seconds = timeout_seconds
        self._ssl_context = ssl_context

    def get(self, key):
        """Return (value, version), which is (None, 0) if key does not exist."""
        response = self._call_with_retries("Get", {"key": key})
        value = base64.b64decode(response["value"]) if response["found"] else None
        return value, int(response["version"])

    def scan(self, prefix):
        """Yield the entries of the keys that start with prefix."""
        request = {"prefix": prefix, "cursor": ""}
        while True:
            response = self._call_with_retries("Scan", request)
            yield from response["entries"]
            if not response["cursor"]:
                return
            request["cursor"] = response["cursor"]

    def put(self, key, value, expected_version, request_id=None):
        """Set key to the bytes in value if it has expected_version. Return whether it was applied."""
        request = {
            "key": key,
            "binary_value": base64.b64encode(value).decode(),
            "expected_version": str(expected_version),
            "request_id": request_id or generate_request_id(),
        }
        return self._call_with_retries("Put", request)["applied"]

    def update(self, key, compute_value):
        """Replace the value of key, or None, with compute_value(value). Return False if it lost every race until the timeout."""
        deadline = time.monotonic() + self._timeout_seconds
        for conflict_count in itertools.count():
            value, version = self.get(key)
            if self.put(key, compute_value(value), version):
                return True
            if time.monotonic() > deadline:
                return False
            back_off(conflict_count)

    def add(self, key, delta, create=False, request_id=None):
        """Add delta unless the balance would be negative. Return (applied, balance)."""
        request = {"key": key, "delta": str(delta), "create": create, "request_id": request_id or generate_request_id()}
        response = self._call_with_retries("Add", request)
        return response["applied"], int(response["balance"])

    def _call_with_retries(self, method, request):
        # Every attempt carries the same request_id, so a write is applied at most once.
        request_id = request.get("request_id")
        deadline = time.monotonic() + self._timeout_seconds
        is_uncertain = False
        for failure_count in itertools.count():
            response, code, message = self._send_request(method, request)
            if code is None:
                return response
            # A later refusal does not undo an attempt that may have been applied.
            is_uncertain = is_uncertain or code in ("unknown", "deadline_exceeded")
            if code not in RETRYABLE_CODES or time.monotonic() > deadline:
                raise WqkvError("unknown" if is_uncertain and request_id else code, message, request_id)
            self._endpoint = next(self._endpoints)
            back_off(failure_count)

    def _send_request(self, method, request):
        """Return (response, None, None), or (None, error code, message)."""
        http_request = urllib.request.Request(
            f"{self._endpoint}/wqkv.v1.KV/{method}",
            data=json.dumps(request).encode(),
            headers={"Content-Type": "application/json", "Connect-Timeout-Ms": str(ATTEMPT_TIMEOUT_SECONDS * 1000)},
        )
        try:
            try:
                with urllib.request.urlopen(
                    http_request, timeout=ATTEMPT_TIMEOUT_SECONDS + 1, context=self._ssl_context
                ) as response:
                    return json.load(response), None, None
            except urllib.error.HTTPError as error:
                body = json.load(error)
                return None, body["code"], body.get("message", "")
        except (OSError, http.client.HTTPException, ValueError, KeyError) as error:
            # The error did not come from a node, so the request may have been applied.
            return None, "unknown", str(error)


def run_example(key, endpoints):
    client = Client(endpoints)
    request_id = generate_request_id()
    print("deposit:", *client.add(key, 100, create=True, request_id=request_id))
    print("same request again:", *client.add(key, 100, create=True, request_id=request_id))
    value, version = client.get(key)
    print("overdraft:", *client.add(key, -int(value) - 1))
    print("compare-and-set:", client.put(key, b"%d" % (int(value) - 30), version))
    print("stale compare-and-set:", client.put(key, b"0", version))
    print("balance:", int(client.get(key)[0]))
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        updates = [pool.submit(Client(endpoints).update, key, lambda value: b"%d" % (int(value) * 2)) for _ in range(8)]
    print("doubled:", sum(update.result() for update in updates), int(client.get(key)[0]))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    try:
        run_example(sys.argv[1], sys.argv[2:] or ["http://127.0.0.1:7400"])
    except WqkvError as failure:
        sys.exit(str(failure))
