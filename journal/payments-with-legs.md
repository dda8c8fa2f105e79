# Payments with several legs, and accounts

[The protocol](../docs/payment-protocol.md#payments) has the rules. The state is in package `ledger` and in `payment/decide.go`, and the leader's part in `coordinator` and `shard/payments.go`.

## The problem

A checkout with a fee took eight calls, and a crash between them paid everyone but the shop. A frozen account kept paying, a yen key paid a dollar key, and a `Delete` destroyed a balance.

| Protocol | Entries and serial commits, for one payer and four payees | Verdict |
|---|---|---|
| Two-phase commit with locks | 9, 3 | A lock that lasts two commits caps a merchant at a few hundred payments a second |
| Links that reserve, and then confirm | 10, 4 | Not built. It keeps state for each pair of shards, and a split of a shard would need a protocol for floors |
| **Presumed abort with reservations** | 9, 3 | All state belongs to a key, and a restore into other shards copies it unchanged |

A randomized model came first, with 31 mutants. It then got two changes, each with two more mutants, and passed 20,000 seeds: a leg names no asset, so the commit point compares those that the keys returned; and a link's credit obeys an account's rules.

## What the code does differently from the model

- **The commit point is the caller's own `Transfer` or `Capture`, with votes attached.** A `Decide` entry of its own would have needed its own check of the archive, expiry of identities, `Resolve`, `read_only` and deadlines of holds. The write leaves the leader's path where it would be proposed, and enters it again.
- **The store, not the leader, says when votes are needed.** An entry without them is refused without effect and routed again. So a transfer behind an unapplied `CreateAccount` is safe, and the leader's look at its applied state is only an optimization.
- **The outcome is recorded at the commit point.** A link records it at the settlement, so every reader of outcomes knows a third state, "in transit". Here all of them were left alone, and the leader withholds the final answer while the identity has a decision.
- **An abort ends only a pending posting.** An inquiry then needs no index of the postings that holds name, and carries only the attempt's ID.
- **Resends do not join an attempt.** Each gets its own, and the second commit point finds the first one's record. Joining would need a table of identities on the leader, for a case that costs one abort.
- **A closing waits for its opening** at a further payer. The model posts the difference at once, but a statement would then show a capture without its hold.

## Where the rules are stored

| Option | Cost |
|---|---|
| A table of accounts beside the keys | A second cache miss for each step, and a second copy-on-write structure, for up to millions of accounts |
| **69 bytes after the value, in the key's record** | Views, checkpoints and digests cover them with no new code. A flag in the key size marks the record: bit 62 of the version looked free, but a `Fence` may reach it |

The held and pending sums are in those bytes too. A backup does not restore them: the last step of a restore adds them up from the holds and postings, so the records may arrive in any order.

A hold with legs is an ordinary hold with one more field, so its two clocks have no second implementation. `ListHolds` first walked a linked list of the key's holds for every page. That would have stopped the event loop for a payer with a million of them, so each key now has a sorted slice.

## History

| Option | Fault |
|---|---|
| A record and a version for each leg | A `Turn` predicts a version from an index, so a `Put` on a wrong base could have matched |
| A record for each leg, with one version | Every consumer's rule for repeats changes, and a statement shows balances that never existed |
| **One record for each key, with its legs** | None found |

## Cost

A quiet 32-vCPU machine ran seven nodes and the generator: `bench/run-local.sh wqkv --workload payments --keys 200000 --duration 5s`, with history on. Each cell has three alternating runs of `a186916c`.
The host withheld CPU time in the first. A closed loop has 8,192 payments in flight, and 2,048 for the checkout, which also has idempotency keys.

| Payment | At 50,000/s: server CPU, µs | p50, ms | Closed loop: per second | Server CPU, µs |
|---|---|---|---|---|
| One leg of a plain key, by a link | 142, 137, 139 | 9.2, 7.3, 7.1 | 165,000; 218,000; 257,000 | 67, 55, 50 |
| The same by presumed abort (`9ee31f3e`) | 159, 159, 152 | 12.5, 11.5, 10.5 | 155,000; 161,000; 177,000 | 81, 78, 71 |
| One leg between accounts | 167, 163, 157 | 15.0, 12.4, 11.1 | | |
| One payer and four payees | 228, 219, 207 | 109, 26, 24 | 59,000; 73,000; 79,000 | 204, 183, 166 |
| A checkout: the same merchant and fee account in each | 186, 175, 168 | 25, 19, 18 | 65,000; 66,000; 70,000 | 158, 160, 149 |

Four payees had 157 failures at 50,000/s in the first run, and 493 to 1,609 in the closed loop. Locally such failures were all refusals for overload. No other run had any, and every balance was verified.

- **Four payees cost 1.5 to 1.6 times a link's CPU at 50,000/s, and 3.0 to 3.3 times at saturation,** against a limit of 3.5. The entries alone would give 4.5; the client's request, the identity and the settlement are paid once.
- **The merchant and the fee account sustain 50,000/s** without any batching of their entries. One entry for many `Finish`es of a key was planned, and not needed.
- Steps are not batched by pair of shards either. With 128 shards a pair has one step in tens of milliseconds. They share the frames of peers instead, like credits. Between cells they go through the router, and a payee then costs four messages where a link has two.

### The latency misses its limit

Four payees should take at most twice the p50 of one leg. At 50,000/s they took 3.4 and 3.6 times a link's in the undisturbed runs, but that rate is 65% of their peak and 20% of the link's.
So `304c7510` was also run at lower rates, with 100,000 keys. The host withheld CPU time in all three runs, which lengthens every tail.

| Payments per second | p50 of a link, ms | Of four payees | Ratio | Ratio of server CPU |
|---|---|---|---|---|
| 1,000 | 7.0, 6.2, 8.0 | 14.3, 15.9, 16.0 | **2.0, 2.6, 2.0** | 1.3 to 1.4 |
| 10,000 | 10.4, 11.6, 11.2 | 24.4, 30.6, 24.3 | **2.4, 2.6, 2.2** | 1.3 to 1.4 |
| 25,000 | 14.6, 14.0, 22.7 | 38.7, 38.1, 101 | **2.6, 2.7, 4.5** | 1.5 |

Three commits against two give 1.5, which one leg by presumed abort does show. The rest is probably that two of the three wait for the slowest of four shards, and that the nodes have 4.5 times the entries. No step waits for a tick or for a further iteration.
A commit can be saved only by answering before the `Finish`es. A read of a key with a pending posting would then have to ask the coordinator, and no read may wait for another shard.

### Single changes

Collecting a shard's settlements for 100 ms, or 64 decisions, took four payees at 10,000/s from 530, 519 and 523 µs to 508, 508 and 484 (`273387a1`). At 1,000/s it changed nothing.
The steps moved from the router to the peers' frames before the first timed run, so that gain was not measured.
Prefetching a posting with its key, and keeping short keys inside it, took `ApplyFinish` from 12.8% to 8.9% of the nodes' profile, on four shared CPUs.

## Single legs of plain keys stay on links

One mechanism would have ended the state per pair of shards, the debit to a silent destination, and the refund that changes a version. The limit for that was 1.25 times the links' CPU.
At 50,000/s it costs 1.09 to 1.16 times, but there two thirds of the time is the fixed cost of rounds. **At saturation it costs 1.41 and 1.44 times** in the undisturbed runs, and 1.20 in the other. It also loses up to 31% of the peak, and adds half to the p50.
Three entries against two leave nothing to tune. So links stay, and the fault tests were not run on the other design. It is commit `9ee31f3e`, a change of one line.
A user who wants its guarantees converts the payer to an account. [The refund's answer](k106-contradicting-documents.md) now says what happened.

## Checks

From seed 10,000 on, one simulator seed in five has accounts. Its oracle takes only each payment's outcome from the store, and derives every key's sum from the legs, after each entry and in each snapshot.

Each of the 35 mutants in `mutants_ledger_test.go` fails a scripted test. The simulator caught 26 within 120 seeds. Random timing seldom put an operation between two steps of one payment, so the oracle now starts one when it sees a vote or an opening, and steps are delayed and repeated. That, and one more check of credits, caught five more, the rarest at the 252nd seed.
Three survived 700 seeds: an abort of a held posting, an abort after the votes are proposed, and votes that outlive their attempt. Each needs one message or commit to be a second late while its leader stays. The oracle allows the fourth, a forgotten outcome of an expired request ID.

The final workload passed 5,000 such seeds. Two faults were found after the first version:

- **Seed 11107: a payment never applied on nodes that admit three requests.** An overloaded node refused its fourth `Prepare`, which ended the attempt, and the next attempt met the same. Under any overload a payment with many keys would have starved. The leader now asks that key again within the attempt.
- **By reading: a `Finish` that had overtaken its opening was answered `unavailable`.** The shard then looked silent, a silent shard gets one step at a time, and after an outage that step could be the same `Finish` for good. The answer is now a rejection.

Reservations can refuse each other. With 2,000 concurrent payments that each needed the last unit of the same two accounts, in either order, exactly one applied and the rest were rejected within 0.34 s, in six runs. The router's jitter was enough.

## What remains

- A shard that loses committed entries is not detected, as it is by a link. A further payer's part of a closed hold can then stay held, and no command releases it.
  That takes a fault beyond the promises, so [the guarantees](../docs/guarantees.md#6-at-most-once) state it as a limit.
- A link's credit that only a reservation refuses is resent. If the shard that made the reservation is down, that credit can stall its whole link until the shard returns.
  That was K244, which is [fixed](k244-reserved-credit-stalls-link.md). The source treats the refusal like silence. Counting it as progress would not be enough: the credit also pins the link's floor, so the link is full 8,192 transfers later.
