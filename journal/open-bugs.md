# Open bugs without a row

The [README](../README.md#known-issues) has one row and one expected-failure test for each open bug that a test can show. These are the others, the limits of recent fixes, and the bugs that have no entry of their own.

## No test

**K319, suspected.** In the run of `016ca21` on 1,000 machines, one balance differed. It was probably a race in the benchmark, which is unproven. [Two more runs](k319-transfers-on-1000-machines.md) of that size ended without a verification of the balances.

In the first, every client was connected to every node, and operations failed at about 139,000 per second. One cause was [K460](k460-handshakes-after-a-stall.md), whose fix has not run at that size. On 350 machines the same plan verified every balance.

**K437, in part.** On 300 machines, 0.4 to 0.9% of the operations [still fail](k437-copies-in-large-clusters.md#what-remains) in a slow onset under transfers, where 5% did. The probable cause is a cell whose strong nodes are mostly slow. The 127 failures after a pause of one node were not measured again.

**K335, in part.** A fault near saturation no longer starts a collapse, but it still causes refusals, and latency is [not normal within 2 s](limit-cases.md). Once the filters exceed their memory, each new keyed write reads the disk, and the excess is refused or times out. `bench/archive/run.py cold` measures it, and no change was tried.

**K393, gaps in the checks.**

- No million simulator seeds have run on one core.
- The independent checker covers no TLS, and no salvage under load. Its power losses and wrong clocks run only on request, and its long tests skip without `-replicas`.
- A shard twice stayed without a leader in the test of power losses. The probable cause was [in the test](k533-flush-after-power-cut.md), which is unproven (K533).
- The simulator's overload test has no margin on its pinned seed.
- Since a payment waits 3 s for its votes, few seeds reach a timeout with a `Prepare` in flight. `TestLedgerSeeds` therefore runs further seeds until one `Inquire` has succeeded.
- The simulator runs no AIO read, and its model of outcomes shares the product's code of apply.

## Limits of recent fixes

The fix of each ends the case that was found. These cases are outside it, and have no script.

| Bug | Effect | Remaining case |
|---|---|---|
| [K422](k422-resent-hold-gets-second-timeout.md) | A lost hold is captured late | Its leader runs `cc1d362a`. Or the `Capture` omits `expires_at`, and the caller's clock was ahead by the time until its resend, which no rule can decide |
| [K307](k307-resend-after-drop-file.md#the-restore-command-of-cc1d362a) | A resend applies twice | After a restore by the command of `cc1d362a`: a leader ran that release, or the retention is below 40 minutes and a clock was ahead by over a quarter of it |
| [K448](k448-two-recoveries-in-reduced-table.md), [K464](k464-join-changed-rule-c.md) | A write is hidden | A node still runs `cc1d362a` |
| [K530](k530-trusted-early-copy.md#what-remains) | A trusted copy loses writes | It is from before the raise to version 6, and has not learned of the raise when the command arrives |
| [K453](k453-one-slow-machine-dates-restore.md) | A backup or restore gets a wrong date | Nodes are down, and both the command's machine and most nodes that answer have a wrong clock |
| [K454](k454-isolated-minority-dates-changes.md) | A change is dated in a closed period | A process has never reached most nodes, and those that answer have wrong clocks |
| [K526](k526-restore-trusts-history-that-starts-late.md) | A resent `Capture` credits twice | A salvage took a replica of the payer that lags by more than the payee's history retention. Only read in the code |
| [K522](k522-resend-repeats-unmatched-credit.md) | The refusal of a new write names the wrong cause | It is within 10 minutes of a restored backup with unmatched transfers |
| [K523](k523-fast-clock-dates-start-of-history.md) | `retained_since` stays in the future | A shard gets the setting later, while nodes are down and its leader's clock is fast. Only read in the code |
| [K71](k71-update-starvation.md) | A fast `Update` gets `update_too_slow`, and is not applied | Its process is paused for over 900 ms inside the function, while others change the key |
| [K344](k344-leader-behind-mtu-black-hole.md) | Large writes fail | Only connections to the node's port drop large packets, and they pass 2 KiB |
| [K347](k347-full-node-keeps-expired-files.md) | A full node keeps files | It has no state, or has restarted and never saw their tasks |
| [K349](k349-unavailable-file-stops-merges.md) | Some keyed writes are refused | No member has the lost file's filter in memory, so nothing shows that a write is new |
| [K351](k351-tasks-on-slow-links.md) | A task times out on slow links | Below version 6, it needs a member that cannot build the file |
| [K32](k32-balancers-dropped-serving-nodes.md) | Some gRPC calls fail | The small side of a partition has some shard's quorum, and so passes the health check |
| [K444](k444-paused-node-kept-its-callers.md) | A paused node keeps its callers | They connect through nginx |
| [K481](k481-first-payments-to-slow-cell.md) | The first payments to a slow cell are refused | Its delay is 1 s or more |
| [K511](k511-short-timeout-ends-long-burst.md) | Calls with short timeouts are refused | The same Go client has queued a burst |

## Bugs without an entry of their own

| Bug | State |
|---|---|
| K345, a node that is mostly down is never rebuilt | Fixed by [mostly-down nodes](mostly-down-nodes.md) |
| K375, false statements of the status | Fixed by [the status in an incident](status-in-an-incident.md), as far as that entry lists them |
| K531, a trusted identical clone loses writes | What remains of [K530](k530-trusted-early-copy.md#what-remains). It has a row and a test |
| K484, a few payments to a slow cell are refused | What remains of [K481](k481-first-payments-to-slow-cell.md), found by an independent model-run test of that fix. In 7 of 20 runs on a busy host, 1 to 6 payments failed at 100 per second. The cause is unknown. Using the slowest member's round trip while the leader is dialed gave 2 of 12, and was dropped |

## Promises that no design can keep

These rows stay, since the promises were made.

- K102 and K106 concern transfers from plain keys, which debit first. A destination can fail just after any probe, and hiding the debit needs the isolation that accounts have.
- The entries of [K16](k16-reboot-beside-dead-voters.md#the-waits-that-are-necessary), [K17](k17-long-clock-jump.md), [K71](k71-update-starvation.md), [K353](k353-drop-of-file-from-fast-clocks.md), [K357](k357-nearly-all-nodes-slow.md) and [K421](k421-slow-uplink.md) each show why no store can avoid what remains.
