# An absolute deadline for each hold

## Problem

A hold's timeout ran on the shard's clock, which omits an outage that no replica measured. Version 4 patched that with three mechanisms: *gaps* (the wall offset before each outage),
their *uncertainties*, and *margins* (the end of a restored hold in which no `Capture` applies). They left six known failures:

| Issue | Failure at `ef65440` |
|---|---|
| K48 | Three of five clocks 55 s slow after a power loss: 16 of 16 holds captured late |
| K156 | Most clocks 2 h fast during a backup: 4 of 4 restored holds refused every `Capture` |
| K193 | Holds from version 2: 4 of 4 captured late |
| K194 | Below version 4, `backup` failed beside clocks that differed by 2 s |
| K223 | A network delay of 600 ms and a crash: 5 of 10 refused a timely `Capture` |
| | The time from a backup to its restore did not count: a hold of 6 s was captured after 9 s |

All have one cause. The wall deadline was derived again at each step, from whatever the clocks showed then.

## Decision

The leader fixes `expires_at` when the hold opens. Checkpoints and backups copy it. It refuses a `Capture`, and the shard's clock alone expires the hold.

| Option | Verdict |
|---|---|
| One wall clock for both ends | Fast clocks would expire holds early, which turns a refusal into a wrong answer. K48's script would still capture late |
| Check `expires_at` only after an outage | A caller could be paid after the time that it was told. Checking always costs refusals while most clocks are fast |
| Also wait for `expires_at` before the refund | After clocks that were a year fast, the money would be held for a year. It gains nothing, since no `Capture` applies after the timeout anyway |
| The second latest clock for every `Capture` | Two fast clocks would refuse captures with no outage. It now counts only for holds whose *epoch* differs from the shard's, which a checkpoint stores as one flag |
| The caller's clock | Chosen, after an outage only. A fast caller harms only itself. A node's gateway sends none, or one fast node would refuse captures |
| Store `expires_at` in the outcome | 6 bytes for each retained hold, for a time that means nothing once the hold is closed. A repeat returns it while the hold is open |
| Convert stored holds in `SetVersion` | That entry has no wall time, and a shard of version 2 has logged none. The first `Advance` after it converts them. Until then the same function derives the deadline on demand, which also replaces the checks of version 4 |
| `first_sent_at` plus the timeout for every stored hold | A restored hold has only the rest of its timeout, and a caller may pass any earlier time, so timely captures would fail during the upgrade. Only holds with an unkeyed identity, from before version 4, use it |

**The anchor stays.** Without it, a 5-minute hold expired 3.3 to 5.5 s late after 47 to 107 leaders, against 0.2 to 0.4 s, and not at all within 10 minutes under a handover every 30 ms
(the mutant `shard_clock_restarts_with_each_leader`, one seed). A design without an anchor was not built.

**Which time.** `expires_at` takes the earliest time that may be right, and a `Capture` the latest. With the median for both, two fast clocks among three running nodes put the deadline after the timeout.
Peers' readings are behind by their delay, so each is moved toward the node's own clock by up to the round trip. Otherwise a delay of 200 ms made `expires_at` that much early.

## K223 was a second bug

A reading that is delayed by over 500 ms cannot confirm the bound on the anchor's clock, since it looks like one from a suspended machine. Followers then discarded the bound, and an outage of 10 s was lost.
The delayed reading is itself a valid, lower bound, so they now fall back on it, and lose one network delay.

Reading that code showed an early expiry, which a scripted test confirmed: a restarted process inherited the unconfirmed bound as confirmed (`TestUnconfirmedBoundIsNotInherited`).

## Wrong guesses

- A `Capture` just after `expires_at` waits for the expiry, so that it gets `hold_expired`. Waits of 1 s and 500 ms outlasted the write queue's 300 ms, and gave "no write quorum". It is 150 ms.
- The simulator's first check compared the time at which it saw a `Capture` in a log. One of 1,500 seeds failed by 107 ms, since that time is only an upper bound on the proposal's. It now uses the previous `Advance`.
- Margins for a backup of format 4 first used the wall clocks always. A salvage beside one fast clock then refused a timely `Capture`, which version 4 admits. They are again limited to the drift where monotonic clocks have measured the time.

## Found by the independent test

**A late `Capture` beside right clocks.** All clocks are fast by x when a hold of 30 s opens, and are corrected. A power loss of x follows. The hold was captured over 20 s late at x = 50 s, and over 90 s late at x = 2 min.
On real processes, with three of five clocks 40 s fast, 8 of 8 holds were captured 8 s late; with the fix none, and 8 of 8 timely ones were.
The check for clocks that were set back sees only x less the outage, so the claim that an error of over a minute refuses every such `Capture` was false too.
The proof below does not cover this case: the log had the corrected time before the outage, and version 4 used it.

| Option | Verdict |
|---|---|
| Lower `expires_at` at each `Advance` that shows a correction | Clocks that are slow for 2 s would shorten every open hold for good, without any outage |
| Lower it only at an `Advance` that may follow an outage, by the wall time of the previous one | Chosen. It costs one stored integer per shard, and one pass over the holds per outage. Clocks that are slow just before an outage refuse captures early, as at version 4 |
| Lower it at every outage, not only a hold's first | The first attempt. Clocks that boot an hour slow twice then set `expires_at` to their own time, which defeats the check for clocks that were set back: `TestNoHoldIsCapturedLateAfterUncountedOutage` captured late |
| Use `Clock.UnixMs` for that wall time | It is the settled time, which ignores a jump for a whole retention |
| Lower it in a backup too | Slow clocks during a backup would refuse the captures of all restored holds, which is K156 with the other sign. So a restore still assumes clocks that were not fast when the hold opened |

**A resumed leader used only its own clock.** After all processes pause for over 2 s, every peer's reading is too old, but the leader does not take its own pause for their silence, and proposes at once.
With one clock of five slow, a scripted leader gave new holds an `expires_at` that was an hour early, for up to 60 ms, and admitted a late `Capture` after a power loss.
A reading is an offset to the monotonic clock, so a pause does not spoil it: for 2 s after one, the readings from before it still count.
Making holds wait for a number of readings was the alternative, but no number fits every quorum that can serve. A partition of all nodes showed no such window in 18 timings, nor a pause of only the followers in 6.

On real processes, holds of `ef65440` kept their deadline through a rolling upgrade, a power loss, backups of formats 4 and 5 by both releases' commands, and two restores in a row.
Holds of `8f30b3f` and `6a4e5e2` kept it through an upgrade with downtime, and through a restore.
Only the `restore` command of `ef65440` admitted a late `Capture`. The nodes now [refuse it](archive-backups.md#the-commands-of-ef65440).

## What remains

If all machines are off for D and boot with right clocks, or for D + x and boot with clocks that are x slow, all disks, clocks and messages are equal. Only refusing every `Capture` after every power loss is safe in both.
One right clock beside slow ones looks like one fast clock beside right ones, and trusting it would let one node refuse all those captures. `docs/guarantees.md` has this as an assumption.

Old entries replay through `kv/legacy/wallclock`, because the start of a hold depends on the gaps. `TestEntriesBeforeVersion5ReplayAsReleased` compares the digests after 5,000 random steps with those of the earlier code.
