# K390: a run of CI fills the disk

**Found** when CI failed `TestNewClusterRunsNoLegacyCode` for lack of space, and by an independent model-run review of the test suite.

**Cause.** Each of about 500 mutants recompiles the packages that import its file, and the go command keeps every archive for five days. Temporary caches for the mutants had already removed most of that.
The rest of a run still went into the user's cache: the linter's own build, the released commits that the upgrade tests compile, and the tests' binaries, all under a new path in each fresh clone.

**Fix.** `.ci/run` points `GOCACHE` and the linter's cache into the directory that it deletes on exit. Only the module cache and Debian's packages remain. A cold cache costs about a minute.

Tests also left a flush marker for each node in the user's directory in `/dev/shm`. They now have a runtime directory of their own, from `clustertest.CreateRuntimeDirectory` or `TestMain`.

**Order.** The simulator and the mutants use every core, and ran beside the tests on real sockets, whose generous timeouts then became risks. `scripts/test.sh` runs them last, and gives each mutant two compilers.
