# A review of the second release

A model that wrote none of the code read the changes since `2b31e5e` against the guarantees, the protocol page and the design's
list of traps. Each finding was reproduced by a test that failed before its fix. "Ruled out" means by reading, which is no proof.

## Findings

| Fault | Reproduced by | Fix |
|---|---|---|
| `Resolve` answered `canceled` for an applied write. With two of five nodes down, the leader's slow clock left no agreed time, and it logged its own as the time up to which idempotency keys are forgotten. A fast clock instead made every unrecorded key `expired` until that time, also after a restore | `TestOneWrongClockDoesNotMoveIdempotencyHorizon` | Keys expire only while the clocks agree, as request IDs do |
| A jump of all clocks for 20 s had the second effect, because the time came from the offset that admission believes after 10 s | `TestBriefJumpOfAllClocksDoesNotMoveIdempotencyHorizon` | It comes from the offset that request expiry believes |
| A resend of a debited, or even finished, transfer got `unavailable`, "`from` was not debited", while its destination was silent. The router put that text into its `unknown` too | `TestSilentDestinationDoesNotRefuseResends` | A write with a record is not refused, and the text speaks of the attempt |
| A transfer in transit has no outcome yet, so a backup's request horizon missed it. If its client's clock was ahead, a resend after the restore debited again: 40 instead of 70 | `TestRequestHorizonCoversTransfersInTransit` | The horizon covers unsettled transfers |
| A backup without a snapshot could have a credit without its debit, or a settlement without its credit, and pass its check. That compared counts per source, in which two errors cancel | `TestJoinFindsEveryHalfCopiedTransfer` | Both ends of each link are compared. One cursor per shard avoids a map of all links |
| A Go client that started before the version raise, and sent only transfers or idempotency keys, refused them for good. It opened no connection, and only a ping reports a new map | `TestRefusedFeatureWorksAfterVersionIsRaised` | The refusal asks for the map |

All six lie between two features, and no test or simulator seed had shown them.

For the first, logging "time unknown" and making the store skip the expiry would have left the deadline due, and the leader would have logged an entry
every 50 ms. An unlimited retention needs no change to the store. Lowering the horizon once the clocks return was rejected: if they are then behind, that cancels applied writes.

## Seen and left

- A jump of all clocks that outlasts `request_retention`, or falls in the first minute after a start, still moves the idempotency horizon. `Resolve` then says `expired`, which is safe.
- `backup --salvage` makes no backup if a silent node had applied a debit that its followers did not know to be committed, and the credit arrived. It has no override.
- The event loop reads its clock before its requests. A pause between the two could shorten a hold by that pause. This was not reproduced.
- Every restored key counts as imported, so deleting it leaves a tombstone of about 32 bytes for good.

## Ruled out

| Area | Examined |
|---|---|
| Transfers | Repeated, late and reordered credits; a result from an earlier term; a refund without a committed refusal; outboxes that a restore has merged; the identity of a deferred refund; a `Capture` or `Void` that overtakes its hold |
| Answers without an outcome | Transit limit, restore in progress, `amount_exceeds_hold`, `hold_not_found`, `pending`, `expired`: each concerns one attempt, or every copy gets the same |
| Idempotency table | Collisions, the wrap of generations, splits and merges during a sweep, equal digests after a reload |
| Reads | `Settle`, `Advance`, `Snapshot` and `Restore` change no key. `Refund`, `Release` and `Capture` name the one that they change. `Update` confirms a declined base by quorum, and its write checks the base's digest |
| Snapshots | Repeated steps, a leader change between the rounds, a store read from a checkpoint, concurrent backups |
| Restore | Another shard count, reruns, two restores at once, a late `Fence` or abort, outcomes that the new cluster recorded before it |
| Versions | Every entry that a leader builds decodes; no flag or section is written at version 1; a node added during the raise |
| Disks | The arithmetic of rule C with lost, waiting and verified members; a kill between any two stores to the marker; a disk from before the upgrade; a second process under one name; no halt on a legal history |
| Takeover and router | Poll replies against ballot IDs, a table change during a poll; every exit of a write passes through the one place that sets `unknown` |
| Assertions | None of the 13 calls of `invariant.Failf` was found reachable from a client, a peer that follows the protocol or a legal schedule |

Import's parsers and the identity checks were read once, with no finding. The HTTP servers, health and the planner were not reviewed.

## Replaced tests

Every function in the test files of `2b31e5e` was compared with its successor, line by line. Renames and added cases are omitted. `internal/keymodel` has its own review.

| Test | Change | Verdict |
|---|---|---|
| `TestCrashWithUnfinishedFlushIsNotTakenForRollback` | A process restart instead of a reboot | As strict. Unflushed data is still dropped, and the marker is now a second way to a false mark. The reboot must wait by design, which `TestUnverifiedDiskWaitsForVoterThatMayHaveNewerWrite` requires |
| `TestReplicaDoesNotCountTowardRuleCUntilWitnessesAnswerOrAreSilent` | The same | As strict. After a reboot the refusal would no longer depend on the witnesses |
| `TestEveryIncarnationDrawsBootIDAndRecovers` | Expects the verified flag too | As strict: still an equality |
| The simulator's quorum phase | Trusts the disks when a replica names awaited voters | Weaker exactly where promise 5 now is. The override changes nothing on a verified disk, so other stalls still fail. It would hide a disk that wrongly stays unverified; the first two tests above catch that |
| `TestMutantsAreCaught` | A violated invariant counts as a catch | Accepted. The named test must fail, and any other panic is still refused |
| `TestRepeatReturnsFirstOutcomeUntilExpiry`, the store's model, the simulator's replayed outcomes | A replayed rejection has the current value | As strict for the new rule: each compares exact values |
| The fault runner's check of resends | A replayed rejection may differ, and is checked as a read | Accepted. It can never become applied. The reason of such a resend, and the balance in that of a canceled `Add`, are not compared |
| Two capacity tests of the engine | Run at protocol version 1 | As strict: only there are outcomes large |
| `TestCheckerTimeoutFails` | Has an unresolved write | As strict: no other history needs a search |
| `TestBackupAndRestore` | Clients are refused during a restore, instead of being detected after it | Stricter |
| `TestSummaryUsesMedianVerdictsAndNewestLeader` | A shard that is not serving counts for no leader | As strict |
| `TestFaultAndRecoveryCostOneChangeEach`, the simulator's `limitReweights` | The table with which a replica joins is not counted | Weaker in tables, and as the requirement now counts them. A limit of zero still means no table |
| `TestShortPauseMovesNoVotes` | 12 s instead of 5, and no handover in the first 9 | Follows the design: one stall returns no leadership |
| `TestRandomFaultsEndInIntendedState` | 5.5 minutes to settle instead of 3 | Weaker: all five seeds fail at 3. It is the price of four changes in five minutes under any pattern |
| `TestQueueingMovesNoLeader` | The node now reports work and 80% of its CPU | **Weaker.** With the released workload a shard has 15 handovers in five minutes, where it had none: the tail verdict removes the leaders, the delay ends, and they return |
| `TestStreamAfterGoAwayNeverRuns`, `TestResigningNodeIsNotPromotable`, `TestRuleCIgnoresMemberThatIsLostOrUnverified`, two router tests | Replaced under new names | The same assertions, for the present mechanism |
| `TestWalletTransfers` | Removed with the example's own transfer protocol | Accepted |

### Reviewed later

Another model, which wrote none of these tests, compared each with its predecessor and with the code that it checks.

| Test | Change | Verdict |
|---|---|---|
| `resendWhileUnknown` in the independent check | Up to four resends after `unknown`, within the same 30 s, before `failed_precondition` is required | Accepted; weaker only where the original required more than the API promises. An attempt that a leader abandons is `unknown`, and a later refusal says nothing of it. A write that was wrongly applied meanwhile still fails the check, since its resend returns that outcome. So does the fault fixed in `0170d4a`, an `unknown` that never ends. A needless first `unknown` would pass here, and fails `TestBackupAndRestore`. The stated cause, a hedged copy in flight, was wrong and is corrected: the router waits for every attempt before it reports a final status |
| `TestEquivalentFilesGiveEqualRows`, `TestBadCSVRowNamesLineAndCause` | A file with lone CRs must give the same rows as one with LFs, and a bad row in it must name line 3, instead of the file being refused | As strict for the documented format. In eight further inputs, a quoted CR was kept, and no CR in an LF file split a row. A CRLF inside a CR file counts as two lines in error messages |
| `TestBackupAndRestore` | A foreign write during an interrupted restore must be refused, instead of being detected by the rerun | Stricter: seven commands must be refused with the cause, and no node may be ready. The exported accounts must still equal the original ones. The foreign key's absence afterward is not checked; the store refuses the write before it touches a key |
| `checkCorruptBackups` | The newer format is version 3 instead of 2 | As strict: still the lowest unsupported version, with the same message. If the replacement matched nothing, the restore would succeed and fail the test |
| `TestQueueingMovesNoLeader`, `TestUnexplainedQueueingBouncesNoLeader` | The first has a CPU figure and work. The second has the released workload, and allows one handover per shard instead of none | **Weaker.** The first keeps the limits on an easier workload. In the second a shard can change its leader three times, where it never did: the model's elections are not counted. No vote may move, and no leader may end on that node. This replaces the 15 handovers above |
| `TestRandomFaultsEndInIntendedState` | 5.5 minutes to settle instead of 3 | **Weaker.** A rerun at 3 minutes failed for all five seeds. The end state is the same, and the wait is the documented limit on changes |
| `TestShortPauseMovesNoVotes` | The shard must be back after 12 s instead of 5, and not within 9 | Weaker in time and stricter in order, as the documented 10 s require. Still exactly one handover and no reweight |
| `TestFaultAndRecoveryCostOneChangeEach`, `limitReweights` | A table that only adds a member is not counted | **Weaker:** twice as many tables can pass, and a last join that never ends is free in `limitReweights`. It is how the requirement counts a replacement. Every other table counts, since every change is joint, and a limit of zero still compares epochs |
| `TestFormerMembersDoNotKeepAReadFromSlowMembers` | Runs the core in virtual time, without sockets | As strict: the same scripts, 500 ms and timeout. It fails if the router does not skip former members |

## The last changes

A further model, which wrote none of this code, read three commits. It found no wrong answer to a data request and no lost write. The faults below are as of `1a2b5af`; [their fixes](#the-fixes-of-those-faults) follow.

| Commit | Verdict |
|---|---|
| `1f1573a`, a reserve of unanswered requests per shard | The engine's part is right: a shard's count and the node's change in one function, and a refusal precedes any effect. No test was changed; the new one covers the request count, not the bytes. **Incomplete, fixed for single keys in `3796776`:** gRPC and JSON requests first passed the limit in `internal/dataapi`, which had no reserve. On 16 nodes with `--max-pending-requests 64` and one cell stopped, 64 JSON reads of that cell made a node refuse a read of a healthy shard with 429. The proxy uses the same code |
| `8ecdbb3`, a `node` command waits only for its own moves | A drain or removal still waits until no vote table names the node. The removal of `TestChangeOfTheMapEndsDeferredReturns` is accepted: it tested only the reverted code, and `TestChangeLimitDelaysNoMoveOfTheMap` remains. **New fault, fixed in `ec20141`:** the command finds a joining node by the address that was typed, but the map follows `--advertise-address`. If the two differed, it waited for no replica. With 120 shards, `node add` reported "have their replicas" after 0.7 s, when the node had 12 of 100. With equal addresses it took 10 s, and the node had all 100 |
| `290e205`, at most 16,384 transfers in flight from one shard | Accepted. Routes are never replaced, every operation ends in `releaseOperation`, and the refusal passes through `classifyFailure`, so the resend of an unknown transfer stays unknown. No test was changed. By reading, transfers to a stopped destination are retried until their deadline and count meanwhile, so enough of them make the client refuse that shard's transfers to healthy destinations |

| Test | Change | Verdict |
|---|---|---|
| `TestMerge` | The generators start from a barrier instead of a time 2 s ahead | As strict: no assertion changed. Two new tests cover `--start-at`, and one of them requires that no write precedes it. The refusal of a late start from `WaitForStart` moved to the cluster generator, and that commit adds no test for it |
| `TestFaultyPayments` | No reads, instead of 20% | As strict: the same nine faults and expectations, and the verification must now find each without the help of a read. No case shows any longer that a read reveals a lost capture; `TestStaleReadIsDetected` covers that comparison |
| `TestDrainRunsStreamsUntilThePeerHasSeenItsStart`, for `TestStreamAfterGoAwayNeverRuns` | The drain sends two GOAWAY frames | As strict: a stream after the final GOAWAY must not run, and an earlier one must be answered. It also requires that a stream between the two runs |
| `TestWalletPayments`, for `TestWalletTransfers` | The example calls `Transfer`. A process is killed at its first answer, instead of between debit and credit | Accepted. Still exactly 14 of 20 raced payments, exact balances, now without a wait, and repeats after the request retention. **Weaker** in that the crash has no fixed point and only the first service's successful answers are compared. The state between debit and credit is now the store's, and the next test covers it |

### Two tests that a leader change could fail

The same model replaced these two. [Another reviewed the replacements](#the-fixes-of-those-faults).

`TestTransferToStoppedCellFinishesAfterRestartOfAllNodes` failed once on 2 cores: a new transfer to a stopped cell got `unknown` instead of `unavailable`. The first guess, an attempt in flight
at the deadline, was wrong: the source's log contains that transfer. A new leader measures the destination's silence from its own election, so it accepts transfers for about a second,
and the router's retry of a refused one reaches it. That recurred in one of nine later runs, with a change of term. The answer is right, since `Resolve` says `pending` and the transfer finishes once.
But `docs/payments.md` promised the refusal without this exception until `fd24610`, and the text of the `unknown` was that of the last refusal, "this attempt did not debit `from`".

The test now settles such a call with `Resolve`, and tries a new key up to five times. It accepts one debit per new term, which is **weaker**, and nothing else but `canceled`.
It still requires a `destination_unavailable`, and exact balances that include those debits. A build that never refuses failed it.

`TestBackupAndRestore` required `failed_precondition` from the first call with an old request ID. It now resends up to four times after `unknown`, as the independent check does,
and also requires that the key's version is unchanged. So a needless first `unknown` now passes both.

## The fixes of those faults

A model that wrote none of these commits or tests reviewed them at `fd24610`, by reading only. It did not repeat the two reproductions above on real processes.
It found no wrong answer, no lost write and no unjustified change to a test.

| Commit | Verdict |
|---|---|
| `3796776`, the reserve in `internal/dataapi` | Fixes the fault for single-key requests through gRPC, JSON, the stream and the proxy, which all pass `submit`. A request increments and decrements the same counter, also when it is refused. **Left:** all `BatchGet` and `Scan` calls share one reserve. Once such calls to a stopped shard have filled the limit, those to healthy shards are refused too, and `docs/limits.md` does not state this exception. Shards whose IDs are equal modulo 1,024 also share one. The new test calls `beginRequest` directly, so it does not check that `submit` passes the key's shard |
| `ec20141`, a joining node that advertises another address | Fixes the early return: if a typed address matches no node, every shard must have been seen with exactly its intended members. **Left:** in that case the command again waits for returns that the limit on a shard's changes defers, which can take minutes after faults, and it does not check that the joining node is healthy. A node's name or ID in the response would avoid both. The new test covers the wait, but not its end |
| `dee70c1` | Changes only `TestBackupAndRestore`; see below |
| `fd24610` | Changes only documents. The new row in `docs/payments.md` agrees with the stopped-cell test. The figures were not checked against their runs |

| Test | Change | Verdict |
|---|---|---|
| `TestTransferToStoppedCellFinishesAfterRestartOfAllNodes` (`1a2b5af`, `7b2024c`) | Up to five new transfers instead of one, until one gets `destination_unavailable`. Each earlier one must resolve to `canceled`, or to `pending` with one new term per debit | **Weaker, justified by the documented API.** The exception for a new leader was documented only after the test failed, so the promise was narrowed and the store is unchanged. The refusal is still required, and the amount in transit and all balances are still exact. A debit is not tied to the second after an election: any term since the first transfer allows it. Up to four calls may also end as `unknown`, or as `unavailable` with another reason, without a new term, if they are `canceled` |
| `TestBackupAndRestore` (`1a2b5af`) | Up to four resends of an old request ID after `unknown` | **Weaker, justified by the documented API,** which asks for that resend. `failed_precondition` is still required. Stricter in that the key's version must be unchanged |
| `TestBackupAndRestore` (`dee70c1`) | During an interrupted restore, `put` and `add` may exit with `unknown` as well as `unavailable` | **Weaker, justified by the documented API:** a write that is not confirmed in time is `unknown`. The message must still name the restore, and the five other commands must still be `unavailable`. The test no longer shows that a refused write ever ends as `unavailable` during a restore. Nor does it settle an `unknown`: the export compares the key of the `add`, but nothing checks that the key of the `put` is absent. The store refuses both before it touches a key |
| `runCommand` in `internal/cli` (`dee70c1`) | Delegates to a function that takes a list of exit codes | As strict: it passes one code |
