# K425: inquiries keep a starved cluster overloaded

**Found** by seed 213932 of the simulator, in which eight nodes share one CPU. It has not been shown on processes.

**How it shows.** 30 s after the faults and the load had ended, a shard still had 21 pending postings. The run had thousands of inquiries, and its coordinator's shard changed its leader four times in the last 5 s.

**Cause,** from the trace and the code. `tickInquiries` asked about every old posting each 500 ms, whether or not the last inquiry had an answer. Each is a log entry, and each rejection sends another abort.

**Fix.** A node keeps the set of postings whose inquiry, or the abort after it, is in flight, and asks about none of them again. The router already repeats a step until its timeout, so a second one gains nothing.
The set belongs to the node and not to a term, because the starved shards kept changing their leaders. It has at most one element for each step in flight.
While a node's steps get marks, its leaders inquire every 2 s in place of 0.5 s. Under the overload of [K427](k427-payments-collapse.md), up to 1,100 inquiries per second had concerned payments that were only slow.

A first version, with that set and the shortcut below, and no other change, made the seed pass with 336 logged inquiries in place of 2,809.

**Not built.** An interval that grows with the measured latency. A node's estimate falls only with new answers, so it would delay the abort of reservations long after an overload or beside one slow node.

Answering "wait" without a log entry if the attempt has a decision is safe, and was tried. None of 640 seeds then reached a logged inquiry that finds a decision, on which safety rests, so it was removed.

**Cost.** Under overload, the reservation of a failed coordinator lasts up to 4 s. An inquiry that is lost is repeated by the router, and no longer by the next round too.

**Tests.** `TestPostingHasOneInquiryOrAbortInFlight`, with a mutant, and `TestMarksDelayInquiries`.

## The seeds of version 6

| Seeds | Commit | Failures |
|---|---|---|
| 100,000 to 119,999 | `c155cad1` | 109809, [a period at version 5](k314-closed-periods.md); 115754, [the oracle](k305-write-applies-after-expired.md) |
| 200,000 to 219,999 | `2732c33f` | 213679, the same oracle; 213932, this bug |
| 300,000 to 319,999 | `70810a81` | 318643, [a tail beyond the oracle's bound](open-bugs.md) |
