# Absent values, and messages that claim an outcome

## Null and empty

protojson reads `null` as an absent field, and `JSON.stringify` writes `null` for NaN. So a miscomputed `amount` captured the whole hold.
A list of the fields whose absence matters would miss the next one, so the one JSON codec refuses every `null`, after protojson has accepted the text.
Only a body that contains those four bytes is read twice. The wallet example had the same fault through encoding/json.

The command line had two more forms. `--cluster-id "$UNSET"` dropped the check, and `--idempotency-key $UNSET --hold-timeout=1h` took the second flag as the key and paid at once.
Both are refused before any command runs.

Some forms cannot be detected, because the absence arises before the store sees it: a null field in a gRPC library, and Go's zero values. Making `HoldTimeout` a pointer
would break every caller, so `Hold` was added. An empty `IdempotencyKey`, a nil `Amount` and a `Put` with neither `Value` nor `Balance` keep their meanings.

## The end of a stream

A draining server answered what it had started, and ended with `unavailable`: "operations without a result were not started". That was true on the wire, and the test used a client
that reads the wire in order. grpc-js 1.14.7 holds back only an OK status until its buffered messages are read (`maybeOutputStatus` in `subchannel-call.ts`).

A grpc-js caller with 2,000 Adds in flight, which sleeps 2 ms per response, while its node gets SIGTERM:

| | Results / applied, two runs | Status |
|---|---|---|
| `8f30b3f` | 19,143 / 20,793, 17,492 / 18,794 | "not started" |
| The caller ignores `draining` | 23,141 / 24,677, 24,572 / 26,026 | "may have been applied" |
| The caller closes its side at `draining` | 24,000 / 24,000, 18,618 / 18,618 | OK |

Options that were not built:

- Ending with OK at once loses no result. But a loop that feeds a stream from an iterator would end without an error, with half of its writes unsent.
- Refusing each further operation until the caller closes turns every planned restart into errors for existing callers.

So the server sends `draining` and keeps executing for 0.5 s, which fits the 1 s shutdown timeout of `wqkv dev`. A caller that ignores it stays that much longer on a slow node,
and one behind a link slower than that gets `unavailable` and resends.

## Other claims

Every message, code and sentence about an outcome was compared with the code. These were false too:

- The Go client's unknown `Capture` or `Void` carried the hold's request ID, and its docs said to resolve that. `Resolve` answers `applied` for the hold.
- An `Update` that timed out with its write in flight said "was not committed".
- Exit code 4 promised "no effect", also for an import or a restore that stopped halfway.
- The Python JSON example treated every code but `unknown` as final, although nginx resends.
