# `Update` in turns

## Problem

At 5,000 `Update`s/s on one key from 64 processes, p99 was 9.7 s and 1,761 calls timed out. One compare-and-set wins per commit, every other is a wasted log entry, and
[pausing after a win](client-routing.md#update-on-a-hot-key) is fair only among a few. The target is 200 processes and a p99 of 250 ms.

## Options

| Option | Time for all 200 to commit once | Verdict |
|---|---|---|
| Longer random pauses | Unbounded | The former design, removed in `608a0a8` |
| The leader queues contenders, and answers the next after each commit | 200 commits of 1.2 ms: 240 ms before any delay | Excluded on paper |
| It answers the next when a `Put` is *proposed*, with that value (chosen) | 200 round trips to a client | Needs a condition on an uncommitted value |

That condition cannot be a version. Another leader can give the same index to another write of the key, and the dependent `Put` would then overwrite it. It is a digest of the value, which
is enough because the function sees nothing else. The digest is SHA-256, since users choose the values. A base then needs no quorum either, and a function that declines is confirmed by a real read.

A queued read cannot be hedged, since a follower's answer would spend the turn. So the first request never waits and is hedged as usual, and only a caller that is told "busy" sends one that waits.

## Results

`go run ./scenario --keys 1000 hot-update`: 200 processes, 5,000/s, verified.

| Build | Machine | p50 / p99, ms | Timeouts |
|---|---|---|---|
| First version | 10 cores of a busy machine | 7,832 / 14,090 | 14,935 |
| + slow ticks while waiting; waiters redirected when the leader changes | The same | 166 / 717 | 0 |
| The same (`8589064`) | 32 vCPUs, unused | 54 / 109, 56 / 115, and **95 / 778** | 0 |

In the third run the host withheld 139 CPU seconds, against 16 and 56. The cycle is 200 serial wake-ups, so it stretches with every scheduling delay.

The first version collapsed for two reasons, fixed together and not measured apart. A router with an operation in flight ticks every millisecond, and 200 waiting processes made that 200,000 wake-ups a second.
And a deposed leader answered its whole queue with one value, of which one `Put` could succeed.

## What the local read gains

`wqkv bench --turns` sends the wallet's compare-and-sets this way. It is off by default, so that the standard workload stays a compare-and-set on a version.

| | Write p50 without | With | Write p99 without | With |
|---|---|---|---|---|
| One machine, 750,000/s, 2 million keys, 5 s, three runs | 8.9, 12.1, 6.8 | 7.3, 3.5, 3.1 | 20.4, 84.5, 16.8 | 18.0, 9.3, 7.5 |
| 27 small machines, four intervals | 12.6 to 13.5 | 11.3 to 11.5 | 30 to 34 | 26 to 38 |

The host was noisy for the first row: `2b31e5e` had a write p99 of 18.8, 15.9 and 10.0 ms between those runs. So the peak's target of 10 ms is met only with turns on a quiet host, and the
standard workload was worse than before in all three pairs. At 1,200/s the read p50 was 0.34 to 0.43 ms against 0.36 to 0.46, so the low-load target is still missed.

## Limits

A function slower than 10 ms lost its turn, and `Add`s on the same key defeated `Update`, until the fixes of [K71](k71-update-starvation.md) and [K29](k29-adds-starve-update.md).
