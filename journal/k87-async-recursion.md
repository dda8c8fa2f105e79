# K87: a chain of refused asynchronous calls overflowed the stack

**Found by** an independent model-run test of the Go client.

**Symptom.** A job whose callbacks each start the next of 2 million reads died of a stack overflow after `Close`.

**Cause.** A call that is refused at once runs its callback on the caller's stack, so the chain recursed once per remaining item.

**Fix.** The client counts its running failure callbacks, and runs the 1,025th on a new goroutine, which lets the old stack unwind.
A queue with one draining loop was the first idea. Go cannot tell a nested call from a concurrent one, so that would have deferred ordinary refusals too, and run one caller's callbacks inside another's call.

**Test.** `TestChainOfRefusedCallsHasABoundedStack`. **Cost:** two atomic operations per failure; at that depth a refusal's callback can follow the call's return.
