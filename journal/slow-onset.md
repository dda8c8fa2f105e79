# The slow onset in two slow hops

**Reverted, and kept in the history.** No speed work may be active while a known wrong answer is open. Commit `87c2dec` reverts the 13 commits from `1d5818e` to `cb80c42`; `git revert 87c2dec` resumes the work.
The cases and their two runners remain in the product. This rebuilds the design of [slow-quorums.md](slow-quorums.md), whose code was lost, and goes beyond it for missing entries and slow disks.

## Problem

Three of nine nodes are delayed by 800 ms at once, and a third of the shards lose their fast quorum. Write p99.9 was about 4 s, because a pre-vote, a vote, the term's first entry and the joint entry each took one slow hop.
The floor is two hops, an election and a commit: 1.65 s with 50 ms of detection, or 2.45 s if a replica must move.

The tools hid this. `wqkv fault A B C` delayed one node after another, so votes moved in between. It now sends the requests concurrently, and the forwarding endpoint's own last, since that fault would delay the others.
[Package onset](../internal/testsupport/onset/onset.go) fixes the slow nodes for `bench/scenario` and the simulator. Before any change, the two agreed: 3,998 ms on processes, and a median of 3,841 simulated.

## Steps

Simulator: nine nodes in three zones, 72 shards, six replicas, 3,600 operations/s, onsets within 2 ms. Half of the writes follow a read, which their latency includes.
Cells are the first second's write p99.9 in ms, as the median and the worst of seeds 1 to 10. Each row adds one commit, and no call failed in any.
The command is `go run ./internal/testsupport/sim/cmd/onset --count 10 --seconds 5 CASE`.

| Step | `onset-3-of-9` | `onset-4-of-9` | `onset-4-disks` |
|---|---|---|---|
| Shards without a fast quorum; those that must move a replica | 35%; 0 | 51%; 35% | 51%; 35% |
| Before | 3,841, 4,735 | 4,077, 4,683 | 4,250, 4,716 |
| 1. A fast candidate raises the term without the slow voters' pre-votes | 3,078, 3,297 | | |
| 2. A voter that is ahead spends its vote, and sends its entries | 2,492, 2,568 | | |
| 3. `Joint` accompanies the term's first entry | **1,777, 1,807** | | |
| 4. A contested ballot stays open while only slow voters can decide it | 1,777, 1,807 | 3,293, 3,677 | |
| 5. Members without votes join by one entry, before the verdict Slow | | 3,086, 4,027 | |
| 6. No other reweight while that joiner catches up | | **2,585, 2,644** | 4,313, 4,716 |
| 7. A slow disk stays idle for 60 ms after each flush | | | 3,029, 3,292 |
| 8. A slow leader ends the move before it hands over | | | **2,403, 3,282** |
| All | 1,766, 1,800 | 2,587, 2,640 | 2,403, 3,282 |
| Target | 1,900 | 2,700 | 2,700 |
| Healthy from second, before and after (6 is the end of the run) | 6, 3 | 6, 4 | 6, 6 |
| All, with the onsets spread over 200 ms (800 for disks) | 1,815, 2,379 | 2,625, 3,229 | 2,325, 4,371 |

One slow node stays masked: 13 and 17 ms, before and after. Three slow disks went from 1,604 and 2,223 to 1,661 and 1,674, so step 7 costs their median its 60 ms.
Steps 1 to 8 act only from protocol version 5, and steps 1 and 3 to 6 and 8 only on a shard without a fast quorum. At version 4 the first case gave 4,147 and 4,518.

- **Step 2 is new.** The earlier design took the entries from a refusal and started another term, which is a third hop. That happens whenever both of the leader's eager followers are slow and the shard had a write in the last tick: by estimate, in one shard of ten under load.
  A voter has raised its term, so its log is frozen. Once the candidate has appended the same entries, the vote equals an ordinary one. Entries that change the table or an incarnation are excluded, because they would change how earlier votes count.
  The reply is a message kind of its own: as an accepted `VoteReply`, its unflushed copy would have made a voter that is ahead *observed*.
- **Step 4 gained nothing** in these seeds, since the tie-break of step 1 removed the rivals. It remains for the one trace in which a rival cost 6.4 s. Consider dropping it.
- **Step 5 gained little by itself.** The planner used the saved hop for a reweight that still needed a slow voter, until step 6.
- **Step 7 is new.** A busy slow disk starts its next flush at the instant at which it sends its acknowledgements. The entry that they cause arrives milliseconds later, and waits for two flushes.
  So the floor for a move was 3.2 s, not 2.45. The gain needs the slow voters' flushes to end at about the same time, which explains the worst seeds.
- **Not needed:** the earlier step 4, since a leader without a quorum already sends to every voter; and any change to the router.

## Failures and wrong guesses

| What happened | Cause | Fix |
|---|---|---|
| One seed in ten took 6.4 s and failed 24 calls | Two fast members granted each other's pre-votes, and both raised the term | The lower node ID goes first |
| A slow node raised the term of 16 shards | Its peers turn Down one by one within 40 ms, so for a moment it seemed to have fast ones | A fast peer must have echoed within 60 ms |
| With seven slow nodes, 3,211 calls failed in 8 seeds, against 5 in 10 before | After 1.8 s the peers of an isolated node turn Healthy one by one, and it deposed leaders that were no slower | A candidate that was isolated skips nothing |
| 6 of 1,500 random seeds planned a table in which a minority could read | The single entry copied the thresholds of a forced table | Only a table that satisfies the policy is copied |

The table of steps has the fixed code.

Rejected on paper: one hop, by sending the first entries with the vote request. A candidate that then loses has a log of the new term without the committed entries, and could win a later election.
Giving the joiner its vote before it has recovered would also save a hop, but makes a replica with lost state a voter.

## Nearly all nodes slow (K137)

The calls that still failed were reads from the first 110 ms. Two rules, at any protocol version, apply while a node has just lost or regained most peers:

9. A read round that began without a reachable quorum gets its whole second, not 300 ms. Its replies were only late.
10. A follower keeps a read that waits for a commit, and does not send it to the successor of a leader that only looks stalled.

| Slow nodes of nine | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|
| Failed calls in ten seeds: before (6 s of load) | 0 | 0 | 5 | 5 | 18 |
| After (5 s of load) | 0 | 0 | **1** | 0 | 0 |
| Median write p99.9, before | 3,947 | 3,807 | 6,520 | 6,623 | 6,956 |
| After | 2,934 | 3,209 | 6,547 | 6,547 | 6,950 |

The two rules were measured only together, and rule 10 has no schedule or mutant. The failed call was not traced. With seven slow nodes the two fast ones still win 33 elections that gain nothing.

## A seventh of 63 nodes

Simulated, one seed per draw, with steps 1 to 8. Cells are write p99.9 in ms over 15 s. With reweighting, write p99 stayed at its healthy 8 ms in every draw; before, it was 19 in draw 3. No call failed.

| Draw | 0 | 1 | 2 | 3 | 6 | 9 | 4, 5, 7, 8 |
|---|---|---|---|---|---|---|---|
| Shards without a fast quorum, % | 1.0 | 0.6 | 1.2 | 3.8 | 1.6 | 2.0 | 0 |
| Before | 1,469 | 804 | 1,624 | 2,141 | 1,738 | 1,817 | 9 |
| After | **410** | 12 | **747** | 1,338 | **881** | 896 | 9 |
| Floor | 138 | 0 | 390 | 1,252 | 704 | 894 | 0 |
| After, with reweighting off | 1,552, with a p99 of 806 | | | 1,881, with a p99 of 1,198 | | | |

Draws 0, 2 and 6 miss 1.2 times their floor. The floor allows 50 ms for detection where the verdict Down takes 120, and near 1% of the shards a few writes decide the percentile.
No draw has four slow members in one shard, so these floors average 0.34 s, below the 1.2 s of a model with independent faults at 297 nodes.

## Processes

`bench/scenario` on seven shared CPUs, at a load average of 10 to 190, so these only confirm the simulator. The first two runs of the first three rows had an earlier form of rule 9, and no rule 10.

| Case | Write p99.9 in the first second, ms | Healthy from second | Failed |
|---|---|---|---|
| `onset-3-of-9`; before: 3,998 and second 5 | 1,827, 1,835, **1,958**, 1,794, 1,770 | 3 in all | 0 |
| `onset-4-of-9` | 2,605, **2,998**, 2,621, 2,638, **2,933** | 6, 5, 6, 4, 12 | 0 |
| `onset-4-disks` | 2,073, 1,983; the worst second had 2,540 in the second run | 6, 6 | 0 |
| `onset-9-of-9`, reads and `Add`s, 3,000/s | 4,162 | Never, by design | 0 |
| The same with compare-and-sets | 12,452 | | **34** |
| `onset-seventh-3`, 3,000/s | 1,819; over 15 s **1,425** against a floor of 894 | 3 | 0 |

With all nodes slow, a read and a compare-and-set take 4.8 s, so two lost races exceed the generator's 10 s. The scenario therefore uses only `Add`s from five slow nodes on. Four of the 34 were `unavailable`, and were not traced.
The misses in the first two rows were not traced either.

On a 32-vCPU machine that ran nothing else, `onset-3-of-9` alternated between the revert and the design, three times each. The host was contended in the first two pairs.
33.6% of the shards had no fast quorum, and no operation failed.

| Commit | Write p99.9 in the first second, ms | Healthy from second | Write p99 before the onset, ms |
|---|---|---|---|
| `87c2dec`, without the design | 4,325, 4,522, 4,653 | 6, 6, 6 | 26.2, 12.4, 4.9 |
| `cb80c42`, with it | 1,770, 1,770, 1,770, which is one bucket of the histogram | 3, 3, 3 | 7.8, 13.0, 4.8 |

## Checks

Steps 1 to 5 and rule 9 have scripted schedules and ten mutants. Steps 6 to 8 have a simulated test in virtual time and three mutants.
The final code passed 20,000 random seeds and 1,000 with outages, the tests of the replica, planner, health and engine packages, and those of the simulator. The process tests in `test/` and most of the older mutants were not run on it.

## What remains

- Three runs of each case on quiet machines, a large archive, and the churn of 300 healthy nodes. Steps 2 and 7 can act outside a slow majority, and their cost there is unmeasured.
- Slow disks whose flushes are out of phase, and onsets that are spread out: the worst seeds miss their targets. After slow disks, later handovers keep some seconds slow.
- Detection. The takeover's probe knows of a stall after about 10 ms, but using it for step 1 would let three short stalls raise a term.
- A fast voter that has voted starts its own pre-votes after 60 ms. If the slow voters' delays vary by more than that, it can depose the winner. Only a scripted schedule showed this.
- A partition that leaves three nodes in two zones raises one term per shard, and so costs one election each when it heals.
- No run mixed this code with processes of `ef65440`. Only the version check and the simulator's seeds at version 4 cover that.
- Not begun: a client's slow path to a healthy leader, the hot key, the light client beside large writes, a node that is down most of the time, and planned reboots beside dead voters.
