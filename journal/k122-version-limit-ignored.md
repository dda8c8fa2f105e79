# `--max-protocol-version 2` was ignored on directories of version 1

**Found by** an independent model-run test of upgrades: the nodes started, and the cluster was at version 3 after 6 s, with no way back.

**Cause.** A node with a map of version 1 [requires version 3 of its peers](upgrades.md#dropping-version-1), and that requirement overrode the operator's limit.

**Fix.** The node refuses to start, before it binds the directory, and names both ways on. Honoring the limit would admit peers that pass new commands to nodes of version 1.

**Test.** `TestDirectoryOfVersion1RefusesVersionLimit2`. The fix costs nothing.
