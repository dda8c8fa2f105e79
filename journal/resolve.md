# Settling failed writes, and refusing ambiguous ones

## A refusal that was applied

An HTTP library resent an `Add` after a broken connection. The first attempt was applied; the second reached a node
without a quorum, whose `unavailable` the docs described as "never takes effect". The caller saw only that. The docs'
two rules assumed that a caller sees all its attempts, and no caller with a library or a proxy does.

| Option | Verdict |
|---|---|
| Make every refusal final, by logging it | Impossible: a node refuses because it has no quorum to log with |
| Answer `unknown` to everything | True, but drops promise 4's explicit refusal and still gives no way to give up |
| Only "resend until answered" | Enough to complete a write. It cannot abandon one, needs the arguments, and cannot settle an `Update`, whose write is internal |
| `Resolve` as a read | "Not found" is stale at once: a copy may sit in a socket buffer or in a deposed leader's log |
| `Resolve` as a log entry that stores a cancellation | Chosen. The log orders it against every copy |

A canceled write is answered as a rejection, with the key's current value and version, and not with a new status. The first release's
client refuses unknown statuses but not unknown reasons, and its `Update` then just takes the next base.

`applied` is absent, not false, for `pending` and `expired`, so that a caller who tests only that field cannot take them for "no".
A write with both a request ID and an idempotency key is refused: only one is recorded, and a `Resolve` of the other would say `canceled`.
The error of a `Capture` does not suggest `Resolve`, which would describe the hold. That was wrong in the first version of the message.

The detail is `google.rpc.ErrorInfo`, which every gRPC library decodes. Inside, a result has a typed refusal after a flag in its
status byte, so a result without one has the bytes that it had before.

## Ambiguous fields

`"value": "1250"` is valid base64 for three bytes. Rejected fixes: reading digits as a number (a silent guess the other way), and
refusing every value that is no balance (the store also keeps other data). JSON text that is both is refused, and `binary_value`
serves the rare binary value whose base64 is all digits. Such text decodes to a first byte of at least 0xd0, so other values are parsed once.

For `delta` a plain `int64` with a JSON-only check was considered, to keep old stubs that add 0. It leaves `grpcurl` with the same
fault, and needs a rule per codec. `optional` has one rule, and costs those programs a regeneration of their stubs.

**The default minimum** could have been fixed with no new format, by sending the lowest int64 for a credit. But the arguments are in the
outcome's fingerprint, so a resend across an upgrade, from an old node to a new one, would have been "reused with other arguments". It is a flag
that the fingerprint omits. Entries without it replay as before, and the router drops it while the cluster is at version 1.

## Small outcomes

A rejected `Put` stored the key's value with its outcome: 4,400 of them on a 64 KiB key are 275 MiB per replica. They now take under
40 bytes each (`TestRejectedPutsHaveSmallOutcomes`).

| What a replayed rejection returns | Verdict |
|---|---|
| The first version and no value | `Update`, also the first release's, would compute from an empty value and then succeed at that version: money destroyed |
| The first version and the current value | Safe only because versions never repeat, and misleading |
| The first value, shared by reference counts | Keeps every overwritten value for the retention |
| The current value and version | Chosen. The replay is a log entry, so this is a linearizable read |

Replicas must store the same bytes, so the change needs version 2, and it must also cover old clients. So the leader sets a flag on the entry.
The fault runner's check that a resend has an equal response failed at once, rightly by its old rule. It now checks such a resend as a read.

## Update after a pause

A batch's attempt ended at its earliest deadline. After a pause, an open-loop backlog always has a caller about to expire, so no attempt
lasted one commit: 0 successes in 20 s in `TestUpdateRecoversFromBacklog`. Using the latest deadline fixed that, and broke
`TestUpdateOutlivesAnotherCallersTimeout`: a lost response was no longer resent in time. An attempt now lasts at least a second, doubling
after each timeout, and never beyond the latest deadline.

## Closings of a hold that has no record

A `Capture` or `Void` canceled such a hold unconditionally, so after a restore its resend and `Resolve` answered `canceled` for a payment that was made.

| Option | Verdict |
|---|---|
| `hold_not_found` without a cancellation | The rejection would not be final: a delayed copy of it could close the hold once that opens |
| An optional `first_sent_at` alone | Wrong by default |
| `Resolve`'s default everywhere | After one retention, no existing program's `Void` would cancel a delayed hold |
| `Resolve`'s default in a restored shard, and `first_sent_at` everywhere | Chosen. The closing fails as expired and records nothing |

Elsewhere a closing without the time still cancels. If the shard has forgotten any key, that record is marked, and `Resolve` judges it by its own `first_sent_at`.
The hold's resend is then `canceled`, but one after the retention has no guarantee anyway.

At a memory or disk limit a cancellation is the only settling request that adds a record for a new identity. Refusing all would leave the writes that failed at the onset
unsettled, so each leader admits 1,024 per shard until it has capacity again. The number is a guess, not a measurement.

## Reverted additions

**Reverted.** The rest of this entry was written with code that is not in the product; see [reverted-speed-work.md](reverted-speed-work.md).

### A lost request ID that is dated after the restore

It resolves as `canceled`, also if the old cluster acknowledged it. That needs a client's clock to be ahead by more than the time from its write to the restore's fence.
The restored cluster has only the backup, which is the same whether that write was lost or was first sent after the restore. So it must give both the same answer.

| Answer to both | Effect |
|---|---|
| `expired`, for the 10 minutes that a clock may lead | No client with a correct clock could settle an `Update` in that time, and a `Void` could not cancel a delayed hold |
| `canceled` | Kept. The write has no effect on the restored balances and never will, so a new attempt applies once |

Idempotency keys have the other answer because another party may resend one, and a cancellation would then lose the payment.
`TestResolveAfterRestoreMatchesTheBalance` checks each answer against the balance. The fence keeps a write that the backup has from being `canceled`, except with `--ignore-future-request-ids`, whose message now says so.
