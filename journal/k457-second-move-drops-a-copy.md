# K457: a second move deleted a copy that the first one's successor still lacked

**Found** by an independent model-run test of the fix of [K424](k424-removal-waits-for-other-member.md), which caused it.

**How it showed.** n6 was added to five nodes, and turned limited before it had fetched its files. During `wqkv node remove n5`, 15 of 27 files fell to four copies. Before that fix, none did.

**Cause.** In a shard that n6 had taken from n1, the removal returned n1 in place of n5. So the copy that n1 kept for n6 replaced that of n5. But n6 had been intended beside n5, and was excused from its release.

**Options.** The leader could tell whether the returning member has kept its files, but a new leader cannot. The map knows only that it may have.

**Fix.** When an earlier member returns, its possible successors are no longer co-members of any node that has left.

**Cost.** After such a return, a removal also waits for a limited or dead member that joined after the returning one had left, unless that member has had the archive.

**Tests.** `TestSuccessorOfAReturningMemberIsNoCoMember`, with a mutant.
