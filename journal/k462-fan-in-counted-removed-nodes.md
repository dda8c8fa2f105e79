# K462: the fan-in counted removed nodes

**Found** by reading, in an independent model-run test of the fix for [K437](k437-copies-in-large-clusters.md). No release has it.

**How it showed.** The map keeps removed nodes as tombstones, and `computeFanIn` counted them. After 23 replacements, routers of seven nodes would defer copies and searches as in a large cluster, and find a new leader later.

**Fix.** The map counts its tombstones when it is built or decoded, and the fan-in uses the other nodes. Counting at each call would read the whole map for each late operation.
The other uses of the map's length only size a buffer, a timeout or a bounded batch.

**Test.** `TestFanInIgnoresRemovedNodes`.
