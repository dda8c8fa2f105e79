# K452: a reboot no longer fenced the earlier machine of a moved disk

**Found by** an independent model-run test of [shutdown records](k16-planned-reboot.md), which caused it.

**How it showed.** D and E are dead. X is paused, and its disk is copied to a second machine. A and B fail. The operator reboots the first machine, as `trust-disks` asks, and its SIGTERM writes a record with the witnesses A and B.
D and E return, are trusted together with the copy, and commit a write. Later the first machine serves with A and B, without that write. Before the records it waited, as a rebooted node.

**Cause.** The proof takes a trusted disk without a record for one of which no valid record exists. That fails if the original ran on after the copy, even if it flushed only the record.

**First attempt: a weaker promise.** The declaration was extended to say that such an original is never started again, since no rule of the quorums can tell its return from a planned reboot.
A second independent model-run test rejected that. On real processes, the procedure in the runbook of commit `cc1d362a` lost 4 of 4 acknowledged writes, and none with that commit.

**Wrong guess.** That the copy must look like a disk whose original lost power and can write no record. The original decides whether it writes one, and can announce that on its disk beforehand.

**Fix.** While its shard would need a record, a replica flushes a *shutdown intent* with the witnesses. It writes a record only if those have answered after that flush, and the record names them all.
A trusted, unverified disk reports its intent, and counts under rule D like one with a record: beside all its witnesses, or beside one that has neither. `--no-images` discards the intent, and now also covers originals.

So a trusted copy has the intent, and its quorum meets every quorum that relies on the record. Or it lacks the intent, and its original has since run beside a write quorum, where it could acknowledge any write.
An operator cannot know that such a copy is the latest disk.

**What remains.** If that original happened to acknowledge no write, commit `cc1d362a` was safe, and this release is not. With a copy from before D and E died, an original that then served for 8 s without clients, and the steps above, 4 of 4 keys lost a write, and none with that commit.
Nothing on the copy can show a record that is decided later. Only the removal of the records, or `--no-images` for every bare quorum of trusted disks, would close that. [K530](k530-trusted-early-copy.md) requires that flag with `--fenced`.

The change only withholds records and trust, so it admits no new quorum.

**Rejected.** A record only if the witnesses answer after the SIGTERM. They can fail just afterwards, and the survivors could no longer be shut down in turn.

A first version took the health monitor's echoes for answers. Those discount a pause of the process, which is when a disk is copied.

**Cost.** One record and one flush when voters die, and when they return. A planned reboot within about a second of their death waits for them.
If a node crashes beside dead voters, and those return in place of its witnesses, `trust-disks` needs `--no-images`.
`TestOneWitnessSufficesForFlushMarkerOrTrust` had expected that to serve with a rebooted witness. Two copies lose a write in that way, so it now keeps the witness running, and a new test expects the wait.

**Tests.** `engine/shutdown_intent_test.go` and seven mutants. On real processes the copy's shards wait, also if the witnesses fail after the shutdown.
