# A newcomer's trial of the manual

**Problem.** Those who wrote the manual knew the code, so they could not tell whether it suffices by itself.

**Method.** A model that had not seen the project read only the README, `docs/`, the commands' help, `go doc` and the example files that the pages link to. It worked on real processes on loopback, at commit `4901f32f`.
It was one reader and one run, and no person took part.

| Task | Result |
|---|---|
| A checkout with a fee, a tax, a partial capture, a refund and a statement, in Go and in JSON | Both programs worked at their first run. For 25 s, nodes were paused, up to three at once, and one was killed. `Resolve` canceled 35 payments, and the customers' balances equalled both the programs' ledgers and the sums of their statements |
| A counterexample to the safety of a vote change | None found. Two steps of the argument were missing |
| TLS in three zones, the loss of a zone, a hot key, grants, a replaced node and its reused name, an incremental backup, a restore, a missing volume, a damaged or lost archive file, HAProxy and nginx | Worked as written |
| Damaged logs on seven of nine nodes | The runbook's last resort was refused. Only the error and another section named the salvage, whose restore then needed a flag that the runbook omitted |
| Kubernetes | Only read. The page said nothing of backups |

**What the pages lacked.** The reader had to guess the JSON form of an account's rules and how to refund an order. Only `go doc` said that a leg can be captured with 0.
No page gave the reason for a second `CreateAccount`, or said that the resend of a closed hold answers `applied`.

The argument for a vote change said that a member with the write is ahead of a replica without it. Positions compare by term first, so that needs an induction over elections, which the page now states.
The shortcut that appends `Joint` before a first commit gave one of its conditions only as a reason. The code had the condition.

**Two bugs.**

- The damaged nodes fell back to vote tables from before `n3` was replaced and its name reused, so they had two peers called `n3`. `/metrics` returned 500 for the duplicate series, and the status reported cut links to the healthy new node.
  By their code, the checks of `clear-lost-state` and of a salvage would also have counted the new node for the old one's votes.
  The first guess, from the log line "was removed from the cluster", was that these nodes refused the new `n3`. They were only dialing the old one. The server now reports such a node as `n3#removed-ID`.
  Hiding removed peers would have repaired the metrics, but not the names in the vote tables.
- The runbook treats a lost file of outcomes and a lost history file differently, but the status table did not say which a file is. It now has the column `CONTENT`.
