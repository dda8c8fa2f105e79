# An old disk lost writes after a truthful `trust-disks`

**Found by** an independent model-run test of the [fix for old disks](k2-old-disks.md). Commit 6a4e5e2 has it too.

n1 moves to a second machine beside two dead nodes, and the operator vouches for it. Later the old disk returns to the first machine, whose marker verifies it, together with the two dead nodes. They overrule n2 and n3, and the writes are lost.

**Wrong guess.** That there is no fix, because the three have exactly the state of a process restart beside two dead voters. An independent model-run reading showed that this holds only if n2 and n3 are wholly silent:
with 3 s flushes and no link to n1 they answered, and 48 of 48 writes were lost. And for silent voters it only proves that the *return* cannot be made safe. The mistake is earlier, in the trust.

## Cause 1: trust without a fence

"This disk is current" does not imply "no other machine takes its copy for current", and the command took one for the other.

**Fix.** The data directory lists the hosts on which it was used since it was last verified. A node accepts trust only once each is fenced:

| Earlier host | Fence |
|---|---|
| Same machine ID, hostname and hardware, another boot | The operator passes `--rebooted`: see [below](#an-identical-clone) |
| Same boot, another runtime directory | The node removes that marker, and refuses while a process has it locked |
| Any other | The command fails and names it, until the operator passes `--fenced NODE` |

`clear-lost-state` had the same hole. On an unfenced disk it now clears the marks and leaves the disk unverified, so a cluster that is moved whole still starts with that one command.
[Later](k205-trusted-observed-voter.md) both commands stopped verifying any disk.

An independent model-run test lost 16 of 16 writes through two holes in the first version. A directory of an earlier release has no list, which I had read as "no earlier host"; it now means an unknown one.
And a clone of a virtual machine keeps its machine ID and hostname, so the firmware's UUID and the devices' addresses now count too. A clone that keeps even those cannot be told from a reboot.

A marker that expires was rejected: every long stop beside a dead minority would need the operator, and a paused process needs no marker.

## Cause 2: silence was one coordinator's view of flushed replies

A refusal waited for the voter's flush, and a voter that n1 could not reach was silent to it, whatever n4 and n5 had heard.

**Fix.** While a recovery is late, members exchange the latest committed position that they know of, without a flush, and relay it. A replica that is behind it neither leads nor coordinates reads.
It remembers that after the source has died, until it restarts or the operator trusts the disks again. If the source missed the commit, it sends the entries instead, and the lineage check does the rest.

| Rejected option | Why |
|---|---|
| Wait for any voter with a longer log | A stalled disk with an uncommitted tail would block a healthy quorum |
| Report the known position as the replica's own, like a tombstone | The old disk would seem to have the entry that supersedes it |
| Send the messages only at version 4 | Version 3 needs them most. They travel inside a `Handover` that released versions ignore |

## Tests, cost and limits

`test/moved_disk_linux_test.go`, `replica/recovery_query_test.go` at both versions, and four mutants. The tests on one machine stand in for a second by editing the list of hosts.

A move beside dead voters needs one more step, as does a reboot without `/etc/machine-id`. A late recovery sends 5 small messages per second to each member.

After a false `--fenced`, writes are still lost if no voter that has them is heard, or if the old process was only paused and the two others never restarted. The same holds for a second container on one kernel whose marker this one cannot see,
and for a host that could not write the list because the disk was full.

## An identical clone

No node can decide this alone, because both points of decision have two histories that look the same.

| Decision | Must proceed | Must not | What the deciding processes see |
|---|---|---|---|
| n1, n2 and n3 accept `trust-disks` | The machine of n1 has rebooted, and n4 and n5 are dead | n1 runs on a clone with all its identifiers, and the original is unreachable but has kept its marker | The same disk, identifiers and command, a new kernel boot ID, no marker, and silence from all else |
| The original n1, n4 and n5 serve | Their processes restarted, and n2 and n3 are dead | The clone has committed writes with n2 and n3, which are now silent | The same three disks and markers, and silence from all else. The clone could reach none of them, so it left no trace |

Refusing at the second ends the recovery from process restarts beside a dead minority; `--recovery-timeout off` makes that choice. Clocks do not help, since the first column allows any downtime.

**Wrong guess.** That a mandatory flag at the first point would only repeat the operator's word. An independent model-run reading pointed to cause 1: "current" and "fenced" are two statements, and the node made the second one itself, without proof.

**Fix.** An earlier boot with the same identifiers stays in the list of hosts. `trust-disks` refuses until the operator passes `--rebooted`, and `clear-lost-state` leaves such a disk unverified.
One flag covers all nodes, and the command prints equal refusals once. It does not cover a node whose identifiers have changed, so a move that the operator forgot is still refused by name.

**Rejected.** `--fenced` for every reboot. After a power loss it needs 300 names, and a wildcard would cover the moved nodes too.

**Test.** `TestRebootedDiskIsTrustedOnlyOnceOperatorRulesOutClone`.

**Cost and limit.** One more flag after a reboot beside dead voters. A false `--rebooted` loses writes like a false `--fenced`.
