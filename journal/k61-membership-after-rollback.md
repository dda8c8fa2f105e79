# K61: after a rollback, `node add` succeeded and added nothing

**Found** by an independent model-run test that started all nodes from disk copies of different ages.

**Cause.** The system shard had lost a version of the map that other nodes kept. `changeMap` committed another map under that number, which every node ignored.
The next change would have published that branch, and undone the lost one.

**Fix.** A change builds on the local map unless the committed one is newer. If the node has another map after the commit, the change, which is idempotent, runs again on that.

**Test.** `TestMembershipBuildsOnAMapThatTheSystemShardLost` requires both the lost change and the new one.

**Not covered.** A node that alone has the lost version, and is down during the change. `recover clear-lost-state --all` needs every node, so the runbook's procedure excludes that.

**Cost.** None.
