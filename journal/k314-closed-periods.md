# K314: a change is in neither of two adjacent periods

**Found** by an independent model-run test of history.

**How it showed.** With 60 ms from the leader to its followers, a follower listed a period 2 ms after its `end_time`. A deposit from 10 ms before that time was in neither that listing nor the next period's.

**Cause.** A change gets its time when it is proposed, and a read waits only for what was acknowledged before it. Nothing kept an entry in flight, or a later leader with a slower clock, from dating a change in a listed period.

**Options.**

| Option | Why not |
|---|---|
| The leader answers once its clock has passed `end_time` | The next leader's clock can be behind. This remains the rule below protocol version 6 |
| Times never fall from one entry to the next | One entry from clocks that are a year ahead would date every change for a year |
| Refuse every `end_time` in the future | A statement of the present month is a valid request |

**Fix.** The leader logs a `ClosePeriod` with the `end_time` before the read's barrier, and apply dates no later change before it. A follower that lacks such an entry redirects the read.
A period that ended over 10 minutes before the last entry's time is closed without an entry, so old statements need no leader. A time that is over 10 minutes before the closed end reopens it: that is a correction of most nodes' clocks.

An `end_time` up to 10 minutes ahead is ambiguous, since a caller's clock may have that lead. The node refuses it as `unavailable`, and the router retries until the period has ended or the call times out.

**Cost.** The first listing of a recent period needs the leader and one commit. Listings without `end_time`, and further pages, cost nothing more. A write compares two times.
A caller that passes an `end_time` of a few seconds or minutes ahead to mean "until now" must omit it.

**Tests.** `periods_test.go` in package `engine`. The simulator's clients list periods at their end, and its oracle requires that no later record belongs to one.

**A gap at version 5,** found by seed 109809. A listing that arrived while history was being turned on skipped the check of its end, and missed a change that was proposed after its arrival and before that end.
The leader now also requires, when it answers, that the listing arrived after the end. `TestPeriodIsRefusedBeforeItsEndWhileHistoryIsTurnedOn` shows it.
