# Statements and the state of a write

**State.** `core/statement` reads a page, `shard/list_changes.go` and `shard/lookup.go` join the two reads to the read barrier, and `router/changes.go` has the cursor's text. [The user's page](../docs/history.md) has the promises.
No option below was timed: the choices rest on the failures that each one allows.

## The problem

An application that kept its own statement got 37 of 49 rows wrong with 8 concurrent payers, because `Transfer` does not return the payee's balance. And the only way to ask about a payment was `Resolve`, which cancels one that is still on its way.
Both new reads must be linearizable, and both can need files, which a replica may lack and whose disk may stall.

## A transfer is acknowledged before its source knows

The first plan made `Lookup` a plain read at any replica. That is wrong for one state. The leader answers a transfer when the destination's answer arrives, and logs the `Settle` up to a tick later.
In between, every store of the source says "in transit", so a caller that had just got `applied` would read `pending`.

| Option | Result |
|---|---|
| Acknowledge after the `Settle` | A third commit in every transfer, for the sake of a rare read |
| Ask the destination's inbox | A second barrier, and the inbox forgets answers below its floor |
| Log the `Lookup`, like a `Resolve` | It needs a write quorum, and lets the role `read` grow the log |
| **A follower redirects only that state; the leader waits for its delivery** | Every other state stays a read at any replica |

The waiting `Lookup` only observes the delivery. It does not join the transfer's waiters, which would mark the transfer as reported, and so shorten the retention of an outcome that its real caller never got.
One case remains: a new leader whose destination is down cannot know of the acknowledgement, and says `pending`, as `Resolve` does.

`ListChanges` has no such case. The debit's record is in the debit's entry, and the credit is committed at the destination before anyone is answered.

## The cursor

A position alone survives failover and merges, but a rollback gives the same positions to other records.

| Proof that the history is the same | Result |
|---|---|
| The running sum of the feed's cursors | Checking it inside a file reads the whole file, up to 32 MiB, for each page |
| The sum at a file's boundary | A merge removes the boundary |
| **The checksum of the key's last visited record** | One block, which the page usually needs anyway |

The cursor also has the cluster's ID, for restores, and a hash over its fields and the key, since a mistyped position would skip changes silently.

Refusing a cursor whenever the retention has advanced would fail long listings at each expiry. Never refusing would end a month's statement early, with only a later `retained_since` to show it.
So a cursor expires if nothing remains for it, or if its first page covered `start_time` and the shard no longer does.

## A missing file

A write's check asks peers for single reads, because only the leader can propose. A page needs no particular replica, so a replica that lacks a file just refuses, and the router tries each other member once.
A redirect was the first idea. It has no end when every copy is bad, and the router takes it as a reason to send that replica no other reads.
A page that already has changes ends before the bad file, so two files that are intact on different nodes still give a whole statement, unless the cursor's own record is in the other file.

## Bounds

| What | Bound |
|---|---|
| One page in a shard | 512 KiB, 32 files, 4 MiB of visited records |
| One call in the router | `limit`, 2 MiB and one page, 250 ms |
| Pages per node | 16 jobs and 1,024 waiting; one that has waited for 250 ms is refused at the next arrival or completion |
| Waiting `Lookup`s | Those of the checks' searches, and the node's pending requests |

The router takes no latency sample from either read, or a cold file would make a healthy node look slow.

A key that seldom changes costs one block in every file of its time range, since history files have no filters. The previous version cannot end the search: a deleted key can have older records.
