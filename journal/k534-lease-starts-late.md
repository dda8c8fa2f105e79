# K534: the lease of an abandoned backup starts late (open)

**Found by** the simulator, in seed 433756, the only failure of 40,000 seeds. Three replicas kept a merged file for 90 s, where the others deleted it after the lease of 30 s. No answer was wrong.

**Probable cause.** Apply reads no clock, so a renewed lease starts at the next `Shard.expireSavepoints`. `BeginApplyJob` calls that only if it finishes the job itself, and not if another caller of `getStore` has.
In the trace the deletion came 30 s after the shard's next entry, a minute later. The mechanism was read in the code, and not confirmed by a change.

**Not attempted.** A flag that survives the job's end should do. Calling it on every tick would also end the savepoints of idle shards, which now last.

**Test.** `test/knownissues/abandoned_backup_keeps_files.py`, which any change of the schedule can hide.
