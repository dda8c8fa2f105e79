# K425: inquiries keep a starved cluster overloaded

**Open. Found** by seed 213932 of the simulator, in which eight nodes share one CPU. It has not been shown on processes.

**How it shows.** 30 s after the faults and the load had ended, a shard still had 21 pending postings. The run had thousands of inquiries, and its coordinator's shard changed its leader four times in the last 5 s.

**Cause,** from the trace and the code. `tickInquiries` asks about every old posting each 500 ms, whether or not the last inquiry has an answer. Each is a log entry, and each rejection sends another abort.

**A lead.** Keep one inquiry in flight for each posting. That has not been tried.

**Test.** `test/knownissues/inquiries_overload_starved_cluster.py`.

## The seeds of version 6

| Seeds | Commit | Failures |
|---|---|---|
| 100,000 to 119,999 | `c155cad1` | 109809, [a period at version 5](k314-closed-periods.md); 115754, [the oracle](k305-write-applies-after-expired.md) |
| 200,000 to 219,999 | `2732c33f` | 213679, the same oracle; 213932, this bug |
| 300,000 to 319,999 | `70810a81` | 318643, [a tail beyond the oracle's bound](open-bugs.md) |
