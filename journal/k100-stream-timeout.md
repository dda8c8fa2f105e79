# K100: a stream's writes applied long after the server's timeout

**Found** by an independent model-run test of the gateways: with a timeout of 1 s, writes of one message applied after 3.5 s.

**Cause.** The server's timeout was counted from each operation's start, after its wait for the window.

**Fix.** The deadline is computed once, when the message is read. An operation that has waited for half of it is refused. The last result now comes after 1.0 s.
A message that flow control has kept unread has no deadline yet, which the caller's own timeout must cover.

**Test.** `TestOperationNeverStartsAfterTheServersTimeout`.

**Cost.** On a slow cluster, the end of a large message gets `resource_exhausted`.

## Regression: a new stream refused all but 121 deposits

An independent model-run test of the fix sent 2,000 Adds with a timeout of 2 s into a pause of 1.2 s. 1,879 were refused; 6a4e5e2 refused none.
Before its first result a stream charged each operation 20 KiB for its result. That had only delayed the others, but their wait now ends in a refusal.
Methods that return no value are no longer charged the estimate (`TestNewStreamStartsAddsWithoutAResultEstimate`).

**Open.** Gets and Puts, whose results can hold a value, still start about 100 at a time until the first result.
