# What the system trusts

Random faults gave no wrong answer in the first release; operators' accidents did. Each accident falsified something that the code assumed without checking.
This is the list of such assumptions. Each row that can be false has a defence and a test, or stands under "Still trusted".

## Addresses

| Assumption | False when | Defence | Test |
|---|---|---|---|
| An address is the node in the map | Another node or cluster took it | Cluster ID and node name on every connection | `TestForeignNodeAtMemberAddressIsNeverUsed`, `TestCallerChecksNodeOfVersion1`, `TestVersion1ClientAcceptsOnlyItsCluster` |
| A list of endpoints is one cluster | It spans two | Their answers are compared | `TestEndpointsOfTwoClustersAreRefused`, `TestDiscoveryDoesNotDependOnTheFastestEndpoint` |
| A node that dials out can be dialed | A new port or address, a failed port mapping | A peer dials back; the node hands over or moves | `TestClusterFollowsNodesToNewAddresses`, `TestUnreachableNodeLeadsOnlyOnceReachable` |
| One process has a node's name | A copy is started | The one at the wrong address exits | `TestCopyOfRunningNodeExits` |
| A node in its own map is a member | It was removed while down | Peers refuse it, and it is not ready | `TestNodeThatIsNoMemberIsNotReady` |

Still trusted: an empty node that two clusters of one name list joins the first. A gRPC or JSON caller that sends no cluster ID trusts its endpoint, as does
a client of the first release between two clusters that were both created at protocol version 1.

## Files

| Assumption | False when | Defence | Test |
|---|---|---|---|
| A disk is as the node left it | It was rolled back in place | The flush marker, witnesses, and the narrowed rule C | `TestOneOldDiskLosesNoWrite`, `TestUnverifiedDiskWaitsForVoterThatMayHaveNewerWrite` |
| | It was copied, or is empty | Inode and birth time; no self-initialization | `TestOldDiskDoesNotCompleteAQuorum`, `TestEmptyNodeNeverInitializesItself` |
| | It ran elsewhere, or is a fork | The boot ID in manifest and marker | `TestDiskThatRanElsewhereIsUnverified`, `TestForkOfEqualLengthIsUnverified` |
| A witness remembers | It was idle and restarted | It flushes the numbers by itself | `TestIdlePeerFlushesWitnessNumber` |
| Committed entries match the leader's | An old disk was trusted | The replica halts | `TestReplicaHaltsWhenLeaderContradictsCommittedEntry` |
| An open file is the one that a restart finds | The directory was deleted, moved, replaced or unmounted | A path lookup after each flush | `TestNothingIsWrittenAfterDirectoryIsDeletedOrReplaced`, `TestDeletedDataDirectoriesAcknowledgeNoWrite` |
| Files that are not being written stay | One was deleted or overwritten | A check every second | `TestDeletionOfAnyFileFailsTheStore`, `TestOverwriteInPlaceFailsTheStore`, `TestIdleNodeNoticesDeletedDataDirectory` |
| A log belongs to the map beside it | The map is lost and another cluster dials | The cluster ID in the manifest | `TestLogWithoutMapJoinsNoOtherCluster` |
| A directory belongs to this node alone | A wrong path, a second process | The owner's name and a lock | `TestLockedOrForeignDirectoryIsRefused` |
| Bytes read are the bytes written | Corruption | Checksums; repair from peers | `TestCorruptFilesAreRepairedFromPeers` |
| Every binary understands the log | A downgrade | Versions in the map and the manifest; a halt | `TestProtocolVersionWaitsForEveryNodeAndThenExcludesOldBinaries`, `TestReplicaHaltsAtCommandThatItCannotDecode` |
| A failed flush can be repeated | The kernel dropped the pages | It never is | `TestFailedFlushIsNeverRetried` |
| Any other error is a broken disk | EMFILE, ENOMEM, a brief `chmod` | Errors that precede a write are retried | `TestDescriptorShortageIsNoDiskFailure`, `TestOnlyTransientErrorsBeforeAWriteAreRetryable` |
| Free space is `Bavail` × `Bsize` | The fragment size differs | `Frsize` | `TestFreeSpaceIsCountedInFragments` |
| The marker is in memory, private and present | A wrong directory, another user, a cleaner | Checks of type, owner and mode, which since version 5 allow the process's own groups, for Kubernetes' `fsGroup`; it is recreated | `TestMarkerFileRequiresTmpfs`, `TestMarkerFileIsRemovedIfItCannotBeUsed`, `TestRestartBesideDeadVotersNeedsOperatorOnlyAfterReboot` |

Still trusted: a disk keeps what it reports as flushed, which is false for a data directory on tmpfs. A machine's memory is never rolled back. A checkpoint
that rots is found only at the next start. The operator's word is true. [Guarantees](../docs/guarantees.md#7-old-and-empty-disks) has the two rollbacks that the marker misses.

## Clocks and timers

| Assumption | False when | Defence | Test |
|---|---|---|---|
| A node's clock is right | One is a year off | The median, used only while most agree | `TestOneWrongClockNeitherExpiresRequestsNorAppliesThemTwice` |
| Most clocks are right | All jump, or all boot wrong | A jump counts once it has lasted | `TestBriefJumpOfAllClocksLeavesNoTrace`, `TestBootWithAllClocksAheadExpiresNothing` |
| A jump that lasts is a correction | It ends after all | The horizon follows the outcomes | `TestLongJumpOfAllNodeClocksRefusesNoWriteAfterItEnds` |
| Time moves forward | All clocks go back | The horizon never falls | `TestExpiredRequestIsNotAppliedAgainWhenAllClocksGoBack` |
| A client's clock is right | It is ahead | Its request ID is refused | `TestRequestIDFromFutureIsRefused` |
| Wall time measures a retention | A jump, a restart | Idempotency keys and holds use elapsed monotonic time | `TestIdempotencyKeySurvivesClockJumpAndRestart` |
| No answer means that a peer is silent | This process was paused | Only an unbroken run of requests counts | `TestPauseOfCoordinatorMakesNoMemberSilent` |
| A peer that answers makes progress | It keeps crashing, or cannot store a snapshot | It counts as silent | `TestCrashingNodeDoesNotBlockRestartBesideDeadNode`, `TestEmptyNodeThatCannotStoreSnapshotsDoesNotBlockRestart` |

Still trusted: nodes and clients are not *all* ahead for long ([the limits](clock-jumps.md)). A witness number that was raised by a clock far ahead can make a later
replacement disk be marked as lost once more, which costs one recovery. Certificates are checked against the wall clock, so a jump refuses new connections while it lasts.

## Counters

Every increment, shift and narrowing of an integer below 64 bits was listed with the type checker and then read.

| Counter | Wraps after | Defence | Test |
|---|---|---|---|
| A router slot's generation | 2^31 uses | The slot is retired | `TestSlotAtItsLastGenerationIsRetired` |
| A page's generation | 2^32 snapshots | Pages are reset at the wrap | `TestSnapshotIsIsolatedWhenTheGenerationWraps` |
| A balance | 2^63 | The write is rejected | `TestStoreMatchesModel` |
| RPC IDs | They restart with the process | A random start | `TestReplyToEarlierIncarnationDoesNotConfirmRead` |

Bounded otherwise: terms, indexes, sequences and map versions have 64 bits. The log's epoch has 32, and counts starts. A request ID's time lasts until the year 10889.
Storage refuses a batch above 1 GiB, before its 32-bit length could wrap. The 16-bit generation of idempotency records may wrap, which only keeps a record longer. `int` is assumed to have 64 bits.

## Callers' retries

| Assumption | False when | Defence | Test |
|---|---|---|---|
| An error means that the write did not happen | A library or proxy resent it | An error speaks only of its attempt; `Resolve` settles the write | `TestResolveReturnsFirstOutcomeOrCancels`, `TestResolveSettlesUnknownUpdate` |
| A retry comes within the request retention | A crash, a long outage | Idempotency keys; `Resolve` says `expired` and does not guess | `TestResolveNeverCancelsForgottenWrite` |
| A retry has the same arguments | A bug in the caller | It is refused | `TestStoreMatchesModel` |
| A capture follows its hold | Reordering | It cancels the hold that has not arrived | `TestCaptureBeforeHoldCancelsIt` |
| A credit arrives once and in order | Retries, a change of leader | A sequence and a floor per link | `TestNextLeaderDeliversWithoutDoublingCredit`, `TestFloorWaitsForOldestTransfer` |
| Retries are cheap | Thousands of rejected Puts of a large value | Small outcomes | `TestRejectedPutsDoNotStoreValue` |

Still trusted: the time of the first send that a caller gives `Resolve` is right to within 10 minutes.

## Frame commands of the read role

A read credential could take `Update` turns, and raise one shard's snapshot number by 2^24 per command, so that the other shards never caught up.
The roles now have a list of what they may send, and everything else needs `admin`.

Refusing `Snapshot` to readers would have ended `export --sum` for auditors. A fixed bound on their numbers would let one reader use up the numbers of all.
So below `admin` a number is at most the Unix time in seconds, and a snapshot first raises the shards that are more than half a step behind: about 215 rounds at worst.
A reader that keeps renewing eight captures still blocks snapshots, but only while it runs.
