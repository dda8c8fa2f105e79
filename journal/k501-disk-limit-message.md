# K501: a refusal named free disk space above its minimum

**Found** by an independent model-run test of the resource limits.

**How it showed.** "node n3 has 107 MiB of free disk space, below its minimum of 103 MiB".

**Cause.** A limited node compares its free space with the limit plus a hysteresis, but printed the limit alone.

**Fix.** The message has the figure that was compared, rounded up. The message about inodes was right, and that about memory states no threshold.

**Test.** `TestDiskLimitMessageIncludesHysteresis`.
