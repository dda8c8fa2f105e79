# K21: overloaded transfers to one account timed out

**Found** in measurements of overload, and reproduced by an independent model-run test: at 10 times saturation, 7,658 to 24,542 transfers timed out beside 3 million refusals.

**Causes.** Nearly all were sent in the first second, and first ended as `unknown` with the message of a full router queue.

- The sources debit at their own speed until the callers' windows close, so seconds of credits queue for the destination.
- When such a transfer had to be resent, it waited for a window that the marks had shrunk, possibly behind new work, and was dropped at half of its timeout.

**Fix.** A leader refuses a transfer or capture before the debit while its link's last credit was marked and over 600 ms of credits are open. The router treats that as a full queue.
An uncertain write waits in a late lane until its deadline, and those lanes keep at least 64 permits.

| Version | Timeouts per run |
|---|---|
| The refusal alone | 805; 5,301 |
| With the changes to resends | 0; 0; 0 |

The resends' changes were not run without the refusal.
A fourth run had 244 `unavailable`, and earlier ones had reported the destination as not answering: a link's credits can wait a second behind those of the node's other shards.
While the node gets marked answers from the destination, such a link now counts as overloaded and not as stalled.
One of three further runs then had 169 transfers that the leader refused until their deadline, which made them `unavailable`. A full queue is now final after half of the timeout.

**Tests.** `TestFullQueueIsFinalAfterHalfOfTheTimeoutUnlessTheWriteMayApply`, `TestOverloadedDestinationIsNotReportedAsSilent`, `TestCongestedLinkRefusesBeforeTheDebit`, `TestUncertainWritesFinishUnderOverload`.

**Cost.** A light caller's transfer to the overloaded shard is retried too while its link is full.
