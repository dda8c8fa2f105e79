# K146: `import` stored rows that it had not validated

**Found by** an independent model-run test of the operator's tools, also on 6a4e5e2.

**How it showed.** A job rewrote the file during the import. A balance of 1234567 was stored as 12, and the advised repeat kept it as a conflict.

**Cause.** The second pass compared the file's digest only at its end, after the writes. [K51](k51-restore-kept-unverified-rows.md) was the same mistake in `restore`.

**Fix.** The first pass records a digest per 256 KiB, and a later pass checks each block before the parser gets it. A file that grows or shrinks during its validation is refused too.

**Test.** `TestRewrittenFileYieldsOnlyValidatedRows`, `TestGrowingFileIsRefused`.

**Cost.** 32 bytes of memory per MiB of the file.
