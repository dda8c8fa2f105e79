# K191: the gRPC examples reported an applied deposit as canceled

**Found by** an independent model-run test of the examples. A deposit was repeated 17 s into a retention of 20 s, while the proxy was down for 20 s. The Python example answered `canceled`, with a balance of 100.

**Cause.** Each call took the present time as `first_sent_at`. The key was forgotten before `Resolve` got through, and that time denied that it could have been. [K57](k57-examples-and-recipes.md) had fixed this in the recipes only.

**Fix.** Both examples create the time with the idempotency key, and a repeat passes both. The Go client and the command line never chose that time.

**Test.** `TestGRPCClientsResolveARepeatWithTheFirstSendTime`.

The first version made the time a required argument in Python, which broke the script of K57. Without it, the example now sends none, which is safe.

**Cost.** Code that was copied from the examples must store the time.

The same test found that the changelog told users of `8f30b3f` to pass `first_sent_at` in closings before the upgrade, although version 2 refuses it. The step now names the version.
