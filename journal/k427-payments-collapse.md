# K427: an overload by payments of accounts stopped all of them

**Found by** a model-run test with 64 Go clients, after K330 had shown the same for transfers.

**How it showed.** Seven nodes on two CPUs carried 4,000 payments/s with four legs. At 15,000/s they completed none from the third second on, and none in the 11 s after the load had fallen to 1,000/s.
They refused 150,000 requests per second, and 17,000 postings were still pending at the end.

**Cause.** A payment costs its leader one request, and the cluster two steps for each further key. Nothing refused it before the node had 24,576 steps in flight, which is seconds of work.
Attempts then timed out after their `Prepare`s had committed, and each added aborts, inquiries and a resend by its caller. A refused `Prepare` was sent again every 20 ms.
Starting steps before new work is not enough: new work keeps a share of each iteration, and that share causes several times its weight in steps.

## The fix

- Steps count in the node's measure of its credits in flight. While their answers have marks, a leader refuses a payment before its first `Prepare` if the steps to one of its shards, or to all, would take 100 ms.
  That is half of a credit's limit, because a payment has two rounds. A slow or dead shard causes no marks, and so no such refusal.
- A new hold is refused at the same limit for its first payee, because its `Capture` follows. A `Capture` has four times the limit. A `Void`, an expiry, a `Finish` and an abort have none.
- The resends of a refused `Prepare` back off: five in a second, in place of 50. None is sent after the caller's deadline. An attempt that has all its votes commits.
