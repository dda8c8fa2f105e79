# K303: the commands of `ef65440` were accepted, and gave wrong results

**Found by** an independent model-run test of the operator's tools.

**How it showed.** That release's `backup` and `restore` lost `require_first_sent_at` and canceled captures, so a resend or a canceled `Capture` applied.
Its `status --check` approved wiping every copy of an archive file. Its forms of requests still had K7 and K8.

**Cause.** A node accepted protocol version 4, and refused its commands by a list of what they would omit. Each new piece of state had to be added to that list, and several were not.

| Option | Result |
|---|---|
| Complete the list | It would be incomplete again after the next change |
| **Refuse version 4, like the versions before it** (chosen) | An upgrade from `ef65440` goes through `cc1d362a`, or stops all nodes |

**Fix.** `protocol.Oldest` is 5, so the map and every framed connection are refused with HTTP 426. Package `oldapi`, its counters and the list are deleted. A frontend refuses an old form itself, and a node refuses one that a proxy of `cc1d362a` has marked.
A backup never has an earlier format version than its shard.

A directory of version 4 still opens, and runs by those rules until every node is up. It accepts only peers of this release, since a node of `cc1d362a` would pass on what this one refuses.
`api_version` remains as the record that the operator has chosen a retention, and 4 can no longer be set.

The `status` of `ef65440` sends no version, and its request has the same fields and headers as that of `cc1d362a`, so a node cannot refuse it. So a member that is fetching the archive is no longer listed in `ready`, a field that every release's `--check` reads.

**Remainder.** An earlier `--check` does not know that a former member keeps the files of a substitute, so `--without` that member can pass.

**Cost.** A cluster of `cc1d362a` must end its use of the old forms before its upgrade. `--max-protocol-version 4` is gone, and with it the test that restored old backups into a new cluster of version 4.

**Tests.** `TestRefusedReleaseIsUpgradedByStoppingAllNodes`, `TestNewClusterRefusesOldFormsOnEveryPath`, `TestBackupNeverHasEarlierFormatThanItsShard`, `TestMemberThatFetchesTheArchiveIsNotReady`.

**A gap**, found by an independent model-run test of the upgrade. The fix relied on the refusal of the map. In a mixed cluster, a node of `cc1d362a` serves the map and the snapshot, and an upgraded node then served
the `export` of `ef65440`, whose rows lack the held money. A node now refuses every `ReadShard` without `format_version`, which `TestBackupNeverHasEarlierFormatThanItsShard` checks.
