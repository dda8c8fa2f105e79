# K426: the independent check stops a feed between a change and its cursor

**Found** when CI failed `TestKillsAndRestore` on a commit on which it had passed: after the restore, the feed "from now" had `delivered {...} once, and never again`. That is how a lost change would show, so the product was the first suspect.

## The test was wrong

A feed from now owes only the changes of payments that begin after its first cursor, and may deliver earlier ones too. In a restored cluster every payment has begun earlier, so a feed with no change at all is complete.
`stopFeeds` waited until the record was complete, and then canceled the streams. A stream that had received a change, and not yet the cursor that follows within a second, moved that change to the discarded ones. The last check then required it to arrive again, from a consumer that no longer ran.

| Suspect | Evidence |
|---|---|
| The feed loses a change | `stopFeeds` waits 2 minutes for a discarded change, and the test took 20 s. So the change was discarded only by the cancellation |
| The consumer discards changes before its first cursor | A `Watch` without a cursor reads no change until every shard has a position, and its first response has the cursor |
| The cancellation | On a real cluster: begin a payment, take a cursor, send the payment, and start the consumer just before `stopFeeds`. 3 of 3 runs failed with the same message, and none with the fix |

## The fix

The record ends under the lock of its last check, and only while no stream has a change that awaits its cursor. `Check` is unchanged, and each change that a stream has delivered by then must be stored.
Skipping the changes of canceled streams would have been simpler, but would let an uncommitted last change pass.

The first two tests of `stop_feeds_test.go` fail without the fix. The third shows that a change which never arrives again is still a violation.

The consumers of `test/feed_test.go`, `resends/feed_test.go` and `examples/python/reconcile.py` apply a change when it arrives, and have no check after their cancellation.

## Other failures by chance

| Failure or risk | Cause | Fix |
|---|---|---|
| `TestKillsAndRestore` failed twice in 9 runs: `nothing explains` a rejected `Capture` | The checker still had the rule from before [K418](k418-wrong-result-fields.md), by which `failed_leg_index` skips a payee's legs with the amount 0. Few draws name a payee twice, skip its first leg and get its rejection | It requires the first leg, as the manual says. `TestRejectedCaptureMustNameFirstLegOfPaidPayee` |
| A changed schedule flips a simulator test that needs a rare state. 2 of the 40 ledger seeds had a successful `Inquire` | A new schedule acts like new seeds | The same seeds run, and then up to 15 further batches, until as many seeds as before have reached each state |
| Tests measured the heap, or began their calls, after a sleep | | They wait for empty socket queues, for a number of congestion marks, and for the end of the flushes |
| A node's answer had to use its margin of 400 ms before the caller's deadline | A starved machine uses that up | The test waits for one timely answer, and `TestDeadlineLeavesMarginForResponse` has the exact margins |
| A slow save had to advance every 2 s, and a backup to end within 8 s | The same | A test that has measured a stall repeats its set-up with a longer timeout |
| 2 of 16 seeds found the mutant `split_loses_the_tail`, so about one new schedule in eight would let it survive | | Its test has 96 seeds. Each other mutant that was measured failed in 5 or more seeds |
| `TestFilesWithoutCopy` failed in every run after [K422](k422-resent-hold-gets-second-timeout.md) | Its client captured undated holds without `expires_at` after the restore of a salvaged backup, which the manual now refuses | It passes the field there, and still omits it after the other restores |
