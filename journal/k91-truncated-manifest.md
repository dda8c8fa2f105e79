# K91: a manifest truncated to its valid slot failed the node

**Found by** an independent model-run test of storage, 7 times among 182 random damages.

**Symptom.** With a manifest of 4,096 to 8,191 bytes, a node started and then reported a replaced data file. A second restart worked.

**Cause.** `Open` recorded the manifest's size as part of the directory's identity, and `Replay` then extended the file by writing both slots.

**Fix.** `Open` completes a short manifest before it records the size. Reading the size again after `Replay` would miss `Bind`, which can save earlier; ignoring the size would miss a truncation while the node runs.

**Test.** `TestManifestTruncatedToItsFirstSlotIsRepaired`. **Cost:** none.
