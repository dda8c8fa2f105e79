# K66: writes failed across a cut between two zones

**Found by** an independent model-run test of the replication core.

**Symptom.** Zones a and c could not reach each other, and every shard served. Yet 37 writes through a or c failed in 25 s.

**Causes.** A route that named a cut-off follower discarded every hint for the real leader, because the follower was healthy and the leader had failed. And relays were chosen by rotation, so each cut-off one kept a write for 2 s.

**Fix.** A hint is accepted once the presumed leader has refused the write. A write is relayed only through the follower that last redirected one to the leader; a follower does so only while it reaches the leader.

**Failed attempt.** Preferring that follower but falling back on any other, when it was busy with a discovery attempt or had to be pinged first, still failed 3 to 7 writes per run.

**Test.** `TestWriteIsRelayedThroughTheReplicaThatReachesTheLeader`. On real processes, three runs of about 2,400 writes had no failure.

**Cost.** A relay can wait for one more discovery attempt.
