# An outage after restarts and two deaths (no bug found)

**Lead.** In an independent model-run test of payments, an `Add` was not applied in 3 of 4 runs after two of seven nodes were killed, soon after three others had restarted under an emulator. One run of 6a4e5e2 passed. The vote tables were not recorded.

| Attempt, five replicas | Failed runs of 6a4e5e2 | Of 99b322c |
|---|---|---|
| Restarts in turn, each down for 0 to 6 s | 0 of 4 | 0 of 4 |
| Under the emulator with fast clocks, half of the runs on one busy CPU | 0 of 6 | 0 of 6 |
| Three such restarts at once | 0 of 2 | 0 of 2 |
| No restart; the three nodes are delayed by 50 ms instead | 1 of 1 | 1 of 1 |

**Probable cause.** In one run an emulated node was judged slow and replaced, which led to the last row. With three slow nodes, every shard has four voters and W = 3, and both killed nodes are among them.
Both builds had the same tables. Two of four votes are no quorum, and guarantee 5 states that lower margin. That the reported runs had such tables is an inference.
