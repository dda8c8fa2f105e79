# K445: fast reads hid a slow quorum

**Found** by an independent model-run test of the fix for [K435](k435-slow-quorum-taken-for-overload.md). No release has it.

**How it showed.** Seven nodes served 8,000 reads and 2,000 `Add`s per second, with a timeout of 250 ms. With all disks 100 ms slow, 28 to 47% of the reads and of the writes were refused for as long as the delay lasted. The same `Add`s without the reads all succeeded.

**Cause.** A router ignores lateness if most results of a second come in the second half of their timeout. Reads need no flush, so the slow writes were never that majority.
The answers of one flush arrive together, however, so they were the majority of a round of the node's window, which stayed closed.

**Fix.** A majority of the writes suffices too. A result that comes after its deadline has lost its kind, and counts against both majorities.

**Rejected on paper.** Counting only writes would leave the bug to a caller that only reads. Ignoring the very fast reads would leave it to a slow network, where reads take a quarter of the timeout.

**Cost.** In an overload whose writes mostly take over half of their timeout without a mark, a router ignores the lateness of its reads too, for a second.
Two runs of each build on a shared host, with 80% reads beyond the capacity and a timeout of 150 ms, showed no difference beyond their noise: up to 3% of a second's calls timed out, and up to 4% before.

**Remains.** A router that mixes short and long timeouts counts the writes of both.

**Test.** `TestFastReadsDoNotHideASlowQuorum`, and its mutant.

[K450](k450-lateness-is-no-overload.md) has replaced this fix: routers no longer count lateness.
