# K400 and K403: reads that share a request affect each other

**Found** by an independent model-run test of the clients. Both show only while a key's reads take over 100 ms, when [they share requests](shared-reads.md).

## K400: bytes that were never stored

A `GetAsync` callback decrypted its value in place, and 187 of 250 blocking `Get`s of other goroutines returned the overwritten bytes. Every sharer's result pointed at the same bytes of the frame.
Each sharer now gets a copy. Only shared reads pay for it. `TestSharersGetValuesOfTheirOwn` shows it.

## K403: a read fails by another's timeout

Reads took 600 ms. Beside reads with a timeout of 500 ms, 210 of 250 with a timeout of 1 s failed. When a sender's call ended, its attempts were dropped, and the next sharer began again.

- Swapping a sharer into the sender's operation was rejected: a caller's handle names the operation's slot.
- Keeping the attempts is not enough by itself, since the time that a request may spend in a queue or on refusals is a share of its sender's timeout.
- Sharing only requests with a timeout as long is not enough either, since a caller can cancel.

So both hold. A read with a later deadline becomes the sender for those after it, and a sender whose call ends keeps its attempts until its last sharer has ended.
`TestEndOfTheSenderDoesNotDelayItsSharers`, `TestReadSharesNoRequestWithAShorterTimeout` and `TestSharedRequestEndsWithItsLastCaller` show it.
