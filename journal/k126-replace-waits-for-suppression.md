# K126: `node replace` waits on suppressed changes (open)

**Found** by an independent model-run test of the core. After three short faults with `--rebuild-delay 3s`, the command exceeded 90 s in 4 of 4 runs, and took 288 s in the one that was left running.

**Cause, by reading.** The damping of automatic replica changes also delays the operator's.

**Not attempted.**
