# K125: one slow disk prolonged the outage after a restart

**Found by** an independent model-run test of the core.

**Symptom.** One of five voters had flushes of 3 s, and the other four restarted. Keys took their first write after up to 26 s; with that voter dead, after 5.3 s.

**Cause.** Each late reply ends a member's silence, so rule C never applies. Under rule B the vote and the recovery entry wait for the slow disk, and its latency spreads the campaigns over seconds.

**Wrong guess.** That the fix of K65 had covered it: the script then passed its one run. With flushes of up to 10 s, about one simulated seed in eight still had no write within 12 s.

**Failed attempt** (commit 11e94c2, undone). A member also counted as silent once its flushes had taken 500 ms for the recovery timeout, if every recovering disk was verified. That passed 500 such seeds, and it lost writes.
An independent model-run test at protocol version 3 returned one disk that had run elsewhere, beside two slow voters that had the writes and answered. All 24 to 33 writes were lost in each of three runs; the release lost 0, 0 and 2.
"Verified" is no proof for such a disk, and a slow voter's refusal with a longer log was overruled. A limit to version 4 would leave disks that moved before the raise. An outage of seconds is the lesser fault.

After the undoing, three runs lost nothing, and the restart took up to 11.2 s in one run.

**Kept.** The fix of K65 left a stalled disk out of the timers whatever the others' flags. After a power loss rule B needs that disk, so it is now left out only if the recovering disks are verified. That affects timers alone.

**Fix.** The failed attempt skipped a voter for being slow, whatever it had to say. Now a voter is skipped only after it has *agreed*: while a recovery is late it sends each reply also before its flush,
and a granted vote or a reply to an append ends rule C's wait for it. That is more evidence than silence, which already sufficed. A refusal ends nothing,
and [the committed position that it reports](k128-trusted-disk-returns.md) stops even a candidate that it cannot reach. Campaign timers omit a voter with flushes of 500 ms once it has replied early.

**Tests.** `TestSlowVotersAreNotOverruledByDiskThatRanElsewhere` shows the loss: it fails at 11e94c2, and at 99b322c too, and has a mutant. `TestSlowDiskDoesNotProlongOutageAfterRestarts` covers flushes of 0.3 to 10 s.
In one run each on real processes, the last key took its write after 9.4 s before and 5.2 s after, and the script of the loss lost 0 of 30.

**Cost.** Replies are sent twice during a late recovery.
