# K150: compressed `BatchGet`s killed a node

**Found** by an independent model-run test of the limits: 1,000 gzip calls of 500,000 empty keys, 1.1 MB in all, from the role `read`.

**Cause.** The keys were counted after decoding, which takes 16 bytes and more for each 2, and only the compressed upload was charged.

**Fix.** The keys are counted in the encoded request, protobuf or JSON. Every compressed unary request is charged twice its decompressed size until it ends. The node's resident peak is now 94 MiB.

**Tests.** `TestBatchKeysAreCountedBeforeDecoding`, `TestCompressedCallsAreChargedTheirDecodedSize`.

**Cost.** A compressed request is decompressed twice, and many large ones on one connection are refused sooner.

## Regression: the error lacked its `ErrorInfo`

An independent model-run test of the fix found no `ErrorInfo` in the error for 10,001 keys. The codec now reported it, and connect drops the details of a codec's error.
The request's wrapper now passes that error to the handler, still without decoding a key. `TestKeyCountErrorHasErrorInfo` covers gRPC, compressed gRPC, Connect and JSON.
