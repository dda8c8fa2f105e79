# K530: a trusted copy from before its original's shutdown intent lost writes

**Found by** the independent model-run test that fixed [K452](k452-reboot-does-not-fence.md), as the remainder of that fix.

**How it showed.** X is copied while all five nodes run. D and E die, and the original serves for 8 s with A and B. SIGTERM leaves a shutdown record on it, and A and B die.
The copy, D and E get `trust-disks --rebooted --fenced X`, and take writes. Later the original serves with A and B alone. On real processes 4 of 4 keys lost a write, and none with commit `cc1d362a`.

**Cause.** `--fenced` declares a reboot, which ends a flush marker but not a record. The copy precedes the intent, so nothing on it limited its trust.

**Fix.** An unverified disk that is named in `--fenced` refuses the command unless it has `--no-images`. The error names the cause, and what to delete first. The same steps now lose 0 of 4.
The check applies once the node requires protocol version 6 of its peers, which precedes the raise. No quorum rule or format changes.

**Options that failed.**

| Option | Why not |
|---|---|
| Count the disk like an intent with unknown witnesses | The other trusted members must then meet every write quorum by themselves. With R = W they are a quorum without the disk, so a refusal does the same with no new rule |
| Accept a fenced disk beside the witnesses of its own intent | The original can have replaced that intent since |
| Refuse only if the node sees another machine | The operator can know of a clone that the node cannot see. A node that sees one needs `--fenced` anyway |
| Refuse at version 5 too | No record exists there, and the command of `cc1d362a` cannot send `--no-images` |

**Cost.** Every use of `--fenced` for an unverified disk needs one more flag, also a power loss of containers that cannot recognize their machines. The command fails even if the other nodes are a quorum, whose shards then serve.
`--rebooted` alone is unchanged. The tests that used `--fenced` for a true declaration got the flag, and `TestPlannedRebootBesideDeadVoters` now uses `--rebooted`, so that it still tests the record.

**Tests.** `TestFencedDiskIsTrustedOnlyWithoutOriginal` with a mutant, and `TestMovedDiskIsTrustedOnlyOnceEarlierMachineIsFenced`.
The exhaustive model now has copies (`TestTrustedCopiesHideNoWrite`, with `WQKV_LARGE_MODEL`). It finds no loss in 1,409,064 and 1,549,968 states, for fenced early copies and for copies with an intent.

## What remains

**K531: a clone that neither the node nor the operator names.** It has all identifiers of its original's machine, or runs in the same boot of the same kernel. The steps above without `--fenced` still lose 4 of 4.

No rule can prevent that and keep both of these histories:

| History | Must |
|---|---|
| All nodes lose power, X, D and E return, and the operator passes `--rebooted` | Serve. It is the ordinary procedure |
| D and E die, and X reboots after SIGTERM beside A and B | Serve. It is [K16](k16-planned-reboot.md) |

The clone, D and E have the disks and messages of the first. The original, A and B have those of the second. So only the removal of the records, or `--no-images` after every power loss, closes it.

The guarantees of `cc1d362a` asked for each node's "latest disk", which a copy is not once its original has flushed more. That commit too lost any write that the original acknowledged with A and B meanwhile.
But its runbook asked only to power the original off, and was safe if the original had been idle. So K531 is a regression, and keeps its row.

A fenced copy from before the raise also passes while it has not learned of the raise. It learns from the first cluster map of a peer, so the command must precede that, or all running nodes must have missed the raise. That case was not run.

## Review of the shutdown intents

A second independent model-run test found no lost write in them: none in the model, in 1,500 simulator seeds with `-outages`, or on real processes. A rollback to `cc1d362a` at version 5, after SIGTERM beside dead voters, opens the directories and serves after `trust-disks --rebooted`.

The change of `TestOneWitnessSufficesForFlushMarkerOrTrust` is right. If a witness with an intent may accompany a trusted disk, as that test had expected, the model loses a write with two copies. The test still needs one witness to suffice.

One procedure of `cc1d362a` needs another step. D and E die, and A, B and X lose power. With A, X and D, or X, D and E, `--rebooted` served at that commit. It now needs `--no-images`, as do A, X, D and E.
The command printed that, but exited with 0 while no shard served, which is [K532](k532-trust-without-witnesses.md).
