# K120: after `reset-links`, `backup` and `export` of 8f30b3f failed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** On a healthy cluster, both commands said that the shards did not conserve money.

**Cause.** An inbox enters a new epoch only with its next credit, and that release knows no epochs.

**Fix.** For such a caller, a node presents its inboxes in its own outboxes' epoch. If the two ends of a link are in different epochs, the caller still finds a mismatch and fails; a shard whose reset spared a link refuses it with the cause.
Removing the epoch from the sequences was the first idea. After an interrupted reset it could match a new transfer with an old answer.

**Test.** `TestOlderCommandsGetLinksThatTheyReadCorrectly`.

**Cost.** None for current commands.
