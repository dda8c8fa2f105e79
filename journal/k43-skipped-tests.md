# K43: tests that CI could skip, and the resends of the restore check

**Found** in the journal. The other loosened tests have their own files.

- `TestFullDiskRefusesAndRecovers` and the test of the disk reserve skipped if they could not mount a tmpfs. With `CI` set they now fail. Both pass there.
- CI runs the tests of bench/.
- The restore check's four resends after `unknown` were already gone: 641187e fixed their cause, a fenced request ID in the log of a leader that then changed, and restored the single call. Only [the journal](independent-check.md) still described them.

**Cost.** CI must run as root, as the known issues' namespaces already require.
