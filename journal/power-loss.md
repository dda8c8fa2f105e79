# Power loss on separate machines

A killed process keeps its page cache, so only a power loss tests the flushes. Here the VM's processes were killed without
closing their connections, and unflushed writes were dropped. Writes within a 4 KiB block are not torn by this method; the simulator covers that.

18 machines in three zones, TLS, 2.4 million keys, `merchant` at 45,000 + 1,000 operations/s from six generators.

| Run | Fault | Result |
|---|---|---|
| 1 | One zone (6 nodes), restarted after 3 s | No failed operation. Write p99 309 ms in that second. Verified. |
| 2 | Another zone; 12 s later all 18; 20 s later all 18 again | Verified: every balance, and 58,030 operations through Porcupine. 10 writes with an unknown outcome were resolved by a resend. |
| 2, at the same time | `test/faultrun` over all three interfaces, 226 forced reweights | Passed: 26,288 operations, 827 writes resolved by a resend, longest stall 7.7 s. |
| 300 nodes | One zone (100 nodes) at 755,000 operations/s | No failed operation. Write p99 about 490 ms for two seconds. Verified. |

Nothing acknowledged was lost. In run 2, 205,673 operations failed during the two total outages, all but 15 with `resource_exhausted`.

Each time, the processes restarted 2 s after the loss and served about 3 s later. Throughput then was about half for one or two seconds,
which suggests that one of the two cells waited for the 5 s recovery timeout. That was not investigated.
