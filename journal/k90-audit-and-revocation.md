# K90: a restore left no audit line, and a denied name kept a connection

**Found by** two independent model-run tests of the gateways.

**Symptom.** No node's log named the certificate that restored a backup. A connection that had only read `/metrics` or a health check stayed open after its name was denied.

**Cause.** Only HTTP paths that require `admin` were logged, while a session requires `read` and checks each command itself. The deny list closed only admitted connections, since no other had a recorded name.

**Fix.** A session of an admin certificate logs its first command of each kind that needs the role; every one would be a line per restored batch. A connection's name is recorded at its handshake.

**Tests.** `TestAdminCommandsOfASessionAreLogged`, `TestDenyListClosesConnectionThatWasNeverAdmitted`. **Cost:** none.
