# K218: three messages suggested `trust-disks` without `--rebooted`

**Found** by a model-run review of the messages.

**How it showed.** The alert, `status` and a shard's error said to run `wqkv recover trust-disks`. After a reboot, the usual cause of that wait, every node refuses that command, and only then names the flag.

**Cause.** [K128](k128-trusted-disk-returns.md) added the flag, and changed only the manual and the command's help.

**Fix.** The three messages have the flag, and the condition that it declares.
A script then compared each subcommand and flag in the messages, the manual, the examples and `deploy` with the output of `--help`, and found no unknown one.

**Tests.** The tests of the error and of `status` now require the flag. **Cost:** none.
