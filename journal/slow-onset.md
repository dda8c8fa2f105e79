# The slow onset in one slow hop

This rebuilds the design of [slow-quorums.md](slow-quorums.md), whose code was lost, and goes beyond it. Steps 1 to 10 came first, as the commits from `1d5818e` to `cb80c42`, and were reverted while a wrong answer was open.
**They contained one too**, [found later](#two-leaders-in-one-term). [The second part](#second-part-one-hop) halves the onset again. [failover.md](../docs/failover.md#shards-without-a-fast-quorum) has the rules and their arguments.

## Problem

Three of nine nodes are delayed by 800 ms at once, and a third of the shards lose their fast quorum. Write p99.9 was about 4 s, because a pre-vote, a vote, the term's first entry and the joint entry each took one slow hop.
The floor seemed to be two hops, an election and a commit: 1.65 s with 50 ms of detection, or 2.45 s if a replica must move.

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
- **Step 4 gained nothing** in these seeds, since the tie-break of step 1 removed the rivals. It remains: without it, 64 calls fail in 24 noisy seeds with five slow nodes.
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

The two rules were measured only together then, and [separately later](#nearly-all-nodes-slow-again). With seven slow nodes the two fast ones still win 33 elections that gain nothing.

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

# Second part: one hop

Two hops could not meet the limits for a seventh of the nodes. In draw 0 the percentile is the 75th slowest of 75,000 writes, and 50 writes a second reach a blocked shard, so chance moves it by about 170 ms.
The limit allowed 28 ms above the floor. Faster detection would have gained 70.

**The floor was wrong.** It assumed that only the new leader can append `Joint`. But the slow leader still leads when the vote request reaches it, and its log returns with its vote.
So it appends `Joint` in its own term, which avoids the flaw of the design that was rejected above: a loser's log has no entry of the new term.
The winner may commit that entry by counting, because no term lies between the two. What remains is detection and one hop.

Cells are the first second's write p99.9 in ms, as the median and the worst of ten seeds. Each row is the final code without one change, unless it says otherwise.

| Case | Without | Result | With all |
|---|---|---|---|
| `onset-3-of-9` | The requested change | 1,753, 1,766 | **962, 1,009** |
| | The winner's wait for its predecessor's vote, of up to an eighth of the ballot | 1,739, 1,757 | |
| | A stalled read may go to a degraded replica that is four times faster | 969, 1,435 | |
| `onset-4-of-9` | The joiner's recovery and the planner do not wait for ticks (before and after) | 2,581, 2,638 | **2,527, 2,540** |
| `onset-4-disks` | All late members count as slow once one fault is sustained (before and after) | 2,460, 3,282 | **2,319, 2,502** |
| The same, spread over 800 ms | A voter awaits its candidate (before and after) | 2,325, 4,975, and a failed call | 2,184, 2,859 |

- **The wait is the whole gain.** The slow members' votes arrive within a millisecond, and any one of them completes the quorum.
- **The router's 400 ms.** Reads that waited for a quorum made the shard's three fast members look slow for 500 ms, and a hedge needed a healthy target.
- **The worst seeds with slow disks** were not flushes out of phase, as guessed above. The four verdicts became sustained milliseconds apart, and the planner spent two flushes on the first alone.
  On processes that case still took 4,227, 3,457 and 2,540 ms. A busy host delays the verdict, so the join missed the second flush. The 500 ms now count from the start of the flush; the next three runs took 2,015, 2,015 and 2,228.
  They also had the change for ticks, and the simulator shows neither the miss nor this gain.
- **A conditional vote lost its entries** behind any other deferred reply, as a leader under load always has one. Its repetition comes 200 ms later. This was found by reading, and has a schedule.

## A move keeps three hops

With four slow members the hops are the election, the joiner's recovery entry and `Joint`: 2,520 ms with the 120 of detection. The simulator is within 20 ms of that.
Its limit of 2,700 is missed on a busy host, and no extra hop is the cause. Noise lengthens the time to the verdict Down on purpose, and each of about ten local steps waits for a CPU.
With random pauses of up to 20 ms (`--noise`; healthy write p99 32 ms), the simulator gave 2,649 to 2,703 before the change for ticks. With 40 ms it gives 2,710 after it. Processes whose healthy write p99 was 50 to 154 ms gave 2,785 to 3,195.

Two ways to two hops were rejected on paper. `Joint` beside the recovery entry makes a replica with lost state a voter, so for a moment the shard tolerates one failure fewer.
A recovery entry that the predecessor appends needs the joiner's boot ID before it is a member, and a new argument for the order of incarnations.

## Two leaders in one term

A noisy seed of `onset-9-of-9` read an old balance. Its trace had two leaders of term 3, one of them elected by **pre-votes**.
A repeated pre-vote accepts the replies to earlier attempts, and `startPreVote` widened that range of IDs after it had started the ballot. With step 1, a member that saw no other fast voter went on to the election inside that call, so the range of the *vote* was widened.
The released code has the same order, and is safe only because a ballot cannot end that early there, unless the candidate is a quorum alone.

Three changes each close it: the range is set before the ballot starts, a reply counts only if its kind matches the role, and step 1 needs another member's pre-vote.

**Why 20,000 seeds missed it.** The oracle saw a false majority only if a second leader or a lost write followed, and few seeds delayed most members. It now checks that every winner has received a write quorum of votes, and one seed in ten delays a leader and two to five voters.
With only the new seeds, 1,500 of them passed on the faulty code. With the check too, 5 of 378 failed.

## Nearly all nodes slow, again

A call takes three delays, and one that starts with the onset five, since the leader hears no quorum for two: 4.1 s of its 5. One wrong step costs a sixth.
Onsets within 2 ms no longer failed, but those spread over 150 ms beside pauses of 30 ms did, in 11 of 24 seeds: a takeover starts against the first slow node, and its winner turns slow too.

`onset-9-of-9` with 27 shards and 1,800 operations/s, 24 such seeds. The longest call is the median and the worst seed, in ms.

| Without | Longest call | Failed |
|---|---|---|
| Nothing | 4,128, 4,827 | 0 |
| Rule 9 | 4,976, 4,976 | 92 |
| A voter redirects writes to its candidate | 4,128, 4,976 | 23 |
| A follower names a leader that is Down, if its frames arrive | 4,338, 4,976 | 5 |
| A leader's read skips the writes that arrived after it | 4,677, 4,975 | 1 |
| Rule 10 | 4,225, 4,827 | 0 |
| The router sends a first read to a silent leader; **dropped** | 4,126, 4,821 | 0 |
| With five slow nodes: step 1 against a candidate that has turned slow | 2,892, 4,976 | 13, against 0 |

By this table rule 10 gained nothing, and it was dropped. That was wrong: with 200 accounts instead of 1,800, more reads wait for a write, and 10 reads failed in 12 seeds without it.

The script of K137 failed nothing in three runs on processes, and `onset-9-of-9` nothing in three.
With the final code, 24 noisy seeds of 86,000 calls still fail 1, 4 and 1 with seven, eight and nine slow nodes. Three such calls that were traced had returned to the deposed leader, or had waited for a relay on the node that then won.

## Results

Simulated, ten seeds, no failed call. Cells are the median and the worst seed.

| Case | Write p99.9 in the first second, ms | Limit | Healthy from second |
|---|---|---|---|
| `onset-1-of-9` | 16, 19 | Masked | 1 |
| `onset-3-of-9` | **950, 966** | 1,900 | 2 |
| `onset-4-of-9` | 2,530, 2,556 | 2,700 | 4 |
| `onset-4-disks` | 2,384, 2,462 | 2,700 | 4 |

On processes at a load average of 100, with a healthy write p99 of 57 to 232 ms, `onset-3-of-9` took 1,253, 1,458 and 1,647 ms. No run was on a quiet machine.

With `--archive`, every write has an idempotency key, tails freeze at 512 bytes, and old files are copied at 100 bytes/s. The last three rows then took at most 984, 2,557 and 2,423 ms in six seeds.
A joiner gets its vote before it has the files, and only the slow member's removal waits for them. No run had a really large archive or state, whose copy would add to the move.

A seventh of 63 nodes, one simulated seed per draw. Cells are over 15 s, in ms. Healthy write p99 is 8, and no call failed.

| Draw | 0 | 1 | 2 | 3 | 6 | 9 | 4, 5, 7, 8 |
|---|---|---|---|---|---|---|---|
| Write p99 | 8 | 8 | 8 | 8 | 8 | 8 | 8 |
| Write p99.9 | 15 | 10 | 19 | 563 | 94 | 231 | 9 |
| Floor of two hops | 138 | Healthy | 390 | 1,252 | 704 | 894 | Healthy |
| Reweighting off: p99 | 806 | 804 | 806 | 1,241 | 806 | 807 | 8 |
| Reweighting off: p99.9 | 1,563 | 1,536 | 1,559 | 1,957 | 1,667 | 1,618 | 9 to 10 |

**Healthy clusters.** 300 simulated nodes ran for 30 s with pauses of up to 10 ms on every node, and 0.4 stalls of 50 to 800 ms per second in the whole cluster. That rate was chosen to give about the 5 elections per second of 300 machines.
In the worse of two seeds, protocol version 4, which has none of the five rules, had 4.1 elections and 3.4 vote changes per second, and version 5 had 3.8 and 2.1. So the rules show no cost, and the difference is probably chance.
The limits of 3 and 0.6 are missed under that model, where each stall costs its node's eight leaderships. With the short pauses alone, version 5 had neither in 15 s. Nothing here lowers the churn, and only machines can show its real level.

**Mixed with `ef65440`.** Five of nine processes were upgraded, and three, four or nine then delayed. With a timeout of 10 s nothing failed and every balance was right. The longest writes took 3.0 to 4.8 s, as the rules are off until the raise.

## What remains

- With five or seven replicas, a shard without a fast quorum always has too few fast members, so it takes three hops.
- Three members that stall together for over 120 ms now cost a vote change, where 500 ms were needed. A partition that leaves two members of a shard and three nodes in two zones costs an election when it heals.

## On a quiet machine

Three alternating runs of `e983b27` and `ef65440` on a 32-vCPU VM. Write p99.9 of the first second, in ms:

| Case | `ef65440` | `e983b27` |
|---|---|---|
| `onset-3-of-9` | 6,390, 4,325, 4,555; healthy from second 8, 6, 6 | 946, 954, 959; healthy from second 2 |
| `onset-4-of-9` | Not run | 2,556, 2,556, 2,540; healthy from second 4, 5, 5 |

No operation of `e983b27` failed. So the misses of the second case on processes came from the busy machine.

Three more quiet runs each, after the first landing of the [window for large writes](large-writes.md): `onset-4-disks` took 2,073, 1,909 and 2,056 ms against its limit of 2,700, with no failure.

# Third part

## The last failed calls with nearly all nodes slow

Traces of the three calls that failed in 24 seeds of `onset-8-of-9` showed the first two causes, both in a shard whose takeover began within the onset.

| Cause | Fix |
|---|---|
| The candidate refused a queued write after 300 ms, before the first late frame could raise its predicted latency. The router paced the resend, which arrived 2.2 s later | While most peers have just fallen silent, a leader or candidate keeps a write for 1 s, as rule 9 does for reads |
| The client had asked a node to relay the write, and that node then won. Its embedded router kept trying the old leader, and the client allows one attempt per connection | The client replaces such a relay by a direct attempt |
| Found in 120 further seeds: the one fast node took over 2.9 s after the onset, because every voter's probe of the leader was late | No takeover starts while most peers have just turned slow. The first guess, that a stall kept an ordinary campaign alive, changed nothing |

With the first two fixes, the 72 seeds that had failed 6 calls failed none. With all three, 100 new seeds with five to nine slow nodes failed none, and their longest call took 4,861 of its 5,000 ms.
So the margin is still less than one delay, and a rarer sequence may exist.

**Wrong guess.** A leader waits for its peers to settle, one delay longer than it must. Proposing as soon as a quorum's late frames arrive should have saved that delay. It failed 2 calls against 0,
and raised the first second's median write p99.9 from 5,441 to 6,426 ms. The likely cause is that the early writes make more reads wait for a commit. It was dropped.

**Compare-and-sets have a floor.** A read and a write take 4.8 s, and any other write to the key within 2.4 s wins the race. With Zipf 0.5 on 100,000 keys at 3,000 operations/s,
34.4 compare-and-sets in 15 s are expected to lose twice, which uses up the generator's 10 s. The run that made the scenario drop them had failed 34. Its four `unavailable` results would be reads that this deadline cut off.
No server can help: it cannot know that a read will be followed by a write, and K71 has the proof for `Update`. The scenario has the whole workload again, with that estimate as its limit, and a second load whose every call must end within 5 s.

## Churn

On 300 machines whose hosts were noisy, with an echo p99.9 of 240 ms, a cluster without injected faults had 45 elections and 12 vote changes per second. The limits are 3 and 0.6.

| Cause | Finding |
|---|---|
| 22 takeovers/s | In 80 s, 1,390 shards were taken from 185 different nodes, 74% of them at that node's first stall. So no damper can save more than a quarter |
| 18 returns/s | Each takeover needs one, or the leaders drift: a stall empties a node, and nothing refills it |
| Vote changes for a verdict of Down | A seventh of those that took a vote. The others followed verdicts on the tail, of machines that were slow for seconds |

**Elections have a floor of two per led shard and stall,** as long as a stall is masked. The simulated 300 nodes have 0.4 stalls/s and 8 leaders each, so 3.2 takeovers per second already exceed the limit.
It can be met only on quieter hosts, as in [earlier runs](large-runs.md) with 0.6 to 2.8, or by letting writes wait out the stalls.

The second run on 300 machines had 18 per second. Its logs have 513 elections in 27 healthy seconds:

| Cause | Elections | Could they be fewer? |
|---|---|---|
| Takeovers from 23 stalled nodes | 121, or 4.5 per second | Only by masking no stall. They exceed the limit alone |
| Returns to the preferred leader | 163 | A longer delay postpones them. It saves one only if the same node stalls again before |
| Handovers from [starved nodes](starved-nodes.md) | 148 | Mostly once per node: 215, 142, 33 and 38 in the first four 10 s of load |
| Handovers from overloaded or slow nodes, and others | 81 | They follow the above |

Nothing was changed, and the rate is the known issue K226.

**Vote changes had none.** A shard's only faulty member now keeps its vote for 2 s instead of 0.5, as it already did at 5 and 7 replicas. The others are a fast quorum without it, and a second fault ends the wait.
With 18 simulated nodes, pauses of 10 ms and 0.1 stalls of 50 to 800 ms per second, the worse of two seeds of 100 s went from 152 vote changes to 0, and from 123 elections to 68. Write p99 and p99.9 stayed at 24 and 32 ms.

## Two tests that failed by chance

| Test | Cause in the product | Fix |
|---|---|---|
| `TestOverloadKeepsItsGoodputAndEnds`: a takeover in one seed of twelve | Every false stall in 20 seeds' overloads came 70 to 160 ms after the start. The iterations had grown to tens of ms, and the reported peaks, which at most double, were still at 5 to 17 | A peer that reports a backlog is excused 8 times its peak, up to 96 ms. In 20 seeds, 18 stalls and one takeover became 6 and none. A flat 96 ms left 3 stalls, but excused a backlog of short iterations too, which a test forbids. A stall before the first report of a backlog is still possible, and another placement of the leaders later showed one takeover |
| `TestOnsetOfCellWideDelayKeepsLeaders`: an election in one seed of six | An idle shard could still be handed to the one fast node. Its next write would have met the same delay as a busy shard's | Idle shards obey the limit of 1 s too, except to return to the preferred leader |

## The onset on 300 noisy machines

Their first second had a write p99.9 of 2.16 s, where the quiet machine has 0.95. The event logs showed blocked shards with two and three slow hops, some of them with only three delayed members.
On such hosts, a few percent of the nodes have at any time lost their votes to an earlier fault, or have a mild one. The simulator's onsets had always begun in a perfect cluster. `--earlier-fault` now adds such a node.

| Change | Fourth node on probation, without votes | Fourth node slow by 25 ms |
|---|---|---|
| Before | 1,728 to 1,754 | 2,378 to 2,441 |
| The requested table may promote a member without votes, or rely on one with a mild fault | 1,312 to 1,701 | 1,939 to 2,541 |
| The candidate also waits, for up to 100 ms, for such a member that has refused; and a fast leader does not wait 500 ms for *sustained* | **961 to 985** | **982 to 1,037** |

Cells are the first second's write p99.9 in ms of `onset-3-of-9` with 36 shards, in four seeds. The last two changes were not measured apart; the traces showed one shard for each.
The fast leader waits 40 ms after the last verdict, since a table that relies on the next node to turn slow would cost two hops. The cases without an earlier fault kept their figures.

With the onsets spread over 200 ms and pauses of 20 ms, 23 of 32 seeds take one hop. The others' traces had three patterns.

| Pattern | Longest call, ms | Outcome |
|---|---|---|
| A member granted a rival's pre-vote, and then restarted its own ballot, which forgot the rival. Both raised the term | 3,373 | Fixed: a ballot that starts just after the grant has that rival too. That seed then took 1,643 |
| A takeover is won by a node that turns slow as it wins | 1,880 | Open. **Failed attempt:** letting that leader append the requested change before its first commit changed nothing. The likely cause is that the first leader's conditional vote extends the candidate's log differently |
| A voter turns slow between a takeover's poll and its vote | 1,685 | Open: the vote request has left without a table |

What sets the p99.9 of a large cluster is then the shards with four slow members, at 2.5 s.
Two hops for those would need the predecessor to append the join and the joiner's recovery entry, which a conditional vote may not carry.

## A seventh of 63 processes

Two clusters at a time shared a 32-vCPU machine at 5,000 operations/s each, and kept about 25 CPUs busy, so the machine was not quiet. One run per draw, in ms over 15 s. No operation failed.

| Draw | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Shards without a fast quorum, % | 0 | 0 | 2.0 | 2.0 | 2.2 | 5.6 | 1.0 | 1.6 | 3.0 | 0.6 |
| Write p99.9 | **23** | **22** | 311 | 104 | 516 | 1,344 | 69 | 463 | 614 | **50** |
| Its limit | 15 | 14 | 1,073 | 1,073 | 1,154 | 1,930 | 166 | 845 | 1,375 | 26 |
| Write p99, healthy | 8 | 8 | 13 | 12 | 17 | 19 | 20 | 22 | 18 | 17 |
| Write p99 | **16** | **16** | **24** | **26** | **96** | **111** | **34** | **32** | **31** | **30** |
| Reweighting off, three clusters at a time: p99; p99.9 | 85; 143 | | | 832; 1,597 | | | | | | 819; 1,229 |

The p99 misses 1.3 times healthy in every draw, also in those with no blocked shard. Nine processes with one slow node showed no rise in CPU time or latency, nor did seconds 7 to 15 on 300 machines.
Two draws then ran alone on that machine, at `4ef7526`:

| Draw | Write p99, healthy | Write p99 | Write p99.9, and its limit |
|---|---|---|---|
| 0, with no blocked shard | 4.2 | 4.1 | 6.9, 8.2 |
| 5, the worst | 4.3 | **7.2** | 1,458, 1,930 |

So the shared machine caused the miss in draw 0. In draw 5, 5.6% of the shards are blocked for one to two seconds of 15, which is over half of the 1% of writes that a p99 ignores.

## With an archive

`--archive-seconds 15` first stores 7 million writes with idempotency keys and history. In one quiet run each, the first second's write p99.9 was 967 ms with three slow nodes and 2,556 with four, as without an archive. Nothing failed.

## The hot key at an onset

In the simulated cell of [hot-key.md](hot-key.md), the first second after a delay of the key's leader has a p99 of 184 to 219 ms for the key, and in five of six seeds 65 to 93 for the other operations. One trace splits such a second:
63 ms until the stall timeout of a busy node, 8 for the election, and about 90 until the new leader has committed the 450 writes that had gathered.
The other shards of that node wait only for the first two parts. So the ratio has a floor of 1 plus the drain over the timeout, and is within 1.3 only if the key's shard has over three times the capacity that it needs.

On the quiet machine, at 100,000 other operations/s, that holds. The key's p99 over the other writes', in one run each:

| Case | Reweighted | The fault's first second | After it |
|---|---|---|---|
| `hot-key`: its leader is delayed by 800 ms | 0.8 | 1.1 | 0.7 |
| `hot-key-stalls`: its leader stalls for 20% of the time | 0.9 | 0.8 | 0.9 |

## Three runs of each case

`4d0fbae` on the quiet machine, two clusters at a time. The host withheld CPU time in the third run. Cells are the first second's write p99.9 in ms, and no operation failed.

| With an archive of 3.6 to 6.5 million keys | Runs | Limit | Healthy from second |
|---|---|---|---|
| `onset-3-of-9` | 967, 967, 971 | 1,900 | 2, 2, 2 |
| `onset-4-of-9` | 2,556, 2,572, **2,785** | 2,700 | 6, 4, 4 |
| `onset-4-disks` | 2,196, **3,326**, 2,261 | 2,700 | 4, 5, 4 |

Neither miss was traced. The first fits [the 180 ms of margin](#a-move-keeps-three-hops) on a busy host, and the second is about one more flush.
`onset-9-of-9` failed no read or `Add`, and 35, 27 and 41 compare-and-sets, where 34 are expected. Of the 18 ratios of the two hot-key cases, one exceeded 1.3: 2.1, in the first second of the third run's delay.

**A seventh of 63 nodes ran three times only in the simulator,** at 5,040 operations/s. Cells are the worst of three seeds over 15 s, in ms. Healthy write p99 is 8, and no call failed.

| Draw | 0 | 1 | 2 | 3 | 6 | 9 | 4, 5, 7, 8 |
|---|---|---|---|---|---|---|---|
| Write p99 | 8 | 8 | 8 | 8 | 8 | 8 | 8 |
| Write p99.9 | 18 | 12 | 17 | 604 | 231 | 307 | 12 |
| Floor of two hops | 138 | Healthy | 390 | 1,252 | 704 | 894 | Healthy |
| Reweighting off: p99 | 806 | 804 | 807 | 808 | 807 | 807 | 8 |
| Reweighting off: p99.9 | 1,830 | 1,434 | 1,651 | 2,021 | 1,686 | 1,747 | 11 to 14 |

On processes, only [two draws](#a-seventh-of-63-processes) have run alone, once each, and one missed the limit for the p99. No floor explains that miss.
