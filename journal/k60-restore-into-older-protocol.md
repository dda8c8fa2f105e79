# K60: restore and `init --for-restore` against nodes of an older protocol version

**Found by** an independent model-run test that followed leads from the tests of backups and operations.

**How it showed.** A backup of format 3 restored into nodes of 8f30b3f, where a repeated `Capture` got "captured with another amount". `init --for-restore` created an open cluster on such nodes, and exited with 0.

**Cause.** The tool removed the records' ages for version 2, but not the mark of a whole capture. Old nodes ignore the unknown field `for_restore`.

**Fix.** `restore` refuses a backup whose format version exceeds the cluster's protocol version. Converting the records would need a rule for each later format, and an outcome does not keep the amount that version 2 compares.
`init --for-restore` first asks the node that it calls for its version; a node that knows the field checks the others. A check of the response would come after the open cluster exists.

**Tests.** `TestRestoreRefusesFormatAboveProtocolVersion`, `TestInitForRestoreRefusesNodeThatWouldIgnoreIt`.

**Cost.** Going back needs the backup from before the upgrade, as the manual already said. A backup with unmatched links has at least format 3, so it needs nodes of that version.
