# K183: errors of admin calls quoted their whole input

**Found by** an independent model-run test of the resource limits, as a lead after [K157](k157-budgets-ignored-memory-limit.md).

**How it showed.** `Init`, `AddNodes` and `ReplaceNode` returned an address, and `DrainNode` and `RemoveNode` a node name, in full: up to 4.5 MB, which no budget counts.

**Cause.** Each message had to bound its own arguments, and K157 had found only some of them.

**Fix.** An interceptor of every connect handler, and `WriteError`, keep the first and last KiB of a message, with its code and details. The logger keeps 8 KiB of each string or error,
so that one value cannot displace other lines from the queue. An address above the map's limit is refused before it is dialed, since `Init` also returns silent addresses in a successful response.

**Tests.** `TestNoErrorQuotesALongStringField` sets each string field of each method, and found those five. `TestTruncatedErrorKeepsCodeDetailsAndMetadata`, `TestLogTruncatesLongValues`.

**Cost.** A summary of ten nodes' errors can lose its middle.
