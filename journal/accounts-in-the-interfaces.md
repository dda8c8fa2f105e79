# Accounts and legs above the state machine

## One model in the API

A first design had a new method `Pay`, with an asset in each leg. Users would have had two ways to move money, and the old one could not reach an account.
So `Transfer` and `Hold` take `legs`, and one leg is the same command, with the same fingerprint, in either form. Every interface builds it in `command.SetPayment`.

| Question | Choice | Why |
|---|---|---|
| `min_balance` | `optional`, although that changes the generated Go type | For an account with an overdraft, 0 must tighten the rule, and an absent field must not. As a plain integer, a caller's 0 would have been ignored |
| `failed_leg_index` | A plain integer, 0 without a leg at fault | A `Resolve` does not know its write's kind when it builds the response, so it could not leave the field out for an `Add` |
| `balance` in the Go client's `Entry` | A method | A field would cost a parse in every read, and break programs that compare entries |

Two bugs came from reusing `Value`. The leg's index travels in a result's `Value`, so a rejected `Put` of the value `5` reported leg 53. And further legs travel in a command's `Value`,
which the fault tests' workload filled for every kind, so its transfers over gRPC were refused. The first was found by reading, and the second by the first fault test, after it had landed.

A request of 1 MiB can have 500,000 empty legs, which decode to about 40 MB. Requests above 4 KiB therefore have their legs counted first, as `BatchGet` has its keys.

## Import

| Option | Verdict |
|---|---|
| Import the balance, then `CreateAccount` with its version | Between the two, and after an interruption, yen are a plain key of the default asset |
| `CreateAccount` with an opening balance | Any writer could create money in an account, and it would lack the tombstones and runs of imports |
| **An `Import` whose value is the account** | Chosen. One entry, and `Command` does not grow |

An account cannot be deleted, so a wrong one is permanent. A column named `asset` or `currency` therefore makes no account by itself: files had those before, and their import must not change.
89 saved forms of two samples gave two silent misreads, `usd` and `USD.` beside `USD`, each of which became an asset of its own. Both are now refused.

## Sums per asset

A row and a hold do not show their key's asset, and a map from 40 million keys to assets would not fit the command. Instead all money first counts as plain, and each account's record moves its balance and held amount to its asset.
Only accounts with payments in progress are kept by key, for the amounts in transit. An export joins its rows with the accounts through a second temporary file, since both ascend by hash.

## Copies without a snapshot

The links' sequence numbers show when `--no-snapshot` or `--salvage` has copied half of a transfer. A finished posting leaves nothing comparable. Such a backup is therefore marked as unmatched whenever a shard has ever had
an account or a payment with votes, even if the cluster was idle. A sum per shard of each posted amount times a hash of its attempt would make that exact, and would also detect a shard's rollback. It was not built.

## Cost by interface

Seven nodes and the generator shared three CPUs of a busy machine, so these figures only compare the interfaces. Three alternating runs of
`bench --workload payments --asset USD --keys 5000 --rate 0 --concurrency 256` on 16 shards gave this server CPU time per payment. All were verified, with no failure.

| Interface | 4 legs | 16 legs |
|---|---|---|
| Go client | 343, 388, 415 µs | 922, 749, 811 µs |
| Stream | 520, 431, 523 µs | 957, 1,057, 1,012 µs |
| gRPC | 415, 470, 516 µs | 947, 1,115, 976 µs |
| JSON | 604, 581, 597 µs | 1,150, 1,172, 1,112 µs |

The legs' steps between shards cost more than any interface does. There, one run with a million accounts took 21 s to import, 5 s to export and 3 s to back up, and the command used at most 75 MB.
