# K350: one failed flush of the archive's directory ended all saves

**Found by** an independent model-run review of the design, and then shown on real processes.

**Symptom.** The directory `archive` was moved away between a save's rename and its flush. The node created it again, saved no file until its restart, and stayed `healthy`.

**Cause.** The archive shares the code for directories with the log, which makes a failed flush permanent: a second flush could succeed without the lost pages. The log reports that failure, and the archive did not.

**Fix.** The archive stores no failure. Each save writes a new file and renames it, so a retry depends on nothing that the failed attempt has left. Failing the whole node was rejected, since its peers have every file.

**Cost.** None.

**Test.** `TestArchiveSavesAgainAfterAnyFailedOperation`.
