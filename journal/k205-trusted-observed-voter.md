# K205: two old disks hide writes beside a trusted voter that was stalled

**Found by** a model-run reading of the [rule for observed voters](k127-power-loss-with-all-voters-up.md), whose journal named the limit. On real processes 16 of 16 reads missed an acknowledged write, and none without the stall.

**How it shows.**

1. The disk of n5 stalls. n2 and n3 start on second machines, and the first ones stay on. Writes commit on n1 to n4, with n5 observed.
2. All five stop, and n5 reboots. The operator runs `recover trust-disks --rebooted`, which only n5 answers. Its disk is current.
3. The first machines of n2 and n3 return with their disks and flush markers, and serve with n5.

**Cause.** The commit relies on n5 staying unverified until it has the entries that name the second machines. The operator's word ends that.

**Wrong guess.** That no node can decide it later. n5 has no record of step 1: its disk was stalled, and its marker is gone. At step 3 the three have the state of a history without step 1, in which they must serve. So only step 1 seemed able to wait.
But the fault is in step 2: a true statement about n5 completed a quorum with two disks that nobody had vouched for.

**Failed attempt.** Rule C allowed for a minority of old disks also beside an observed voter. Step 1 then waits, and nothing is lost. But identical clones look like reboots, so K127 returns whole:
a power loss or two reboots beside one stalled, full or failed disk stop the shard, and eight tests of that fail. The operator would end each such outage with `trust-disks`, which risks more. It was not kept.

**Not built.** A node that knows that its disk has changed machines could say so in a new flag, and count as possibly old even then. That leaves identical clones, and restores the wait for containers whose identifiers change.

## Fix: rule D

The command sends one random ID to every node that answers, and verifies no disk. Members with the same ID that have the threshold among themselves proceed without the silent voters.
`clear-lost-state` verified a fenced disk too, and had the same hole. It now only clears the marks: with every voter up, rule B needs no more.

| How a coordinator learns who has the ID | Result |
|---|---|
| A field in every reply, or in the frame header | Needs version 5. The version cannot rise beside a dead node, which is when the command is needed, so a cluster in mid-upgrade could only go back to the unsafe release |
| The command lists the boot IDs of all replicas | Two rounds, and shards times members entries |
| **In the recovery queries** (chosen) | They already flow while a recovery is late, and have an unused field that the previous release ignores. Only a member with the same ID sends the new reply. Nothing changes in a healthy shard |

The command has a new method, because the previous release would ignore an ID in the old one and verify its disk. Its nodes answer "unimplemented", which the command reports.

Three more cases were found on paper. Each has a schedule and a mutant.

| Case | Answer |
|---|---|
| n2, n3 and n5 are trusted, and n5 is still recovering. n2 and n3 are then replaced, and a commit observes n5. The first processes and n5 have one ID | A trusted replica marks its replies as unobservable. It starts a new incarnation if a quorum must observe it |
| The same under a leader of the previous release, which ignores the mark | Below version 5 the replica answers only a leader that has shown its ID. After the recovery timeout it gives up the trust instead |
| A trusted process is replaced after the command, and resumes. The old rule exempted it from the lineage check for its whole recovery | Only the entries that the coordinator had when the command arrived are exempt |

**Failed attempt.** At first the replica gave up its trust at the first append of an unknown leader. A blocked leader retransmits more often than it queries, so the command undid itself, and two scripted tests timed out.

**Tests.** `trust_test.go` in `replica`, `engine` and the simulator, which runs both orders of trust and replacement on every 40th seed; `test/trust_linux_test.go`, also beside the previous release; `mutants_trust_test.go`.

**Cost.** Trust no longer survives a restart of the process, and a node that missed the command needs a repeat of it. After `clear-lost-state` beside a dead voter, a shard needs `trust-disks` too.

**Remainder.** A false statement still loses writes: see [the proof](k128-trusted-disk-returns.md#an-identical-clone). It is a stated assumption of guarantee 7.

## Independent check of the remainder

A model-run reading checked rule D and the claim that no design survives a false statement. It found no loss under a true one.

**The proof holds** for `--rebooted`, and for `--fenced` by the same two histories. For an old disk it is [that of a reboot beside dead voters](k16-reboot-beside-dead-voters.md): the nodes that answer are equal in both.

**The stated assumption is slightly wider than the proof.**

| Part | Verdict |
|---|---|
| "No node can tell a true word from a false one" | Too strong, and reworded. A replica that has heard of a committed entry which no trusted member has can tell, and the command overrules it on purpose: that is how an operator accepts the loss |
| Every node that answers, and not only the members of the later quorum | As wide as needed: the operator cannot choose that quorum |
| No node is moved or replaced while the command runs | Not covered by the proof. Each coordinator exempts the incarnations that its log has when its own grant arrives. A first round that fixed log positions could remove the clause; it was not built |

The last clause lasts until the grants have arrived. A node that pauses between its status reply and its grant is reported as unconfirmed, and can still take the grant when it resumes. That was found by reading, and not reproduced.
