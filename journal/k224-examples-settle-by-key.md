# K224: the gRPC examples did not say that they settle only writes with a `key`

**Found by** an independent model-run test of the clients, by reading, and confirmed by another on real processes.

**How it showed.** A `Transfer` that was passed to the examples' `send_write` or `sendWrite` and timed out stayed unsettled: Python raised `AttributeError`, and Node `UnsettledError`. Neither gave a wrong answer.

**Cause.** Both resolve by the request's `key`, which a `Transfer` lacks. The examples themselves send only `Add` and `Put`, but the comments named no limit.

**Fix.** The comments name the methods, and the key for a `Transfer`. No code changed, so there is no test and no cost.
