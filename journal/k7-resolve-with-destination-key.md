# `Resolve` with a transfer's `to` key answers `canceled`

**Found by** a model-run test of the known issues, which argued that it has no fix. This is a second, independent model-run reading of that argument. It holds, and the behavior stays.

**Symptom.** A transfer from a to b with the idempotency key k is applied. `Resolve` of k on b answers `canceled`, and on a `applied`.

**Why no answer suits every caller.** The scope of an identity is its key, so k on b names a write of its own. Compare:

1. The transfer was applied, and its caller asks about it with the wrong key.
2. The transfer was applied. Another caller sent an `Add` on b with k, which never arrived, and asks about that.

The cluster's state and the request are the same. The second caller follows the manual, and is owed the final answer `canceled`. `applied` would lose its `Add`, and an error would leave it unsettled for a whole retention.
An order's ID on both its payment and its refund is an ordinary case of it.

| Option | Why it is no fix |
|---|---|
| The destination remembers the identities of its credits, and refuses | Breaks case 2. It also knows nothing of a hold or of a transfer in transit, so it would still cancel those |
| Make the identity's scope the cluster | Breaks every program that uses one key, such as `open`, for many accounts, and needs a second shard in each write |
| An optional field with the original request | The caller who picks the wrong key does not send it |
| A required one | Breaks every existing `Resolve`. A caller who has the whole request can already resend it, which returns the first outcome |
