# K214: a cut-off node counted the anchor's suspension, and expired holds early

**Found by** a model-run reading of [k192](k192-inherited-bound.md), and reproduced on real processes.

**Symptom.** Two of five nodes were cut off, and the monotonic clock of a third stopped for 20 s, as in a paused virtual machine. Holds of 30 s opened afterward, the three nodes rebooted, and the partition ended.
27 of 40 holds had expired after 20 s. With a one-way partition and a restart without a reboot, 11 of 40 had.

**Cause.** A bound on the anchor's clock assumes that the clock runs. Nodes that exchange readings with the anchor notice that it has stopped, and the others kept a bound that was 20 s too high. The highest bound won.

**Fix.** From version 4, the rule for inherited bounds holds for all: a bound is valid only if a reading has confirmed it at most 500 ms before the last `Advance`. There were four ways to an old bound.

| Source | Now |
|---|---|
| A reading from before the partition | Invalid once later readings are logged |
| A one-way link, whose low readings looked like delayed ones | A reading that is over 500 ms below the bound confirms nothing |
| A peer's bound on the restarted leader's previous process | Unused, since it has no age. The leader has its inherited bound, or queries the members |
| A replica that never heard the anchor, and counts from a logged reading | It counts from the latest one, and gives no reply from an older one |

Version 3 is unchanged, since it has neither the query nor the gaps that protect a `Capture`.

| Rejected option | Why |
|---|---|
| `CLOCK_BOOTTIME` as the anchor's clock | It can stop too while a hypervisor pauses the machine |
| The anchor moves its clock forward when its peers show that it had stopped | One peer with a fast clock would expire holds |
| Limit an old bound by the wall time | A paused machine's wall clock stops too, so the logged time can have the same error |

**Tests.** `suspended_anchor_test.go`, and four mutants. On real processes, 0 of 40 holds expired early in each of three variants.

**Cost.** If all nodes that heard the anchor reboot, and the only survivors were cut off before, the outage is not counted. Those survivors see the same as after a suspension.
In a scripted schedule with an outage of 10 s, a hold expired 12.1 s late instead of 0.1 s. It spans a [gap](k48-outage-not-counted.md#unreachable-survivors), so the wall clocks decide its `Capture` and its backup.
Seven other schedules of pauses, partitions and restarts expired it within 0.11 s, and 0.13 s before. A shard without holds sends no query, so its keys stay longer by the outage if the rebooted anchor leads it again.

**Limit.** A stopped clock is outside the 0.1% that the promise assumes, and two windows remain by a reading of the code. A hold can start within 500 ms of the anchor's running time after a cut-off node's last reading, with the anchor ending before the next `Advance`.
And a resumed leader that is not the anchor can start one before it has read its peers' frames.
