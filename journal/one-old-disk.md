# One old disk

## The problem

Five replicas. n4 and n5 are killed, n1's files are imaged, a write commits on n1 to n3, n2 and n3 are paused, the image goes back
in place, and n1, n4 and n5 start. After the recovery timeout, rule C took the three for a quorum and served the old balance. No witness
could help: the nodes that had seen n1's later flushes were the silent ones. `TestOneOldDiskLosesNoWrite` returned the old value after
5.75 s on the code before this change.

## Options

| Option | Result |
|---|---|
| Always wait for every voter (`--recovery-timeout off`) | Safe, but any restart beside a dead node that the quorum needs blocks the shard |
| Narrow rule C, with no verification | Safe. A process restart beside f dead replicas still blocks, and that is an ordinary day |
| Narrow rule C, and verify the disk against the machine's memory | Chosen. Only a *reboot* beside f dead replicas blocks |
| Count a verified replica under rule A | Would end the 5 s wait, but makes every answer depend on the marker. Kept as the mutant `verified_replica_counts_under_rule_a` |

The narrowed rule is arithmetic: the absent votes plus those of any one unverified replica stay below W. So against one old disk, the
timers no longer matter at all. That made the changes under "Silence" safe.

## The marker

The marker lives in `storage`, since only `Replay` and `Append` need it, and the simulator gets it for free: it is a struct, which a power loss zeroes.

**How to say "last written by the same boot".** Three ideas failed on paper.

- A boot ID in every batch needs a new batch format, which the first release cannot read after a rollback of the binary. The manifest has
  unused bytes that this release ignores and overwrites with zeros, which is exactly right: a run of the old binary makes the disk unverified.
- A hash of the last batch does not identify a history. Two forks can end in equal batches.
- One ID for a whole line of verified boots removes the crash window at start, but verifies a fork: a batch reaches the disk and not the
  marker, the node restarts from the image before it and writes another batch with that sequence, and the first disk returns
  (`TestForkOfEqualLengthIsUnverified`). So each boot has its own ID, and the marker accepts the previous one until the manifest is updated.

`Replay` must also raise the marker. A batch that reached the disk just before a kill is acknowledged by the next process without any flush
(`TestMarkerCoversBatchThatOnlyReplayFound`).

**Cost.** The update is one store to a shared mapping. `BenchmarkAppendOverhead` flushes empty batches to tmpfs; µs per flush, alternating:

| | Runs |
|---|---|
| As built | 5.6, 4.9, 5.5 |
| Without the marker | 5.2, 5.1, 5.3 |
| Without the path lookup of [missing files](missing-files.md) | 2.2, 1.9, 1.8 |

The marker is below the noise. A full tmpfs would raise SIGBUS at the first store, so the page is allocated by a write when the file is opened.

**Former clusters** leave their files, 4 KiB each. I first let them stay, until 40 minutes of tests had left 3,914. No age tells such a file from that of a
node that was stopped a moment ago, since a store through a mapping need not change the modification time. So old, unlocked files are removed only once there are over 1,024.

## Idle witnesses

A peer flushed the numbers that it had seen only with records of its own. Flushing whenever a number rises would never end, because that
flush raises the peer's own number. So a batch without records takes no new number, and an idle peer writes one at most every 200 ms.

## Silence

After a restart of all nodes, two more faults blocked every shard. Both process tests time out after 60 s with the old timers, and pass in 6 to 7 s now.

- *One dead node, and one that crashes every 3 s.* Each new boot ID restarted all timers, so the dead node never reached 5 s. Now only the
  restarted member waits, before it counts toward the threshold. That was not enough: if the crashing node has the longest log, it refuses
  every candidate and never lives long enough to win. So a member that keeps restarting is silent.
- *An empty node that cannot store its snapshot.* It rejected every append, so it was neither accepting nor silent. A rejection no longer ends silence.

My first test also required progress after a *power loss* with one dead node and a crashing one that is hardly ever up, or has the longest log.
That is wrong: those are two absent voters beside unverified disks, and the longest log may have the write that an old disk forgot. Such a shard names both nodes and the override.

The wait for witnesses counted ticks of 20 ms, so that a pause makes no peer silent. With 14,000 replicas on a node the ticks came late and the
wait stretched. It now counts elapsed time, and at most a tenth of the timeout per tick. A restart of 6 of 7 such nodes took 20 and 9 s, against over 25 and 20 s, on a noisy machine.

## Evidence

The simulator used to exclude a rollback without a sign whenever the recovery timeout was on. It now allows one node's, and has a fault that
lines up the schedule above. With the mutant `rule_c_ignores_verification`, seeds 802, 879, 1075 and 1981 were among the first 2,000 that failed,
with stale reads and a second commit at one index. Its operator runs the override only when a replica names awaited voters, so a
shard that is blocked without saying so fails the liveness check.

Two scripted tests rebooted a node beside two dead voters and expected an answer. They now restart only the process.

## The marker in containers

The runtime directory had to be private, which refused a Kubernetes `emptyDir` (root, mode 0777). A private subdirectory would have given the marker two possible paths,
and a stale file at the other one. Now the file is checked instead: its owner, mode and link count, and no symbolic link.

Nothing tells a process that its tmpfs will end with the container. So the node reports the effect: it stores the kernel's boot ID beside its data, and a marker that
is new within one boot sets `wqkv_flush_marker_missing`. This was tested by deleting the file, not in a container.

## A late witness undid the operator's command

After a rollback of all disks, `recover clear-lost-state --all` once ran 35 ms after the node with the newest copy had started. The logs of three
other nodes show the mark set, cleared, and set again within two batches, by that node's witness reply. A shard with those three replicas stayed down.
The reply describes the disk that the operator had just accepted, and would have been cleared had it arrived earlier. So the command now ends
the comparison and raises the flush number, as the end of a recovery does.
