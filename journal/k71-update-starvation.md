# K71: a process's `Update`s of a key stop committing

**Found** by independent model-run tests of the Go client: after a pause of all nodes, from 20 ms away beside a nearer process, and after `runtime.Goexit`.

## After a pause, and from a distance

**Cause.** A turn lasted about 10 ms whatever its caller needed. A distant caller's `Put` was always late. So was that of a client with a backlog, which ran all waiting functions in one turn; each rejection lengthened the backlog.

**Fix.** The leader remembers a key's expired turns for 900 ms. A `Put` on the base of one shows how long its caller needs, and the key's turns then last twice that, growing at most fourfold per step, up to 900 ms.
The extension lapses 3 s after the last turn that needed it. The client runs functions for at most 64 ms per write, halved after each rejection down to 4 ms, and leaves the other calls queued.

**The same mistake elsewhere.** A waiter was answered out of turn after 1 s even in a moving queue, which starved some of 60 callers with turns of 30 ms. That second now runs from the last completed turn, for 5 s in all.

**Rejected on paper.** A duration in the request needs a new protocol version and helps no old client. Learning from a `Put` that also matches the open turn would double the duration at each abandoned turn, since the next turn has the same base.

**Tests.** `TestDistantUpdaterCommitsBesideNearOne`, `TestManyDistantUpdatersAllCommit`, `TestUpdateBacklogIsSplitIntoWritesThatFitInATurn`.
The script for 20 ms passed once without the fix, on busy CPUs; a turn includes four measured round trips between the nodes.

**Cost.** Near callers wait for a distant one's turn, and an abandoned turn on such a key costs the longer duration. A caller that needs over 900 ms can still starve beside others.

## After `runtime.Goexit`

**Cause.** A function that called it, as `t.Fatal` does, ended the key's merger goroutine and left its queue registered.

**Fix.** That call fails with `ErrInvalidArgument`, and the merger continues on a new goroutine. The batch's write had not been sent, so the other functions run again.

**Test.** `TestUpdateFunctionThatEndsItsGoroutineBlocksNoOtherCall`. It has no cost.
