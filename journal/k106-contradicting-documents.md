# K106: the documents contradicted each other in twelve places

**Found by** a model-run listing of the documents' promises. Each case was then run on real processes.

| | The two statements | The run | Result |
|---|---|---|---|
| X1 | An old disk loses nothing; two rollbacks go undetected | Both rollbacks lost 0 of 6 and 0 of 16 writes | The [code was fixed](k2-old-disks.md) |
| X2 | `Resolve` settles any write; not a `Void` | After a `Void` it said `applied`, of the hold, and after the retention `expired`. A resend settled the `Void` | The README already says "a resend or `Resolve`", within the retention |
| X3 | After a restore a lost write's resend applies; it is refused | It applied with an idempotency key, and got `failed_precondition` with a request ID | Text. A backup lacks those outcomes, so a resend could apply twice |
| X4 | The proxy admits 32,768 requests; 65,536 | Beside a paused cluster it kept 77,491, and refused the rest | Text: 65,536 and the reserve |
| X5 | Back off from 2 ms, at the second rejection; from 10 ms | 64 callers made 640 increments in 3,359 and in 2,292 attempts | Text: 10 ms, as in the examples |
| X6 | A rejected write has no effect; a rejected transfer's debit is visible | 360 of 604 reads saw a debit during 200 transfers to missing keys. The final balance was exact | Text. The promise's page already excludes isolation, which would need a lock across two shards |
| X7 | Health checks take 2 s; 5 s, or until a flush | Under load, five faults failed `/readyz` 0.3 to 1.7 s after the `fault` command returned. An idle node with 800 ms flushes stayed ready for 20 s | Text. An idle node [does not flush](k139-idle-flushes.md) |
| X8 | No refusal of a light client, or for a stall; both were measured | A light stream client had no failure in two overloads, whose heavy generators were late. At 5,000 operations/s, pausing one or four nodes for 2 s failed none. `peak-pause` on two busy CPUs had no refusal and 32 conflict timeouts | The [code was fixed](k18-gateway-overload.md) for the light client. Text for a stall near saturation, since one small run does not outweigh the earlier ones |
| X9 | A version never repeats; after a restore, only below a million writes/s | Versions rose across two restores: 15, about 1.8 × 10¹⁵, and 1.1 million more | Text. No run reached that rate on one shard; one key takes 272,000 writes/s |
| X10 | A stalled disk blocks no read; a read can wait for flushes | With 30 s flushes on all nodes, a quiet key took 4 ms, and one with a pending write was `unavailable` after 5 s | Text. Another leader may have committed that write, so neither value is safe |
| X11 | A forgotten hold gives `hold_not_found`; `failed_precondition` | A forgotten hold gave the error. An unknown one gave the rejection only before the shard forgot a key, or with `first_sent_at` | Text: the error takes precedence |
| X12 | `unavailable` means no quorum; also other waits | A restoring cluster and a wrong cluster ID gave it | Text, also in the Go client |

**Cost.** None. The changes are to text, and have no test.

An independent model-run check found that a refunded debit also changes the version of `from` for good. It judged X6 a weaker promise and not a corrected text, so that case stays a known issue.

## Open: X6

The race with a `Delete` of `to` has no fix that keeps the other promises. The usual case, a `to` that is already missing, has one that was built, measured and not kept.

The source's shard S and the destination's shard D can be cut off from each other at any moment. Three promises apply:

1. A shard with a write quorum completes the reads and writes of its keys, whatever other shards do.
2. Those are linearizable, and a transfer credits only an existing balance.
3. No reader sees the credit before the debit.

By 3, some moment has S committed to the debit while D has not credited: S must from then on show the lower balance, or block. Cut the link there.
By 1, S answers a `Get` of `from`. It shows the debit, since S cannot tell this history from one in which D has credited and only the answer was lost.
By 1, D completes a `Delete` of `to`, conditional on its unchanged version. By 2, the transfer can now only be rejected, and its debit has been seen.
The refund then needs a new version too: a reader has seen the debit's, and versions only rise.

| Option | What it breaks |
|---|---|
| Lock `from` until the answer | 1: a dead destination blocks the payer's account |
| Reserve the credit at D first, and block a `Delete` or `Put` of `to` | 1: a dead source blocks the payee's account |
| Reserve, and let the credit recreate `to` | 2: money arrives in an account that was closed at balance 0 |
| Restore the old version with the refund | A reader sees a version fall and repeat |
| Read `to` before every debit | Nothing, but the history above remains: the `Delete` follows the read |

### The read of `to` was built, and not kept

It hides the debit when `to` is already missing. In the prototype, the source's leader queued each transfer without a record, and sent a `Get` of `to` along the route of a credit.
After "not found" it logged the transfer with a mark, for which the store recorded the rejection without a debit. The store looks for a record first, so no resend can change its answer:
an applied transfer's resend kept its outcome after a `Delete` of `to`, and a rejected one's after `to` was created. In the known issue's script, 0 of 16 conditional `Put`s were then rejected.

The source must have the answer before it logs the debit, so every transfer waits for one more quorum read. Alternating or simultaneous runs against 5b398fd, on three CPUs of a shared machine:

| | Without | With |
|---|---|---|
| Transfers per second, seven nodes, 1,024 in flight | 13,800, 13,300, 11,000 | 8,700, 7,300, 8,700 |
| Median of 40 transfers, 50 ms of delay on all five nodes | 462, 461 ms | 577, 576 ms |
| 175 ms | 1.2, 1.4 s | 1.9, 1.8 s |
| 400 ms | 3.0, 3.6 s | 4.4, 4.4 s; 3 and 1 of the 40 ended as `unknown` |

The prototype was not tuned, so its CPU cost could fall, but not its round trip. It also failed 13 engine tests of transfers, which were not examined, and it needs a new mark in the log's format.
That harms every payment, while the bug costs a retry after a transfer to a missing account, and would remain for a concurrent `Delete`. [K102's probe](k102-debits-to-silent-destination.md) was reverted for the same round trip.

**Rejected by reasoning.** Consulting only a local replica of the destination saves that read, but few nodes of a large cluster have one. A check in the router would reject an applied transfer's resend after a `Delete` of `to`.

## The answer now says so

The proof stands for a plain key. What was wrong beyond it was the answer, which read as if nothing had happened. A rejection after a debit now has `refunded` and the version after the refund.
It is a field, not a new outcome, since programs that switch on `rejected` must keep working. Payments from an account reserve the credit first, which an account permits because it cannot be deleted, and their rejection changes no version.
Moving plain keys to that protocol was [measured and not kept](payments-with-legs.md). `TestOnlyARefundedTransferChangesItsPayersVersion` replaces the known issue's script.
