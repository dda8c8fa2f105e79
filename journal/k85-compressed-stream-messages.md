# K85: compressed stream messages bypassed the buffer budget

**Found by** an independent model-run test of the gateways.

**Symptom.** 600 streams of the role `read`, with 2 MiB of gzip messages in all and no window for results, took a node's live heap to 747 MiB, of which 10 were charged.

**Cause.** The port charged the bytes on the wire, while the stream kept the decoded message until its last operation had started.

**Fix.** The decoded size replaces that charge. A message that the connection's account refuses ends its stream with `resource_exhausted`, as an uncompressed one does, and none of its operations starts.

**The same mistake elsewhere.** A `BatchGet` in progress kept its keys and an array of results, about 3 MB at 10,000 keys, uncounted. They now share 128 MiB.

**Tests.** `TestCompressedStreamMessagesAreChargedTheirDecodedSize`, `TestKeysOfUnfinishedBatchGetsAreBounded`.

**Cost.** Two more locks per stream message. A node or proxy refuses more than about 48 concurrent calls of 10,000 keys.
