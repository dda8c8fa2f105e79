# A backup that adds up

## Problem

In 2b31e5e each shard was copied at its own time. A backup taken among transfers restored to 49,999,862 of 50,000,000, and none of
five scans gave the true total. The goal: one consistent snapshot under load, with no trust in clocks, that delays a write by at most
50 ms even if a node is slow or the command dies.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A timestamp on every write, read at one time | It trusts clocks, and needs old versions in every page |
| A barrier: from logging it until its release, every replica withholds answers, reads and deliveries | Safety then depends on each replica, each new leader and each kind of answer obeying it, and reads wait too |
| Only Chandy and Lamport's markers, on the deliveries | No pause, and money is conserved. But clients talk outside the store, so a write can appear without the one that caused it |
| **Two logged rounds, a check that nothing changed between them, and the markers as well** | Chosen |

The check is a double collect: if no shard logged a change between *prepare* and *capture*, and all *prepares* were answered before any *capture*
was sent, all shards had that state at one instant. The logs prove it, so the pause is no part of safety. It is twenty lines at the leader,
which ends it by a timer; followers, reads and new leaders know nothing of it. With the markers, every attempt is at least a cut that conserves
money, so the fallback is the same code with another label. Without a pause (`--max-pause 0s`) a loaded cluster gives that fallback.

The markers cost one byte in each credit and settlement.

## Memory

A capture is a copy-on-write view, and with Zipf 0.5 writes nearly every page is copied within seconds. On all six replicas that would double a
node's keys. So the leader names itself and one other replica in the *capture* entry, the others release theirs, and each shard's is released once it
has been read. A node that reaches its limit drops its captures: the backup starts again, and no write is refused for long on its account.

## What went wrong

- The second keeper was at first "whoever is the successor when it applies the entry". With `--mechanisms` lacking `leaders` there is no successor, so
  only the leader kept a copy. A scripted test showed it, after the commit had landed.
- A refund seemed to need no marker, since a refused credit moves no money. But the source's floor then passes a sequence that the destination's
  capture has never seen, which cannot be told from a lost credit. Refunds carry it too.
- A store read from a checkpoint does not know its last change. It reports the entry before its first one, which can only fail an attempt.
- `export` needs only the read role, so at first a reader could ask for pauses of a second. A pause above the default now needs admin, and a
  shard waits four times a pause's length before the next.
- A cancellation during a round cleared a slice that late callbacks wrote to. The fault runner found the panic.
- The first release's `backup` would have copied a new cluster without its holds and transfers, and exited with 0. Nodes now refuse it once they have any.

## Checks

The simulator takes snapshots in every seed that has payments, overlapping and abandoned ones included. In 1,500 seeds, 816 attempts were consistent
and 2,186 only conserved money (it staggers the rounds by up to 30 ms on purpose); all added up. Mutants: no marker on credits (141 too much at seed 3),
none on settlements, trusting the pause instead of the check, forgetting changes before a checkpoint, and a pause that the next caller extends.

## Delay to writes

`scenario --short --rate 30000 --keys 200000`: seven nodes, the generator and the backup command on 10 CPUs of a machine with other load, and backups one after the
other for 8 s. A cell is the slowest write in ms in the 4 s before the backups / during them, for each of three runs. The target is an increase of at most 50; bold ones miss it.
No quiet machine was measured, and nothing at the peak rate or with 40 million keys.

| Case | Disk, load average 85 to 92 | Disk, earlier, load average 53 to 164 | tmpfs, load average 18 to 80 |
|---|---|---|---|
| 2b31e5e, alternating with the next row | | 50/60, 19/42, 25/56 | 23/24, 9/16, 9/13 |
| Healthy | 83/44, 51/94, 60/73 | 21/54, 18/52, **78/250** | 9/19, 11/22, 14/18 |
| One node at 800 ms | 32/68, 44/86, 60/52 | **63/118**, **86/171**, **231/346** | 38/49, 10/28, 30/37 |
| The command killed 15 to 60 ms after its start | | 100/83, 84/74, **104/186** | 34/61, 12/12, 39/39 |

The misses came when the machine was at its busiest; that it was their cause was not shown. On tmpfs, which removes the shared disk's noise and with it the real flushes, a snapshot adds
about 5 ms to what the first release's copy cost. One backup of all these runs fell back to `transfers`. Few kills can have fallen inside a pause; the scripted test covers that in virtual time.

On 2 million keys, alternately, `export` took 8.2, 8.1 and 11.9 s against 7.0, 12.9 and 10.2 s for the first release's command on the same cluster, and the files were identical.

## Off by default

`--no-snapshot` copies a cluster that has read quorums and no write quorum. `backup --salvage` needs no quorum: when every data directory has been
deleted under running nodes, memory has the only copy, and one unsettled write blocked its shard's copy. Both give up the common instant, and `--salvage` cannot
know what a silent node acknowledged.

## Copies that do not conserve money

Without a snapshot, shards are copied milliseconds apart, and every transfer in between is copied by half. Commit 8f30b3f treated that as fatal
and deleted the files: at 3,000 payments/s, 0 of 5 runs of `--salvage` and 0 of 5 of `--no-snapshot` left a backup. Now all 10 do. The last of each had 166 and 317
unmatched links; the latter's sum was 964 too high, and the restored cluster had exactly that sum.

| Option | Why not |
|---|---|
| Repeat until the links match | Under load they never do |
| Repair the missing half | A settled transfer leaves only a sequence number, with no keys and no amount |
| **Keep the copy, count the halves by link, and gate the restore** | Chosen |

An unsettled transfer whose answer the destination has forgotten is taken as credited: refusals are rare, and delivering it again would usually pay twice.
