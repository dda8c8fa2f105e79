# K147: an idle stream kept its last request

**Found** by an independent model-run test of the limits: 220 idle streams per node, each after one compressed key of 1 MB, kept 370 MiB and stopped all writes.

**Causes.** The stream reused one decoded request per method. Resetting it left 215 MiB: connect takes a buffer from its pool before it waits for the next message, and gets the one that the last message has grown.
A unary call with an incomplete body could keep such a buffer too.

**Fix.** The request is reset after use. `port.MessageReader` gives connect only messages that have arrived completely, on streams and unary calls. The heaps are now 4 MiB.
The server's own pools are not held while it waits for input.

**Test.** `TestIdleStreamRetainsNoRequest`.

**Cost.** One more copy of each request that connect decodes.
