# K424: the removal of a node waits for another member

**Open. Found** by an independent model-run test of the fix of K420.

**How it shows.** `wqkv node replace n5` does not end while n1 is at its disk limit and lacks files, although the successor has every file. Nor does it if a member dies during the move, until that one is replaced. The shards serve, and the command names the member.

**Cause.** Since K420, a former member keeps its files until every limited or dead member has had the archive. `isExempt` cannot tell the successor, for which that is needed, from an old member.

**Why the fix of K420 stays.** Without it, files lost copies. A correction must know which member succeeds which, and changes when copies are deleted. It has not been tried.

**Test.** `test/knownissues/limited_member_blocks_replacement.py`.
