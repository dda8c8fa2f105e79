# K162: `TestReadHintCorrectsLeader` failed by chance

**Found by** a CI run on overloaded CPUs.

**Cause.** The test expects a follower to answer its read and name the leader. If the followers are slow, a hedge reaches the leader, whose answer has no hint. With a delay of 1.5 s on the followers it failed in the same way.
That is harmless in the product: the next write is redirected.

**Fix.** The test's leader does not answer. Its assertion is unchanged.
