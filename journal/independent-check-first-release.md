# Independent check of the first release

The code of this check was not kept. [independent-check.md](independent-check.md) describes its successor.

This check is model-written, by an author who wrote none of the system. It is a separate Go module, kept outside this
repository, and shares no code with `test/` or `internal/bench`. It builds a clean export of a commit and uses only the
documented commands, `cluster.json`, JSON, grpc-go and the Go client.

## Promises and method

Three `wqkv dev` clusters (7 nodes; 5, 6 and 7 replicas) run at once on 4 cores. Twelve clients per cluster send `Get`, `BatchGet`,
`Put`, `Delete` and `Add` to all nodes, faulty ones too, with deadlines of 3 ms to 1.2 s. One write in eight is sent twice at once.
Four more clients call `Update`, and two force random vote tables. Every attempt is recorded.

The 19 phases: f nodes killed, paused, split off, cut off in each direction, or with stalled, empty, copied or rolled-back disks;
one node at 800 ms (network, disk); random one-way links; a majority killed; all killed, also with f disks wiped; a rolling restart.
In the disk phases one minority misses the newest writes, another loses them, and the rest pause.

| Promise | Check |
|---|---|
| 1. A write is flushed on W votes and survives | With all but f disks delayed by 300 ms, no write is faster. Every key is read after every phase |
| 2. Each key is linearizable; versions never repeat | Porcupine on values, versions, balances and rejection reasons. A timeout fails |
| 3. Vote changes hide no write | The same history, under forced and automatic changes |
| 4. Without a quorum, an explicit error | The store's own error arrives within a 2 s deadline and names the votes |
| 5. A quorum makes progress; one slow replica does not set latency | 72 probes per fault must complete in 12 s, unless the replicas' tables show no quorum. The slow node leads no probed shard and has no votes (its third fault at 5 or 7 replicas is exempt), and p99 is under 400 ms |
| 6. At most once; a refusal never takes effect | Resends return the first outcome. Refused writes are left out of the history, and their IDs must be unused afterwards. An `Update` counter is exact |
| 7. Old and empty disks cause no wrong answer | The history of the disk phases |
| Design: restoring `failure_margin` is never damped | Two nodes pause and heal; 6 s later two others are killed |
| Commands, fields, limits and error classes | 176 checks written from the interface tables, with bad input, malformed frames, backup, membership and `--reweighting=off` |

The load of this base check is light, about 300 answered operations per second per cluster.

The check detects faults: it failed three builds with one line broken each (no request deduplication; recovering replicas count toward
the threshold; a read quorum of one vote), and every run must reject three corrupted histories.

### Load, membership, scans and TLS

A fourth model, which also wrote none of the system, added four parts. One command runs them after the base check, in about 10 minutes on 16 cores.
Each part builds its cluster with `server` and `init`, runs the base workload with its history check, and adds:

- **A background load** through the Go client, on all shards. Each of 4,000 to 16,000 keys has one sequential client that sends `Add`, conditional `Put`, `Delete` and `Get`.
  Two more keys take concurrent `Add`s from 64 clients each. Unknown writes are resent, and refused ones are abandoned.
  Every answer, and the final value and version of every key, must equal a replay of the acknowledged writes.
- **Scans** whose cursor continues through random nodes and interfaces, and `wqkv export`. Keys must match the prefix, occur once and keep one order, in pages within `limit`.
  An entry must be a state that its key held during the page's call, and an omitted key must have been missing during the scan.
- **Digests** of all replicas, which must be equal at the end.

| Part | Replicas | Faults and further checks |
|---|---|---|
| Load | 5, 6, 7 | About 65,000 writes/s between outages. One leader, then f leaders, are killed, paused and slowed; repeated short pauses; a wiped leader; all nodes killed. Each phase runs twice, with forced vote changes and a 16 MiB log |
| Membership | 5, 6 | `add`, `drain`, three `remove`s (drained, running, dead) and two `replace`s (running, dead), each within 180 s. Meanwhile other nodes are killed, paused and slowed in turn. Once a command or call is done, no table names the departing node |
| Scan | 7 | 13 phases of the base check, lost disks included |
| TLS | 6 | Kills, pauses, empty disks and a rolling restart. Callers with the read role, a revoked certificate, another CA's or none write continuously and must never succeed. After each phase every node must give the documented code, also to 9 admin methods |

Every part must reject seven corrupted records per run. Each also failed a build with one defect:

| Defect | Detected as |
|---|---|
| The apply goroutine skips one entry in 5,000 | Wrong answers on 10 keys, 2 wrong scans, and different digests in 32 of 33 shards |
| `Scan` omits a shard that does not answer | 13 of 40 scans and exports were wrong |
| The gRPC path lets the read role write | 746 violations |
| `DrainNode` reports `done` at once | 21 tables still named the node |

The new parts had two errors of their own. The membership part first passed its broken build, because the command also waits for all moves; it now checks the `done` field too.
The TLS part failed its first run with 483 violations, all correct gRPC denials: the driver took a status without further trailers for a transport error.
It now accepts `PERMISSION_DENIED` and `UNAUTHENTICATED` as a node's answer. No limit changed.

Not checked: power loss (`kill -9` keeps the page cache), corrupt files, overload and resource limits, zones and cells, certificate renewal, the connection limit,
a failure of the joining node, membership changes at 7 replicas, backup under faults, large values under load, the error codes of `Scan`, several machines, and speed.

## Verdicts

Commit `ed74923`, checked by a sixth model that also wrote none of the system. Everything ran once, and the check ran unchanged with seed 12683.
**The check failed: at 7 replicas, Porcupine reached its 20 s timeout on one key**, which counts against promises 1, 2, 3, 6 and 7.
A separate analysis shows that this history is linearizable. **No run showed a wrong answer or a lost write, and the loop of leader transfers is gone.**

| Run | Verdict | Evidence |
|---|---|---|
| Base check, 5 / 6 replicas | Pass | 34,308 / 34,098 answered operations |
| Base check, 7 replicas | **Fail**: checker timeout | 31,844 answered operations; promises 4 and 5 and the undamped margin hold |
| Interfaces | Pass | 176 of 176 |
| Load, 5 / 6 / 7 replicas | Pass | 4,125,672 / 4,243,942 / 4,531,599 acknowledged background writes |
| Slow disk, membership, scan, TLS | Pass | Removing a dead node took 127 s at 6 replicas (limit 180 s) and 35 s at 5 |
| `test/faultrun`, 2 minutes, seeds 401 / 402 / 403 at 5 / 6 / 7 replicas | Pass | 120,566 / 133,235 / 146,152 operations; 2 / 0 / 1 of 54 / 67 / 57 rounds exempt; longest stall 5.6 s |
| Two limited nodes and a cut link | No loop | 0 elections in 42 s, down from 166. 145 of 200 Puts were refused during the cut, as on `4c209df`, and none after it |
| The same on 7 nodes: 5 to 7 replicas, 2 to 4 limited nodes, 1 or 2 cut links | No loop | Six clusters; no election or reweight from 8 s to 64 s after the cut |
| Random limits and cuts in the engine's test cluster, 5 / 6 / 7 nodes | No loop | 0 of 450 schedules kept changing term or epoch; on `8a86ca2`, 2 did |
| Full memory, 6 replicas | No wrong read | 8,026 acknowledged and 1,374 refused Puts; 18 or 19 leaders per node; 0 of 24,906 reads failed during the restart, and 8 after it on the script's stale connections |

**The timeout.** The key had 2,164 operations, up to 43 of them concurrent: 35 were writes with an unknown outcome from three consecutive fault phases, answered only by later resends.
Porcupine did not decide the saved history in 60 s either. Versions fix the order of successful writes, so an order can be built without a search.
For all 40 keys, such an order holds every operation and satisfies the check's sequential specification and real-time order. The method rejected an added duplicate write and an added stale read.
The verdict stands and the run was not repeated. The other trials shared the base check's cores, which may have increased the overlap.

**A review by another model, which wrote neither the system nor the check, confirms that the saved history is linearizable; the run's verdict remains a failure.**
It reproduced the orders, which use the check's own history builder and specification, cover all 31,844 answered operations with the same intervals, and omit only unanswered reads and 216 refused writes.
A separate program with its own specification also verified all eight register keys, including real-time order for every pair of the 2,164 operations on the key that timed out (`register/00`), and rejected four corrupted histories.

Not checked, beyond the lists above and below: limited nodes together with one-way cuts, slow nodes, drains or zones.

## Verdicts on `8a86ca2`

Commit `8a86ca2`, checked by a fifth model that also wrote none of the system. **The whole check and the three fault runs passed, once each.
No run showed a wrong answer or a lost write.** One assertion was narrowed first, and a separate trial found **a loop of leader transfers**; see below.

The check ran with seed 12683, which had failed on `4c209df`.

| Promise | Verdict | Evidence of the base check at 5 / 6 / 7 replicas |
|---|---|---|
| 1 | Holds | 48 timed flushes each; no write lost |
| 2 | Holds | 42,595 / 40,752 / 37,613 answered operations |
| 3 | Holds | 204 / 279 / 136 forced vote changes |
| 4 | Holds | 0 of 120 calls late in each; every refusal named its votes |
| 5 | Holds | 2,664 probes answered in each, none without a quorum; p99 4 ms in each; 12 / 24 / 24 vote assertions and 12 / 0 / 0 exempt |
| 6 | Holds | 4,666 / 4,491 / 4,459 resent and 164 / 157 / 187 refused writes |
| 7 | Holds | 6 / 6 / 9 lost disks |
| Undamped margin | Holds | 0 of 36 writes blocked in each |
| Interfaces | Hold | 176 of 176 |

| Part | Replicas | Verdict | Acknowledged background writes | Mean writes/s | Operations in the history | Complete scans |
|---|---|---|---|---|---|---|
| Slow disk | 5 / 7 | Pass: 12 vote assertions each | | | 9,150 / 8,922 | |
| Load | 5 | Pass | 4,099,318 | 55,888 | 38,418 | 673 |
| Load | 6 | Pass | 4,139,281 | 55,609 | 38,238 | 651 |
| Load | 7 | Pass | 4,230,337 | 55,591 | 39,111 | 690 |
| Membership | 5 | Pass: 7 commands, 16 faults during them | 2,022,692 | 12,320 | 86,639 | 1,624 |
| Membership | 6 | Pass: 7 commands, 18 faults during them | 3,209,128 | 12,527 | 156,397 | 3,105 |
| Scan | 7 | Pass | 202,344 | 3,048 | 11,677 | 116 |
| TLS | 6 | Pass: 0 of 31,327 forbidden calls succeeded | 277,639 | 4,334 | 22,106 | 394 |

Removing a dead node again took long: 107 s at 6 replicas and 34 s at 5.

The project's own runner, which is not independent, ran as `go run ./test/faultrun -seed N -duration 2m -replicas R`. The longest stall was 5.6 s.

| Replicas | Seed | Verdict | Operations | Forced vote changes | Fault rounds | Exempt rounds |
|---|---|---|---|---|---|---|
| 5 | 301 | Pass | 125,287 | 305 | 55 | 3 |
| 6 | 302 | Pass | 152,268 | 884 | 62 | 1 |
| 7 | 303 | Pass | 134,624 | 450 | 56 | 0 |

### Review of the replaced assertion

The assertion was that a slow node has no votes after 7 s. **It contradicted the vote policy, but not the design.** The design says without exception that votes leave
a slow node in 0.1 to 3 s, and damps a relapse only by delaying promotion. Keeping the vote from the third fault on is a deviation from that sentence.
The design allows such a deviation if it is measured and recorded, as this one is under [Earlier findings](#earlier-findings), so the assertion was out of date.
The rule breaks no numbered promise, and it reconciles two other rules at 5 and 7 replicas: votes must not flap, and the failure margin is restored without damping.

**The proposed replacement was less strict.** At 5 and 7 replicas it skipped the assertion after any two phases, whatever the slow node's own history, and repeated
the disk phase on a new cluster. That left a disk fault on a cluster with earlier faults unchecked. Its new parts also failed as "not exercised" for promises 1, 3, 4 and 7,
which their one phase does not test. Three changes preceded the run above; no limit, timing, workload or seed changed:

- The exemption needs two earlier injected faults on the slow node itself. It applied once, to n2 at 5 replicas, the case that had failed.
- The slow node must lead none of the probed shards, exempt or not. This assertion is new. The limit on p99 applies as before.
- The slow-disk parts require evidence of their own phase only, the vote assertion included. Any violation still fails them.

The result is as strict as the original except for the documented third fault. The changed assertions were not run against a broken build.

### A starting node refuses connections (`2ab0e81`)

The review found no defect. After all nodes were killed under load, 0 of 432 first probes got their own timeout; on `4c209df`, 14 to 27 per run did.
385 got the store's refusal, and 47 gRPC calls a connection error at once. The check sends probes once a port accepts, so it does not call a node during its replay.

### Leaders of full shards (`8a86ca2`)

Seven nodes with `--memory-limit 384MiB` were filled with 40,000-byte values until five rounds of 200 Puts were all refused. Then one node was stopped and
restarted under reads through the others, and half the keys were deleted. Every acknowledged and refused key was read after each step. One run each:

| Replicas | Acknowledged / refused Puts | Wrong reads | Failed reads during the restart | Leaders per node after the fill | Puts after the deletes |
|---|---|---|---|---|---|
| 5 | 9,679 / 1,521 | 0 | 0 of 29,046 | 14 to 22 | 500 of 500 |
| 6 | 8,069 / 1,131 | 0 | 0 of 29,120 | 19 to 23, and **0 on one node** | 500 of 500 |
| 7 | 6,758 / 1,042 | 0 | 0 of 29,175 | Did not stay full | 500 of 500 |

Every shard had a leader in every sample, and at 5 and 6 replicas no election happened in 21 s after the fill. The node without leaders had reached its limit first and
probably lost its votes; only voters lead a full shard. In each run, 8 reads of the pass after the restart failed on the script's own stale connections and were not repeated.

**Leaders that disagree on whether a shard is full transfer it in a loop.** To reproduce it, run `wqkv dev --nodes 5 --replicas 5 --shards 32`, restart n4 and n5 with a
`--min-free-disk` above the free space, and cut the link between n2 and n3 in both directions.

| Commit | Elections in 42 s, 33 shards | Puts refused during the cut | Failed reads |
|---|---|---|---|
| `4c209df` | 0 | 145 of 200 | 0 of 200 |
| `8a86ca2` | 166 | 97 of 200 | 0 of 200 |

In a second run, one shard had 1.3 elections per second for the whole cut of 160 s. Others stopped once n1 led them, and all stopped when the link was healed.
The cause is inferred from the source. n2 and n3 see each other as down, find the shard full, and `planFullShardTransfer` hands it to a limited voter.
That voter reaches all three healthy members, so `isResigning` is true and it hands the shard back. No test covers this.

On both commits the refused Puts had a write quorum with capacity, which n1 reached: a leader keeps a shard that is full only in its own view.

Not checked, beyond the list above: a full cluster under kills, pauses or concurrent writers, and a disk that really fills.

## Verdicts on `4c209df`

Commit `4c209df`. **No run showed a wrong answer or a lost write. One assertion of the base check failed in one of two runs**; see below.

The base check ran unchanged with seed 22121 and passed. The new parts ran with seed 12683. After the correction of the gRPC driver, the whole check
ran once more with seed 12683, and that run had the failure.

| Promise | Verdict | Evidence of the base check, seed 22121, at 5 / 6 / 7 replicas |
|---|---|---|
| 1 | Holds | 48 timed flushes each; no write lost |
| 2 | Holds | 39,046 / 40,469 / 36,312 answered operations |
| 3 | Holds | 275 / 259 / 130 forced vote changes |
| 4 | Holds | 0 of 120 calls late in each; 2 refusals at 5 replicas named no votes |
| 5 | Holds, but **an assertion failed** with seed 12683 | 2,664 probes answered in each, none without a quorum; p99 6 ms in each |
| 6 | Holds | 4,529 / 4,667 / 4,650 resent and 209 / 191 / 147 refused writes |
| 7 | Holds | 6 / 6 / 9 lost disks |
| Undamped margin | Holds | 0 of 36 writes blocked in each |
| Interfaces | Hold | 176 of 176 |

The new parts in the second run, below. In the first they had the same verdicts, apart from the driver's error, on 18.1 million writes and 7,067 scans.

| Part | Replicas | Verdict | Acknowledged background writes | Mean writes/s | Operations in the history | Complete scans |
|---|---|---|---|---|---|---|
| Load | 5 | Pass | 4,059,076 | 54,827 | 35,641 | 611 |
| Load | 6 | Pass | 4,200,482 | 55,999 | 37,288 | 675 |
| Load | 7 | Pass | 4,147,333 | 54,694 | 36,471 | 599 |
| Membership | 5 | Pass: 7 commands, 18 faults during them | 1,618,828 | 12,159 | 62,762 | 1,113 |
| Membership | 6 | Pass: 7 commands, 18 faults during them | 2,577,735 | 12,387 | 117,357 | 2,281 |
| Scan | 7 | Pass | 176,721 | 2,808 | 10,459 | 117 |
| TLS | 6 | Pass: 0 of 35,714 forbidden calls succeeded | 324,941 | 4,556 | 24,844 | 416 |

The project's own runner, which is not independent, ran once per row as `go run ./test/faultrun -seed N -duration 2m -replicas R`, on separate ports and 16 shared cores.
The longest stall was 5.6 s.

| Replicas | Seed | Verdict | Operations | Forced vote changes | Fault rounds | Exempt rounds |
|---|---|---|---|---|---|---|
| 5 | 201 | Pass | 86,099 | 288 | 54 | 5 |
| 6 | 202 | Pass | 109,925 | 833 | 63 | 0 |
| 7 | 203 | Pass | 87,673 | 391 | 52 | 2 |

### The failed assertion: a slow node kept its vote

At 5 replicas, n2 still had a vote for 2 of the 12 probe keys after 7 s with an 800 ms disk. The check requires none. p99 was 4.2 ms, and no operation failed.

The seed had paused n2 in two earlier phases, so this was its third fault in 30 s. The vote policy says that with 5 or 7 replicas such a member keeps its vote.
A separate trial confirmed the rule: in three successive disk faults, one node had 0, 0 and 92 votes in its 92 tables. That only two keys were affected
is probably because four nodes had been restarted and lost their fault counts; the leaders were not recorded.

So the system follows its documented policy, and the assertion is older than that rule. It could fail with any seed that gave the slow node two earlier faults.
It has since been [replaced](#review-of-the-replaced-assertion).

### Other observations

- **A starting node can miss the caller's deadline.** After all nodes were killed under load, 14 to 27 JSON probes per run got their own 2 s timeout instead of a refusal.
  A node binds its port before it replays its log, which took about 0.6 s in the case examined, and the margin of a 2 s deadline is 0.4 s. That is the likely cause. Resends resolved every such write.
- **Removing a dead node took 127 s and 64 s at 6 replicas**, and 34 s at 5. Other commands took at most 38 s. In the longest case the node was removed after 61 s, and the command then waited for one moving shard.
  `shards_remaining` also counts every shard with a table change in flight, whether or not it names the node, so frequent vote changes can delay `done`.
  The check forced about 20 a second. Their share in the delay, and that of probation, was not isolated.

## Verdicts on `6c7f1fd`

Commit `6c7f1fd`, checked by a third model that also wrote none of the system. Each check ran once, with its limits unchanged, and all four ran at once.
**The independent module and the three fault runs passed.** No run showed a wrong answer or a lost write.

The module ran with seed 17222, for about 2 minutes. The load average was 50 at the end.

| Promise | Verdict | Evidence of the module at 5 / 6 / 7 replicas |
|---|---|---|
| 1 | Holds | 48 timed flushes each; no write lost |
| 2 | Holds | 32,376 / 32,895 / 33,711 answered operations |
| 3 | Holds | 203 / 170 / 104 forced vote changes |
| 4 | Holds | 0 of 120 calls late in each; 11 refusals at 5 replicas named no votes |
| 5 | Holds | 2,664 / 2,664 / 2,661 probes answered, 0 / 0 / 3 without a quorum; p99 25 / 18 / 23 ms |
| 6 | Holds | 4,966 / 5,336 / 5,566 resent and 159 / 166 / 199 refused writes |
| 7 | Holds | 6 / 6 / 9 lost disks |
| Undamped margin | Holds | 0 of 36 writes blocked in each |
| Interfaces | Hold | 176 of 176 |

The separate trial of a wiped node's readiness was not repeated.

The project's own runner, which is not independent, ran as `go run ./test/faultrun -seed N -duration 2m -replicas R`, on 16 shared cores.
An exempt round had two or three faulty nodes and one shard whose table left the other nodes without a write quorum.

| Replicas | Seed | Verdict | Operations | Forced vote changes | Fault rounds | Exempt rounds |
|---|---|---|---|---|---|---|
| 5 | 101 | Pass | 119,482 | 312 | 59 | 4 |
| 6 | 102 | Pass | 127,625 | 815 | 60 | 2 |
| 7 | 103 | Pass | 121,802 | 393 | 57 | 1 |

Round 5 of seed 103, which stalled on `774eaf1`, had the same three faults and made progress after 1.5 s. A seed does not fix timing or leadership,
so the stronger evidence is `TestLeaderThatNeedsWipedMemberStepsDown`: it passes on `6c7f1fd` and fails on the parent commit.

Progress after `kill-all` took 5.5 to 6.0 s. One other round took 6.4 s (seed 103: `drop-inbound n6`, `restore-copy n7`, `slow-disk n5`).
That is within the limit of 60 s; its cause was not investigated.

### Review of the runner's change

The change to `test/harness/run.go` in `6c7f1fd` is at least as strict as before. Both returns after the scenario include the scenario's error,
no limit changed, and a run whose scenario succeeds gets the same checks. A run with a stall now also gets the history and digest checks.

One gap remains, which is older than the change. If `Finish` fails, for example because a shard still refuses the final reads, the history is saved
but not checked. The run still fails, but a stall that outlasts the healing could hide a wrong answer in the same run.

## Verdicts on `774eaf1`

Commit `774eaf1`, checked by a second model that also wrote none of the system. Each check ran once, with its limits unchanged.
**The independent module passed, but the fault runner broke promise 5 at 7 replicas.** No run showed a wrong answer or a lost write.
The seven promises above still match `docs/guarantees.md`.

The module ran with seed 31931, for 2.5 minutes at a load average of up to about 26.

| Promise | Verdict | Evidence of the module at 5 / 6 / 7 replicas |
|---|---|---|
| 1 | Holds | 48 timed flushes each; no write lost |
| 2 | Holds | 26,739 / 28,468 / 23,709 answered operations |
| 3 | Holds | 163 / 214 / 73 forced vote changes |
| 4 | Holds | 0 of 120 calls late in each; 6 refusals at 5 replicas named no votes |
| 5 | **Broken** in the fault runner, see below | 2,664 probes answered in each, none without a quorum; p99 68 / 32 / 84 ms |
| 6 | Holds | 4,789 / 5,104 / 4,548 resent and 161 / 183 / 179 refused writes |
| 7 | Holds | 6 / 6 / 9 lost disks |
| Undamped margin | Holds | 0 of 36 writes blocked in each |
| Readiness of a wiped node | Holds | 129 of 129 replicas at the first successful `/readyz`; one trial at 7 replicas |
| Interfaces | Hold | 176 of 176 |

The load was lower than in the run with late refusals, so this run does not isolate the gain of the larger deadline margin
(a fifth of the deadline, at most 500 ms).

The project's own runner, which is not independent, ran as `go run ./test/faultrun -seed N -duration 2m -replicas R`, on separate ports:

| Replicas | Seed | Verdict | Operations | Forced vote changes | Fault rounds |
|---|---|---|---|---|---|
| 5 | 101 | Pass | 115,677 | 278 | 58; 4 exempted shards without a quorum |
| 6 | 102 | Pass | 145,178 | 867 | 64 |
| 7 | 103 | **Fail**: no progress for 60 s | 14,020 | 54 | Stopped in round 5 |

### A leader that cannot commit keeps its leadership

This describes `774eaf1`. Commit `6c7f1fd` fixed the stall, added a deterministic test and made the runner check the history after a stall.

The round was `drop-links n3`, `restore-copy n5` and `drop-outbound n6`. Shard 2 had seven members with one vote each, W = 4 and leader n3.
Nodes n1, n2, n4 and n7 were healthy and fully connected, so promise 5 requires progress. The shard answered no probe write until the faults were healed
60 s later. Shard 6, also led by n3, refused writes too. The error was "reached 4 votes, needed 4, but an election, a recovery or a flush has not finished".

The cause was inferred from the status dump and the source; no deterministic test confirmed it at the time:

1. n3 exchanged messages only with n1, n2 and n5. With its own, that is four votes.
2. n5 had lost state, so those four could not commit, and n5 could not recover without a commit.
3. `reachesWriteQuorum` counts every reachable member, n5 included, so `tickLeader` never stepped down.
4. n1, n2 and n5 still heard n3 and refused pre-votes (`acceptsCandidate`), so n4 and n7 could not elect another leader.

The documented exception for a partial partition does not apply: the healthy quorum needed no restarted replica.

The runner skipped its history checks after a progress failure. `History.Check` was therefore run on the saved history, and passed:
linearizability, balances, resends and refusals. The replicas' digests were not compared in that run.

## Earlier verdicts

Commit `e1cf25c`, one run of under 4 minutes on a machine with a load average near 40. An earlier run, on `242d005`, passed all seven promises.

| Promise | Verdict | Evidence at 5 / 6 / 7 replicas |
|---|---|---|
| 1 | Holds | 48 timed flushes each; no write lost |
| 2 | Holds | 26,280 / 23,381 / 27,152 answered operations |
| 3 | Holds | 119 / 154 / 73 forced vote changes |
| 4 | No wrong answer, but **late** at 5 replicas | 37 / 0 / 0 of 120 calls reached their deadline before the store's error |
| 5 | Holds | 2,643 / 2,664 / 2,625 probes answered, 21 / 0 / 39 without a quorum; p99 173 / 118 / 142 ms |
| 6 | Holds | 5,769 / 5,278 / 6,127 resent and 246 / 204 / 281 refused writes |
| 7 | Holds | 6 / 6 / 9 lost disks |
| Undamped margin | **Broken** at 5 and 7 | See below |
| Interfaces | Hold | 176 of 176, after the fixes below |

## Earlier findings

These describe `e1cf25c`. Commit `abe4b23` fixed the first with the third option, and `9c936fa` addressed the next two.

**Probation delays the failure margin at 5 and 7 replicas.** With all nodes reported healthy, two kills blocked 36 of 36 probe writes
at 7 replicas, 9 and 21 of 36 at 5 (two runs) and none at 6. Reads went on and nothing was lost. Promise 1 is about the survival of writes and promise 5
counts votes, so neither is broken. The design's rule is: the margin is f minus the members now slow or down, a member on probation is
neither, and `status` itself listed all 129 shards as below their margin.

| Option | Reweights per shard in 5 minutes of flapping (limit 4) | Blocked writes |
|---|---|---|
| As checked | At most 3 | 36 of 36 at 7 replicas |
| `buildLimits` does not count a member on probation as degraded (one line) | 10 to 298 | Not run |
| That, and a voter keeps its vote from its third recent fault on (15 lines) | At most 4 | 0 of 36 at 5, 6 and 7 replicas |

With an odd replica count, taking a vote leaves W unchanged, so the third option costs a flapping node's shards only the smaller read quorum.

**A node with an empty disk is ready too early.** `/readyz` succeeded with 0 of 129 replicas, because readiness and the recovering count
ignore replicas without data. The check first trusted `/readyz` between phases. In one run at 7 replicas, on the build of the third option, it wiped three
disks, saw all nodes ready, isolated two of those nodes and rolled back three disks. One shard then refused for the remaining 4 minutes with
"lost state". The likely cause is four replicas with lost state, one more than promise 7 allows; the node logs were lost, so that is
unproven. The check now waits until every member of every shard has caught up, and the runbook warns of the gap.

**Refusals can miss the caller's deadline.** On a minority side, 2 calls in that run and 37 in the last one got their own timeout
at 2 s. The node answers about 100 ms early, and 30 processes shared four cores, so scheduling is the likely cause; it is unproven. One cluster
alone refused all 120 calls in time. The check's limit is unchanged.

**Fixed:** `request-id` refused `--endpoints`. `--json` printed nothing after an invalid flag. `dev --reweighting=off` wrote `cluster.json`
about 5 s before the votes were equal.

**Documented:** a request whose deadline has already passed can get `deadline_exceeded`; the check failed on that once and now accepts it
only after the deadline. A refusal names no votes if no replica is reachable.
