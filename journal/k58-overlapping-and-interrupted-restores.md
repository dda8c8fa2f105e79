# K58: a second run of a restore fenced the live cluster, and an interrupted one misreported it

**Found by** an independent model-run test of backups.

**How it showed.** A suspended run continued after another had finished. Its `Fence` expired the request IDs of 50 of 50 acknowledged writes, and it said that the cluster refused clients.
SIGINT during the last step gave the same message while 26 of 200 keys were served.

**Cause.** A shard applied a `Fence` in any phase, and the command had one message for every failure.

**Fix.**
- The leader refuses a `Fence` unless its store is restoring and no `Restore` is unapplied. `Store.Apply` is unchanged: the first release logged every `Fence` outside a restore phase, so ignoring one there would change replays.
  The refusal is an error and not a success without effect, since a deposed leader that has not seen the restore begin would otherwise leave a shard without its fence.
- For older nodes, the command takes the fence's time first and then checks the phases, so a late `Fence` has a time from before any shard opened.
- After a failure the command asks whether another run has finished, and then finishes or reports `already_restored`.
- The last step continues for 5 s after a signal. If it fails, the message says that some shards may serve and that only a repeat is safe. Its phases are now checked.

Shards are separate consensus groups, so they cannot open at one instant. All have their whole data before the first opens.

**Tests.** `TestLeaderRefusesFenceOutsideRestore` with the mutant `fence_ignores_unapplied_end_of_restore`; `TestRestoreRuns/overtaken_run` and `/cancellation_once_a_shard_serves`.
`TestRolesApplyToEveryInterface` used a `Fence` on a live shard as its admin command, and now expects that to be invalid.

**Cost.** One more round per restore. A failed or interrupted run can take 5 s longer to exit.
