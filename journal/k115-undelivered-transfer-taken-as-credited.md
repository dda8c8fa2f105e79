# K115: a backup took an undelivered transfer as credited

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a rollback, a transfer of 100 waited on a stopped link. A backup from before the reset restored it as applied, with nothing credited. The command of 8f30b3f did so without a warning.

**Cause.** The source knew that the transfer was undelivered, but its stream omitted that, and the sequence lay below the destination's floor.

**Fix.** The stream has each transfer's suspension, and an undelivered transfer stays in transit. It is in doubt instead if the destination has entered a later epoch, since the source may then have lost the reset that delivered it.
A node refuses a shard with a stopped link to a command that does not read suspensions. Older nodes do not send them, so there the transfer is listed as in doubt and resolves as `expired`.

**Tests.** `TestJoinKeepsUndeliveredTransferInTransit`, `TestOlderCommandsGetLinksThatTheyReadCorrectly`.

**Cost.** One byte per unsettled transfer. Older commands make no backup or export while a link is stopped.
