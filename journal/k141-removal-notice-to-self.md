# K141: a removed leader sends its removal notice to itself (open)

**Found** by simulator seed 3562732, and earlier by the seeds of the reverted work. [seed-run-of-version-4.md](seed-run-of-version-4.md) has the cause and a fix of one line, which still needs its scripted test.
