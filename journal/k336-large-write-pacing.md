# K336: large writes raise a light client's write p99

**Found** by the project's own benchmark, `bench/scenario large-writes-64`, and listed again by an independent model-run test of the limits.

**How it showed.** Beside saturating writers of large values, a light client's write p99 was 3 to 8 times that without them.

**Cause.** [The pacing](large-writes.md#pacing-below-the-smallest-window) had one rate for each size, chosen on one machine. Where the disk or the CPUs carry less, it did not protect the small writes.

## Fix

`admission.WritePacer` follows the latency of the small writes, of which a leader times one at a time.

- The *usual* latency is their 90th percentile while the leader has no large writes. The time by which a small write exceeds twice that is its *delay*.
- Each 5 ms of delay halves the rate, and it doubles once a second. Writes that arrive during a delay are delayed too, so in the equilibrium that is 1 in 200.
- The rate starts at four times its minimum, which is about 1 MiB/s for each leader, and 3 MiB/s for values of 1 KiB.
- After 5 s near the minimum, the leader learns the usual latency again. Otherwise any other cause of latency would keep the rate there.
- The queue takes 32 MiB instead of 8, and refuses a write that has used three quarters of its caller's time.

## Attempts

Seven nodes, four writers of 64 KiB and the light client shared seven CPUs. The host was oversubscribed and its disk shared, so the light client's p99 alone varied from 3.6 to 38 ms. One run each.

| Attempt | Light write p50, p99 in ms; alone | Large writes, MiB/s |
|---|---|---|
| The fixed rate | 9.2, 46.6; 2.7, 18.6 | 20 |
| A quarter of that, always | 2.4, 7.5; 2.2, 6.8 | 5.8 |
| The usual latency is the 98th percentile, and is learned whenever the rate is low or a leader's queue has been empty for 200 ms | 10.5, 51.7; 1.9, 11.0 | 23 |
| The 90th percentile, learned only after 2 s without large writes or 5 s near the minimum | 3.5, 11.7; 1.9, 4.7 | 8.9 |

The first rule probably took the delay that the large writes caused for usual. With a queue of 8 MiB, the refused writes were sent again at 150 to 180 MB/s, twelve times their goodput.
With 32 MiB, and the routers' rules for a busy node from the same day, the clients sent 9 to 18 MB/s.

With the final rates, the known issue's script had 13.3 and then 28.3 ms, and 6.2 and then 16.1; before the fix, 2.9 and then 11.7. `large-writes-64` had 84 against 37 alone,
and `large-writes-8` **67** against 7.9 at only 5.3 MiB/s, with a read p99 of 32. That stall does not follow the rate, and is not explained. So **the limit of three times still needs a quiet machine to be confirmed.**

**Cost.** Large writes beside small ones are slower wherever they delay them, here by half or more. Writers with more in flight than the rate carries within their timeout get refusals:
1,024 compare-and-sets of 64 KiB with a timeout of 10 s failed at over a fifth in runs of 14 and 23 s. Large writes alone are not paced.

**Not tried.** A new log segment is one burst of 8 MiB, which all nodes write at about the same time. Spreading it might remove a part of the remaining tail.

**Tests.** `TestLargeWritesSlowDownWhileSmallOnesAreDelayed`, `TestQueuedLargeWriteIsRefusedBeforeItsDeadline`, those of `write_pacer_test.go`, and `mutants_large_writes_test.go`.

## Undone

The pacing is reverted, with the change for K436, so K336 is open again. The losing design is in the commits `4374ef3a` and `650af40b`.

On a quiet machine, in three alternating runs of `large-writes-64`, it had lowered the light client's write p99 from 24.6, 11.4 and 14.1 ms to 7.0, 7.0 and 8.7.
But an ordinary load of 20 MiB/s beside 2,000 small writes per second had a median of 1.6 s instead of 15 to 33 ms. As compare-and-sets of 16 KiB on 1,000 keys, half of it timed out, against a median of 4 ms without the small writes.
Those seconds are worse than the milliseconds that they saved. A next attempt must pace only writers that really cause the small writes' delay.
