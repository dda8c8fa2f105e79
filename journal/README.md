# Journal

The journal records why wqkv is built as it is. Each entry covers one design decision or one bug: the problem, the options that were tried with their measurements, the wrong guesses, and the choice.

An entry describes the code at the time when it was written, so its names and figures can be outdated. The [manual](../README.md) describes the present product, and [Performance](../docs/performance.md) has the current figures.

## Read these first

1. [replicated-log](replicated-log.md): Why weighted voting runs on one log for each shard.
2. [six-replicas](six-replicas.md): When weights gain anything, and so why the default is six replicas.
3. [no-leases](no-leases.md): How any replica answers a read safely, with no clock.
4. [mechanisms](mechanisms.md): What votes, leader moves and hedging each contribute against a slow node.
5. [health](health.md): How a slow node is detected.
6. [slow-onset](slow-onset.md): The hardest case of reweighting, in which most members turn slow at once.
7. [one-old-disk](one-old-disk.md): The stale read that shaped the rules of recovery.
8. [event-loop](event-loop.md): The roofline of an operation, and the steps toward it.
9. [admission](admission.md): How a collapse under overload was ended.
10. [payments-with-legs](payments-with-legs.md): How a payment commits on several shards.
11. [archive-files](archive-files.md): How idempotency keys are kept forever in bounded memory.
12. [simulator](simulator.md): How all of this is tested, and what the tests have found.

## Conventions

- An ID such as K16 names a bug. Its line in this index gives the symptom. Most are fixed, and [Known issues](../README.md#known-issues) lists those that are still open.
- *Reverted* marks an entry whose code [was not kept](reverted-speed-work.md). The commits that such an entry cites, or a section named "Reverted additions", are not in the repository. *Superseded* marks an entry whose design a later one has replaced.
- The five earlier releases are the commits `2b31e5e`, `8f30b3f`, `6a4e5e2`, `ef65440` and `cc1d362a`, with protocol versions 1 to 5.
- A new entry gets one line in its subject below.

## Subjects

- [Consensus, votes and elections](#consensus-votes-and-elections)
- [Health, planning and placement](#health-planning-and-placement)
- [Recovery and old disks](#recovery-and-old-disks)
- [Storage and the state machine](#storage-and-the-state-machine)
- [Identities, retention and clocks](#identities-retention-and-clocks)
- [Payments](#payments)
- [The archive and history](#the-archive-and-history)
- [Backup and restore](#backup-and-restore)
- [Import](#import)
- [Routing and the Go client](#routing-and-the-go-client)
- [The API, gateways and examples](#the-api-gateways-and-examples)
- [Overload](#overload)
- [CPU time and latency](#cpu-time-and-latency)
- [Membership, upgrades and operation](#membership-upgrades-and-operation)
- [Security](#security)
- [The structure of the code](#the-structure-of-the-code)
- [Tests and the simulator](#tests-and-the-simulator)
- [Independent checks and reviews](#independent-checks-and-reviews)
- [Benchmark runs](#benchmark-runs)

## Consensus, votes and elections

- [replicated-log](replicated-log.md): Why each shard has one log with weighted quorums, instead of Paxos for each key.
- [six-replicas](six-replicas.md): Which number of replicas lets weights gain anything.
- [no-leases](no-leases.md): Why a read gathers votes and uses no lease.
- [mechanisms](mechanisms.md): What moving votes, moving leaders, moving replicas and hedging each gain alone.
- [takeover](takeover.md): How a stalled leader is replaced in milliseconds.
- [slow-onset](slow-onset.md): How an election and a vote change share one slow round trip when most members turn slow.
- [slow-quorums](slow-quorums.md): The first design for the onset of a slow majority. *(reverted)*
- [minority-read-quorums](minority-read-quorums.md): Why R must exceed the votes of any minority.
- [split-vote-after-outage](split-vote-after-outage.md): Why a shard had no leader for seconds after all its members were back.
- [hot-key](hot-key.md): How one key takes 5,000 writes a second while its votes keep changing.
- [resource-limits](resource-limits.md): How a node at its memory or disk limit takes part, and how a replica catches up in bounded memory.

Bugs:

- [K22](k22-capacity-behind-cut-link.md): Writes were refused although a write quorum had room.
- [K24](k24-catch-up-under-writes.md): A state copy stops all writes, and a distant replica never catches up.
- [K25](k25-leader-accepts-no-connections.md): A leader that could not accept connections kept its shards.
- [K65](k65-stalled-flush-in-timeouts.md): The age of a stalled flush entered the timeouts.
- [K66](k66-writes-across-cut-zones.md): Writes failed across a cut between two zones.
- [K69](k69-endless-state-copies.md): A state copy never ends.
- [K73](k73-stale-hub.md): No leader was elected if the only well-connected member was behind.
- [K124](k124-scan-waits-for-background-entry.md): A Scan waited for entries that change no key.
- [K137](k137-slow-majority.md): Operations time out when most members of a shard turn slow.
- [K141](k141-removal-notice-to-self.md): A removed leader sent its removal notice to itself.
- [K174](k174-limited-leader-without-successor.md): A limited leader without a successor accepted new data.
- [K203](k203-simulated-shard-stays-in-recovery.md): A member that was removed and added again refused every state copy.
- [k340-one-way-split](k340-one-way-split.md): K340 and K356. A minority that cannot hear the leader stops its shard.
- [k421-slow-uplink](k421-slow-uplink.md): K421. Why writes wait two delays behind a slow uplink.
- [k357-nearly-all-nodes-slow](k357-nearly-all-nodes-slow.md): K357. Which calls must fail when nearly all nodes turn slow.

## Health, planning and placement

- [health](health.md): How a node is judged slow, with no false verdict for noise or distance.
- [tail-health](tail-health.md): How a node is judged by its stalls when its usual latency is good.
- [excused-lateness](excused-lateness.md): How a busy node is told from a stalled one.
- [planner](planner.md): How each leader plans its votes, its successor and its replicas.
- [damping](damping.md): Why one damper replaced five mechanisms against flapping.
- [placement](placement.md): How replicas are spread over cells, zones and machines.
- [load-placement](load-placement.md): When leaderships move because of load.
- [concentrated-leaders-on-machines](concentrated-leaders-on-machines.md): Whether leading only from strong nodes lowers the tail on real machines.
- [starved-nodes](starved-nodes.md): How a node is detected whose host withholds CPU time.
- [mostly-down-nodes](mostly-down-nodes.md): When a node that keeps reconnecting loses its replicas.
- [gray-failure](gray-failure.md): What gray failures and failovers did on real processes.
- [gray-failure-rows](gray-failure-rows.md): Lost packets, false verdicts under overload, and a majority of slow disks. *(reverted)*

Bugs:

- [K27](k27-silent-wait-for-room.md): A drain that lacked room waited silently.
- [K28](k28-replica-limit.md): `node remove` exceeded the limit of replicas per node.
- [K92](k92-machine-labels-across-zones.md): `node remove` deadlocked if a machine label occurred in several zones.
- [K93](k93-dead-node-of-another-cell.md): `node add` never ended beside a dead node of another cell.
- [K96](k96-reweight-dropped-a-member.md): `shard reweight` dropped an omitted member, which was never rebuilt.
- [K126](k126-replace-waits-for-suppression.md): `node replace` waited on suppressed changes.
- [K200](k200-verdict-flipped-without-a-frame.md): A silent peer flipped between down and healthy.
- [K217](k217-node-add-waited-after-restart.md): After a restart, `node add` waited for minutes without a reason.
- [k334-elections-on-noisy-hosts](k334-elections-on-noisy-hosts.md): Healthy clusters replaced their leaders constantly (K334, K226).
- [k343-move-dropped-third-zone](k343-move-dropped-third-zone.md): K343. A move removed a shard's only replica in its third zone.
- [k344-leader-behind-mtu-black-hole](k344-leader-behind-mtu-black-hole.md): K344. A leader behind a path that drops full-size packets kept its shards.
- [k346-uneven-zones](k346-uneven-zones.md): K346. `init` accepted zones that do not survive the loss of one.
- [wait-for-reserves](wait-for-reserves.md): A candidate stopped waiting for a reserve too soon.

## Recovery and old disks

- [trust](trust.md): Which assumptions the system makes, and how each is defended.
- [one-old-disk](one-old-disk.md): How one restored disk image caused a stale read, and what prevents it.
- [node-admission](node-admission.md): Why an empty or copied directory waits for an operator.
- [observed-voter-in-reduced-table](observed-voter-in-reduced-table.md): How an observed voter completed a quorum in a table with few votes.
- [unflushed-removal](unflushed-removal.md): How an unflushed removal verified a disk.
- [deaths-after-restarts](deaths-after-restarts.md): Whether an outage after restarts and two deaths was a bug.
- [power-loss](power-loss.md): Whether acknowledged writes survive real power losses.

Bugs:

- [K2](k2-old-disks.md): Rolled-back disks lost acknowledged writes.
- [K3](k3-second-process.md): A second process under one name split every shard.
- [K16](k16-reboot-beside-dead-voters.md): Shards waited for dead voters after a reboot.
- [k16-planned-reboot](k16-planned-reboot.md): K16. How a shutdown record lets a planned reboot serve beside dead voters.
- [k452-reboot-does-not-fence](k452-reboot-does-not-fence.md): K452. A reboot no longer fenced the earlier machine of a moved disk.
- [K530](k530-trusted-early-copy.md): A trusted copy from before its original's shutdown intent lost writes.
- [k532-trust-without-witnesses](k532-trust-without-witnesses.md): K532. `trust-disks` succeeded although no shard could serve.
- [K63](k63-false-disk-rollback.md): A restarted node reported a rollback of an intact disk.
- [K74](k74-short-recovery-timeout.md): A recovery timeout below 400 ms never ended.
- [K121](k121-damaged-copies.md): `clear-lost-state` accepted copies that the nodes knew to be damaged.
- [K125](k125-slow-voter-prolongs-restart.md): One slow disk prolonged the outage after a restart.
- [K127](k127-power-loss-with-all-voters-up.md): Shards stopped after a power loss although every voter had returned.
- [k127-two-faulty-voters](k127-two-faulty-voters.md): K127. A reboot beside two faulty voters stopped the shard.
- [K128](k128-trusted-disk-returns.md): An old disk lost writes after a truthful `trust-disks`.
- [K151](k151-failed-disk-after-power-loss.md): A failed disk stopped all shards after a power loss.
- [K153](k153-failed-clear-started-some-shards.md): A failed `clear-lost-state --all` started some shards, and the runbook then lost their writes.
- [K159](k159-accepted-damage-served-nothing.md): `--accept-damage` exited with 0, and nothing served.
- [K163](k163-recovery-of-many-shards.md): Thousands of shards did not start on few CPUs.
- [K164](k164-started-copies-stopped-cluster.md): Started copies of the data directories stopped the running cluster.
- [K166](k166-zeroed-log-tail.md): `clear-lost-state` accepted copies whose log had lost its tail.
- [K189](k189-start-before-mount.md): A start on empty mount points marks the intact disks as rolled back.
- [K196](k196-clear-ignored-unheard-witness.md): `clear-lost-state --all` proceeded although a witness was unheard.
- [K197](k197-refused-copy-erased-marker.md): The start of a refused copy erased the flush marker's evidence.
- [K198](k198-zero-check-off-after-upgrade.md): The check for a zeroed tail was off after an upgrade.
- [K199](k199-repaired-segment-was-recycled.md): A repaired segment was recycled with its zero block.
- [K204](k204-observed-voter-recovered-early.md): An observed voter recovered without the entries that supersede two processes.
- [K205](k205-trusted-observed-voter.md): Two old disks hide writes beside a trusted voter that was stalled.
- [K218](k218-suggested-command-lacked-a-flag.md): Three messages suggested `trust-disks` without `--rebooted`.
- [k317-late-trust-grant](k317-late-trust-grant.md): K317. A grant of `trust-disks` acts after the command has failed.
- [k448-two-recoveries-in-reduced-table](k448-two-recoveries-in-reduced-table.md): K448, K357. An old disk and a replaced process hid a write in a reduced table.
- [k463-reboot-beside-dead-zone-of-seven](k463-reboot-beside-dead-zone-of-seven.md): K463. A crash beside a dead zone stopped shards of seven replicas.
- [k464-join-changed-rule-c](k464-join-changed-rule-c.md): K464. A join by one entry changed rule C, and could hide a write.
- [k465-two-reboots-beside-two-dead-members](k465-two-reboots-beside-two-dead-members.md): K465. Two reboots beside two dead members stopped shards of seven replicas.
- [k466-rescaling-used-up-vote-changes](k466-rescaling-used-up-vote-changes.md): K466. Rescaled votes used up a shard's changes.
- [k468-two-crashes-beside-three-dead](k468-two-crashes-beside-three-dead.md): K468. Two crashes beside three dead replicas stop a shard (open).

## Storage and the state machine

- [storage](storage.md): Why the disk has a segmented log and not Pebble.
- [log-sector-checksums](log-sector-checksums.md): How a corrupt last batch is told from a torn one.
- [missing-files](missing-files.md): What a node does when its files vanish or a write fails for a moment.
- [state-machine](state-machine.md): How keys and outcomes are laid out in memory.
- [memory-and-disk-bounds](memory-and-disk-bounds.md): What can grow, and which limit counts it.
- [disk-limit-and-forecast](disk-limit-and-forecast.md): What happens as disks fill, and how the days left are forecast.
- [idle-shards](idle-shards.md): How idle shards are made to cost nothing.
- [shard-count](shard-count.md): Why the replicas per node are limited.

Bugs:

- [K13](k13-damaged-and-volatile-files.md): Acknowledged writes in files that a restart would not find.
- [K81](k81-replay-memory.md): With many shards, nodes ran out of memory at every restart.
- [K82](k82-disk-limit.md): At the disk limit, deletes filled the disk or freed nothing.
- [K86](k86-batch-during-stall.md): A long disk stall ended in a permanent flush failure.
- [K91](k91-truncated-manifest.md): A manifest truncated to its valid slot failed the node.
- [K109](k109-oversized-checkpoints.md): A limited node checkpointed the same shards without end.
- [K138](k138-tombstones-after-upgrade.md): Deletes raise memory after an upgrade.
- [K139](k139-idle-flushes.md): A few entries keep a node with a small log flushing.
- [K188](k188-truncated-segment-was-recycled.md): The repair of a truncated log segment kept the short file.

## Identities, retention and clocks

- [resolve](resolve.md): How a caller settles a write whose outcome is unknown.
- [resolve-with-the-write](resolve-with-the-write.md): Why `Resolve` takes the original write.
- [idempotency-keys](idempotency-keys.md): How idempotency keys were first stored.
- [identity-timestamps](identity-timestamps.md): Why every identity has a timestamp, so that a late resend is refused.
- [changing-retentions](changing-retentions.md): How a retention changes without applying a resend again.
- [clock-jumps](clock-jumps.md): How writes continue after all clocks jump forward and back.
- [shard-clock](shard-clock.md): How a shard's clock keeps running across changes of leader.
- [hold-expires-at](hold-expires-at.md): Why each hold has an absolute deadline.

Bugs:

- [K6](k6-closing-of-forgotten-hold.md): A repeated closing denied a payment that was made.
- [K7](k7-resolve-with-destination-key.md): `Resolve` with a transfer's `to` key answers `canceled`.
- [K15](k15-chosen-hash-collisions.md): Chosen collisions gave another write's outcome.
- [K17](k17-long-clock-jump.md): A long jump of all clocks refused all writes.
- [K47](k47-closing-after-timeout.md): A closing was judged by an old reading of the clock.
- [K48](k48-outage-not-counted.md): An outage of a majority did not count toward a hold's timeout. *(superseded)*
- [K49](k49-hold-forgotten-before-closing.md): A hold was forgotten before its closing.
- [K59](k59-old-frames-set-time-back.md): Frames from before a pause set the cluster's time back.
- [K62](k62-default-minimum-in-fingerprint.md): An `Add` with and without `min_balance: 0` had one fingerprint.
- [K88](k88-expiry-with-dead-peers.md): Outcomes never expired with half of a cell dead.
- [K112](k112-resolve-after-clock-correction.md): `Resolve` canceled an applied write after the clocks were corrected.
- [K149](k149-map-change-with-wrong-clock.md): A node with a wrong clock could not change the cluster map.
- [K154](k154-minority-sets-time.md): A minority of slow clocks set the cluster's time.
- [K156](k156-backup-revived-overdue-hold.md): A backup revived an overdue hold. *(superseded)*
- [K192](k192-inherited-bound.md): Old bounds on a shard's clock timed holds wrongly.
- [K193](k193-hold-from-before-upgrade.md): A hold from before an upgrade was captured late. *(superseded)*
- [K194](k194-skew-blocks-salvage.md): A small skew can block a backup after a power loss. *(superseded)*
- [K207](k207-backup-lengthened-holds.md): A backup lengthened holds after two fast clocks of three. *(superseded)*
- [K214](k214-cut-off-node-counted-suspension.md): A cut-off node counted the anchor's suspension, and expired holds early.
- [K215](k215-future-hold-reported-missing.md): A captured hold with a request ID from the future was reported as never opened.
- [K221](k221-closing-at-expiry.md): A repeated closing denied a paid hold at the expiry of its record.
- [K223](k223-slow-network-confirms-no-bound.md): Holds expire late after a crash on a slow network. *(superseded)*
- [k305-write-applies-after-expired](k305-write-applies-after-expired.md): K305. A write applies after `Resolve` has answered `expired`.
- [k306-late-resend-after-upgrade](k306-late-resend-after-upgrade.md): K306. An upgraded cluster applies a late resend again.
- [k307-resend-after-drop-file](k307-resend-after-drop-file.md): K307. A resend applies twice after `recover drop-file`.
- [k353-drop-of-file-from-fast-clocks](k353-drop-of-file-from-fast-clocks.md): K353. The drop of a file from fast clocks refuses new keyed writes.
- [k376-keys-forgotten-after-unlimited](k376-keys-forgotten-after-unlimited.md): K376. Keys are forgotten at once after a change from `unlimited`.
- [k402-zero-minimum-not-compared](k402-zero-minimum-not-compared.md): K402. `min_balance: 0` is in no fingerprint.
- [k447-admin-call-dated-by-one-clock](k447-admin-call-dated-by-one-clock.md): K447. One fast clock set the horizon of a dropped file.
- [k455-replaced-id-of-lost-hold](k455-replaced-id-of-lost-hold.md): K455. A replaced request ID gave a lost hold a second timeout.
- [k458-replaced-ids-close-future-timestamps](k458-replaced-ids-close-future-timestamps.md): K458. Replaced request IDs caused a second outage after a jump of the clocks.

## Payments

- [transfers](transfers.md): How money moves between two shards, and how holds work.
- [payments-with-legs](payments-with-legs.md): How a payment with several legs commits, and how accounts enforce rules.
- [accounts-in-the-interfaces](accounts-in-the-interfaces.md): How accounts and legs appear in the API, imports and sums.
- [link-rollback](link-rollback.md): How two shards detect that one has lost transfers.
- [transfer-speed](transfer-speed.md): What limits the rate of transfers.
- [apply-cost](apply-cost.md): What a transfer costs its six replicas, and what lowered that.
- [credit-channel](credit-channel.md): Why credits travel in the frames of peers.
- [sparse-connections](sparse-connections.md): Why the router's own messages saturated 300 machines under transfers.

Bugs:

- [K4](k4-second-rollback.md): A second rollback credited a transfer twice.
- [K4](k4-written-off-transfers-were-forgotten.md): The list of transfers in doubt existed only in one command's output.
- [K21](k21-overloaded-transfers.md): Overloaded transfers to one account timed out.
- [K45](k45-fee-recipe.md): The fee recipe paid the merchant without the fee.
- [K67](k67-credit-in-partial-partition.md): A transfer stayed in transit during a partial partition.
- [K80](k80-sparse-links.md): Settled transfers left memory that was quadratic in the shard count.
- [K102](k102-debits-to-silent-destination.md): Transfers were debited long after their destination fell silent.
- [K117](k117-reset-links-memory.md): `recover reset-links` allocated every possible link.
- [k244-reserved-credit-stalls-link](k244-reserved-credit-stalls-link.md): K244. A credit that only a reservation refuses stalls its link.
- [k308-capture-behind-uncommitted-hold](k308-capture-behind-uncommitted-hold.md): K308. A Capture behind its uncommitted Hold applied late.
- [k309-capture-after-expires-at](k309-capture-after-expires-at.md): K309. A Capture applied after `expires_at` on slow links, and after a restore.
- [k422-resent-hold-gets-second-timeout](k422-resent-hold-gets-second-timeout.md): K422. A hold that a restore had lost got a second timeout.
- [k310-closed-hold-looked-applied](k310-closed-hold-looked-applied.md): K310. Lookup answered `applied` for a hold that was voided, had expired or was refunded.
- [k311-lookup-went-back](k311-lookup-went-back.md): K311. Lookup answered `pending` after `applied`, and `voided` before the money had returned.
- [k318-fee-recipe](k318-fee-recipe.md): K318. The fee recipe kept the fee of a failed order, or never ended.
- [k401-empty-leg-amounts](k401-empty-leg-amounts.md): K401. `leg_amounts: []` captures the whole hold.
- [k413-slow-cell-cannot-be-paid](k413-slow-cell-cannot-be-paid.md): K413. An account can never pay an account in a slow cell.
- [k414-expired-holds-block-healthy-shard](k414-expired-holds-block-healthy-shard.md): K414. Holds that expire during an outage block a healthy shard.
- [k415-crossed-reservations-livelock](k415-crossed-reservations-livelock.md): K415. Payments that have each reserved what the other needs never end.
- [k416-stale-default-asset](k416-stale-default-asset.md): K416. A cell with an old map rejects valid payments after `default_asset` is set.
- [k417-busy-key-cannot-be-converted](k417-busy-key-cannot-be-converted.md): K417. A busy plain key cannot be converted to an account.
- [k418-wrong-result-fields](k418-wrong-result-fields.md): K418. Wrong fields in the results of accounts and payments.
- [k440-views-listed-reset-links](k440-views-listed-reset-links.md): K440. After `recover reset-links`, every view listed all pairs of shards.
- [k441-views-encoded-held-postings](k441-views-encoded-held-postings.md): K441. With many open holds, every backup stalled writes.
- [k480-overdue-step-starts-again](k480-overdue-step-starts-again.md): K480. Each step of a payment among slow nodes ran twice.
- [k481-first-payments-to-slow-cell](k481-first-payments-to-slow-cell.md): K481. The first payments to a slow cell were refused.
- [k482-stale-round-trip](k482-stale-round-trip.md): K482. A delay that had ended prolonged the debits for a dead destination.
- [k483-detours-among-slow-nodes](k483-detours-among-slow-nodes.md): K483. Payments among slow nodes took detours that could not succeed.
- [k502-probe-ends-before-detour](k502-probe-ends-before-detour.md): K502. A probe ends before its detour starts (open).

## The archive and history

- [archive-files](archive-files.md): The format of the archive's files, and how they are merged.
- [archive-state](archive-state.md): What every replica applies: the tail, checks and expiry.
- [archive-replication](archive-replication.md): How archive files reach the replicas.
- [archive-checks](archive-checks.md): How a leader checks a write against the files.
- [archive-benchmarks](archive-benchmarks.md): How fast the archive is, and why it reads in batches.
- [archive-backups](archive-backups.md): How backups and restores include the archive.
- [history-records](history-records.md): Where the records of changes come from, and when they expire.
- [history-files](history-files.md): How history is stored in files.
- [history-statements](history-statements.md): How a key's statement and a write's state are read.
- [history-feed](history-feed.md): How consumers get every change in order without delaying writes.
- [history-at-speed](history-at-speed.md): What history cost in its first runs on a quiet machine.
- [k300-members-without-files](k300-members-without-files.md): K300. A member without its archive files counted as recovered.
- [k301-truncated-archive-files](k301-truncated-archive-files.md): K301. A truncated archive file counted as a copy.
- [k302-incomplete-archives](k302-incomplete-archives.md): K302. A node with one file, or none, counted as having the archive.
- [k419-pair-without-files](k419-pair-without-files.md): K419. A substitute and its keeper counted as a copy of files that neither had.
- [k304-k316-logged-settings](k304-k316-logged-settings.md): K304, K316. A shard misses a setting, or an older map undoes it.
- [k314-closed-periods](k314-closed-periods.md): K314. A change is in neither of two adjacent periods.
- [k442-wrong-minority-dates-changes](k442-wrong-minority-dates-changes.md): K442. One slow clock dated changes in a closed period.
- [k454-isolated-minority-dates-changes](k454-isolated-minority-dates-changes.md): K454. So did a wrong minority while no other node answered.
- [k523-fast-clock-dates-start-of-history](k523-fast-clock-dates-start-of-history.md): K523. One fast clock left `retained_since` a year ahead.
- [k521-slow-clock-dates-start-of-history](k521-slow-clock-dates-start-of-history.md): K521. One slow clock put `retained_since` before unrecorded changes.
- [k315-write-offs-in-statements](k315-write-offs-in-statements.md): K315. A statement misses a `write_off`, and several share a version.
- [k341-oversized-tails](k341-oversized-tails.md): K341. A tail grows too large for a file, and stops its shard for good.
- [k342-quadratic-tail-index](k342-quadratic-tail-index.md): K342. Old idempotency keys stalled the raise, and slowed a restore.
- [k347-shorter-history-retention](k347-shorter-history-retention.md): K347. A shorter `history_retention` frees nothing for a whole new retention.
- [k347-full-node-keeps-expired-files](k347-full-node-keeps-expired-files.md): K347. A node that the archive had filled never deleted its expired files.
- [k348-hot-shard-on-small-disks](k348-hot-shard-on-small-disks.md): K348. On small disks, one hot shard stopped all shards.
- [k349-unavailable-file-stops-merges](k349-unavailable-file-stops-merges.md): K349. One file without a copy stopped its shard's merges.
- [k350-failed-archive-flush](k350-failed-archive-flush.md): K350. One failed flush of the archive's directory ended all saves.
- [k351-tasks-on-slow-links](k351-tasks-on-slow-links.md): K351. On slow links a tail never became a file.
- [k253-task-waits-for-dead-holders](k253-task-waits-for-dead-holders.md): K253. A task waited for holders that were down.
- [k355-loaded-node-with-many-files](k355-loaded-node-with-many-files.md): K355. What 300,000 archive files cost a loaded node.
- [merged-file-checks](merged-file-checks.md): Only the builder checked a merged file.

## Backup and restore

- [backup](backup.md): How a restore keeps old versions and request IDs from acting on new data.
- [snapshot](snapshot.md): How a backup under load is made to add up, with no trust in clocks.

Bugs:

- [K5](k5-request-ids-around-a-restore.md): Request IDs around a restore.
- [K11](k11-transfers-in-doubt-restored-as-applied.md): After a restore without a snapshot, rejected transfers resolved as applied.
- [K12](k12-snapshot-pause-too-short.md): Distance alone lowered a snapshot to `transfers`.
- [K37](k37-exports-blocked-backups.md): Eight stalled exports blocked every backup.
- [K46](k46-duplicated-proofs.md): A snapshot duplicated transfers at a part boundary.
- [K50](k50-salvage-omitted-acknowledged-writes.md): `backup --salvage` omitted acknowledged writes.
- [K51](k51-restore-kept-unverified-rows.md): A resumed restore kept rows that had failed their checksum.
- [K52](k52-commands-changed-other-runs-files.md): Backups and exports deleted or replaced other runs' files.
- [K53](k53-restore-into-shorter-retention.md): A restore into a shorter retention dropped live idempotency keys.
- [K58](k58-overlapping-and-interrupted-restores.md): A second run of a restore fenced the live cluster, and an interrupted one misreported it.
- [K60](k60-restore-into-older-protocol.md): Restore and `init --for-restore` against nodes of an older protocol version.
- [K77](k77-operator-clock-in-backup-and-restore.md): A fast clock on the operator's machine blocked a restored cluster, or a restore.
- [K97](k97-snapshot-reads-gave-up.md): A backup took no new snapshot after its keepers died, and a slow export failed as unknown.
- [K110](k110-restore-by-older-tool.md): After a restore by commit 8f30b3f, lost writes were canceled.
- [K115](k115-undelivered-transfer-taken-as-credited.md): A backup took an undelivered transfer as credited.
- [K116](k116-slow-operator-clock-canceled-lost-write.md): A slow clock on the operator's machine made `Resolve` cancel an acknowledged write.
- [K118](k118-salvage-copied-older-state.md): A salvage copied an older state than it had selected.
- [K120](k120-older-backup-failed-after-link-reset.md): After `reset-links`, `backup` and `export` of 8f30b3f failed.
- [K123](k123-newer-outcomes-in-older-backup.md): A backup of format 2 could contain outcomes of version 3.
- [K129](k129-backup-omitted-write-offs.md): A backup omitted the unacknowledged write-offs.
- [K152](k152-version-2-restore-after-cancellation.md): A restore of version 2 still contradicted a cancellation.
- [K155](k155-salvage-of-diverged-log.md): A salvage accepted a restarted node's diverged log.
- [K160](k160-salvage-failed-for-one-shard.md): One shard without a replica prevented the salvage of all others.
- [K161](k161-no-snapshot-needs-write-quorum.md): `--no-snapshot` can need a write quorum.
- [K202](k202-export-fails-after-drain.md): A membership change fails a running export.
- [K208](k208-moves-use-up-snapshots.md): Replica moves used up a backup's snapshots.
- [K210](k210-second-restore-canceled-ignored-ids.md): After a second restore, `Resolve` canceled ignored request IDs.
- [k313-restore-of-the-most-shards](k313-restore-of-the-most-shards.md): K313. The backup of 32,768 or more shards could not be restored.
- [k352-restore-refuses-existing-clients](k352-restore-refuses-existing-clients.md): K352. The runbook's restore refuses the old cluster's clients.
- [k372-backup-during-moves](k372-backup-during-moves.md): K372. A backup failed while shards moved.
- [k443-wrong-minority-dates-backup](k443-wrong-minority-dates-backup.md): K443. A minority of wrong clocks dated a backup or a restore.
- [k453-one-slow-machine-dates-restore](k453-one-slow-machine-dates-restore.md): K453. One slow machine dated a restore that ran on it.
- [k446-snapshot-steps-in-flight](k446-snapshot-steps-in-flight.md): K446. A snapshot sent a step to every shard at once.
- [k467-step-limit-outlasted-pause](k467-step-limit-outlasted-pause.md): K467. The bound on a snapshot's steps cost backups their consistency.
- [k500-export-of-many-shards](k500-export-of-many-shards.md): K500. An export took a round trip for each shard.
- [k522-resend-repeats-unmatched-credit](k522-resend-repeats-unmatched-credit.md): K522. After the restore of unmatched transfers, a resend credited the payee again.
- [k524-refused-restore-blames-wrong-clock](k524-refused-restore-blames-wrong-clock.md): K524. A refused restore blamed the wrong clock.
- [k525-restore-names-no-uncapturable-hold](k525-restore-names-no-uncapturable-hold.md): K525. A restore did not say which holds it had made uncapturable.
- [k526-restore-trusts-history-that-starts-late](k526-restore-trusts-history-that-starts-late.md): K526. A restore trusted a history that began after the credit.
- [k534-lease-starts-late](k534-lease-starts-late.md): K534. The lease of an abandoned backup starts late (open).
- [k520-salvage-horizon-before-its-writes](k520-salvage-horizon-before-its-writes.md): K520. After a salvage that missed a shard, a resent transfer was credited twice.

## Import

- [import](import.md): How an import is kept from storing wrong amounts.

Bugs:

- [K10](k10-totals-and-truncated-imports.md): `import` stored totals and truncated files.
- [K55](k55-misread-input.md): `import` and the JSON API stored misread input.
- [K119](k119-import-of-first-release.md): A repeated import recreated an account that the first release imported.
- [K143](k143-sum-confirmed-a-scale.md): A matching `--expect-sum` silenced the refusal of scaled amounts.
- [K144](k144-keys-in-other-number-formats.md): `import` stored keys such as `1.2345678E7` and `22.345.678`.
- [K145](k145-shifted-columns.md): `import` stored two kinds of shifted columns.
- [K146](k146-file-changed-during-import.md): `import` stored rows that it had not validated.
- [K158](k158-more-forms-of-listed-misreads.md): `import` stored six more forms of misreads that the manual lists as refused.
- [K211](k211-damaged-keys-were-imported.md): `import` stored balances under damaged keys.
- [k312-repeated-import-recreates-key](k312-repeated-import-recreates-key.md): K312. An import recreates a key that a client has deleted during its run.
- [k409-asset-check-skipped-empty-accounts](k409-asset-check-skipped-empty-accounts.md): K409. `import --asset` accepts a row of another currency whose balance is 0.
- [k410-json-bound-read-with-locale](k410-json-bound-read-with-locale.md): K410. A JSON number in `min_balance` is read with the decimal separator of the flag.
- [k411-missing-value-became-asset](k411-missing-value-became-asset.md): K411. `NULL` and `nan` in the asset column become assets.

## Routing and the Go client

- [client-routing](client-routing.md): How the client routes, hedges and retries without a goroutine for each operation.
- [router-core](router-core.md): Why the router has a deterministic core that the simulator runs.
- [read-targets](read-targets.md): Which replica gets a read.
- [shared-reads](shared-reads.md): How the late reads of a popular key share requests, so that they fill no queue.
- [zone-cut](zone-cut.md): Why a zone cut stalled the one-core machines of the remaining zones.
- [slow-client-path](slow-client-path.md): How one client avoids its own slow path to a healthy leader.
- [busy-leader-and-waiting-writes](busy-leader-and-waiting-writes.md): Why a busy leader made routers move all their waiting writes.
- [update-turns](update-turns.md): How many processes share `Update` on one key fairly.
- [client-cpu](client-cpu.md): Where the Go client's CPU time goes.
- [client-loops](client-loops.md): Whether a router should serve its connections from loops.

Bugs:

- [K8](k8-absent-values.md): A Go `Put` without a value erased the balance.
- [K29](k29-adds-starve-update.md): `Add`s starve `Update`.
- [K64](k64-rebuilt-shard-is-unreachable.md): No router found a shard that had left its mapped nodes.
- [K70](k70-client-loses-cluster.md): A running client lost the cluster.
- [K71](k71-update-starvation.md): A process's `Update`s of a key stop committing.
- [K72](k72-write-stops-resending.md): A write stopped resending halfway to its deadline.
- [K84](k84-router-slots.md): Bursts of reads left memory allocated until writes were refused.
- [K87](k87-async-recursion.md): A chain of refused asynchronous calls overflowed the stack.
- [K99](k99-unknown-spread-to-other-keys.md): One `unknown` write made other keys' refusals `unknown`.
- [K103](k103-client-start-with-silent-endpoint.md): A client did not start with six live endpoints of seven.
- [K113](k113-resends-on-a-slow-uplink.md): Resends saturate a client's slow uplink.
- [K114](k114-update-panic.md): `Update` panicked because of a value that was never confirmed.
- [K222](k222-returns-starve-update.md): Expiring holds and refunded transfers starve `Update`.
- [k371-slow-loop-gets-no-changes](k371-slow-loop-gets-no-changes.md): K371. A `Watch` with a slow loop gets cursors and no changes.
- [k381-update-stays-on-slow-path](k381-update-stays-on-slow-path.md): K381. An `Update` stayed slow if only its client's path to the leader was.
- [k510-update-starves-behind-cut-path](k510-update-starves-behind-cut-path.md): K510. An `Update` starved if only its client could not reach the leader.
- [k400-shared-reads](k400-shared-reads.md): K400 and K403. Reads that share a request affect each other.
- [k462-fan-in-counted-removed-nodes](k462-fan-in-counted-removed-nodes.md): K462. Removed nodes made a small cluster count as a large one.

## The API, gateways and examples

- [interfaces](interfaces.md): How fast gRPC, JSON and the stream are, and why wqkv has its own HTTP/2 server.
- [grpc-cpu](grpc-cpu.md): Where the CPU time of a unary gRPC call goes.
- [proxy-and-stream](proxy-and-stream.md): How programs in other languages get the Go client's routing and batching.
- [api-version](api-version.md): How the API was broken once, behind a cluster setting.
- [absent-values-and-claims](absent-values-and-claims.md): Why JSON's `null` is refused, and which outcomes an error message may claim.
- [readiness](readiness.md): What a health check must show for a load balancer to trust it.
- [buffer-limits](buffer-limits.md): How the memory that waits for callers is bounded.

Bugs:

- [K14](k14-drain-cut-streams.md): A drain cut streams whose callers had closed, or read slowly.
- [K19](k19-stopped-shard-blocked-stream.md): A stopped shard blocked a whole stream.
- [K32](k32-balancers-dropped-serving-nodes.md): The example balancers dropped serving nodes.
- [K54](k54-startup-check.md): `/startupz` passed on a wiped voter, and failed during a drain.
- [K56](k56-cli-identity.md): The printed identity applied a write twice, and a failed output hid a write.
- [K57](k57-examples-and-recipes.md): The examples reported another write's outcome, and the reconciliation recipe canceled nothing.
- [K68](k68-dns-outage.md): A DNS fault made every serving node unready.
- [K85](k85-compressed-stream-messages.md): Compressed stream messages bypassed the buffer budget.
- [K100](k100-stream-timeout.md): A stream's writes applied long after the server's timeout.
- [K101](k101-busy-proxy-was-ready.md): A busy proxy was ready without its cluster.
- [K105](k105-error-details.md): Errors lacked their identity or their reason.
- [K147](k147-idle-streams-kept-memory.md): An idle stream kept its last request.
- [K150](k150-compressed-batch-gets.md): Compressed `BatchGet`s killed a node.
- [K157](k157-budgets-ignored-memory-limit.md): Unread responses exceeded a small `memory-limit`.
- [K183](k183-errors-quoted-whole-input.md): Errors of admin calls quoted their whole input.
- [K190](k190-stream-example-had-no-timeout.md): The stream example waited for a silent connection.
- [K191](k191-examples-resolved-with-the-repeats-time.md): The gRPC examples reported an applied deposit as canceled.
- [K219](k219-drain-refusal-counted-as-failure.md): The stream example counted an orderly drain as a failure.
- [K224](k224-examples-settle-by-key.md): The gRPC examples did not say that they settle only writes with a `key`.
- [k354-dead-consumers](k354-dead-consumers.md): K354. The streams of a dead consumer use up a node's limit.
- [k370-slow-consumer-never-advances](k370-slow-consumer-never-advances.md): K370. A slow consumer is disconnected before its first cursor.
- [k377-cursor-exceeds-an-argument](k377-cursor-exceeds-an-argument.md): K377. `wqkv watch` cannot take the cursor of a large cluster.
- [k378-resuming-watch](k378-resuming-watch.md): K378. `wqkv watch` does not resume after a kill, an outage or a restore.
- [k379-half-closed-requests](k379-half-closed-requests.md): K379. A healthy node answers 503 to a caller that half-closes.
- [k380-json-pages-and-watch-headers](k380-json-pages-and-watch-headers.md): K380. A JSON page exceeds 4 MiB, and a JSON `Watch` ignores its headers.
- [k404-closed-watch-keeps-its-slot](k404-closed-watch-keeps-its-slot.md): K404. A closed JSON `Watch` keeps its slot.
- [k430-reset-of-idle-stream](k430-reset-of-idle-stream.md): K430. A grpcio call with a short deadline closed its connection.
- [k444-paused-node-kept-its-callers](k444-paused-node-kept-its-callers.md): K444. A paused node kept its gRPC callers.

## Overload

- [admission](admission.md): Why one admission mechanism replaced fourteen checks.
- [overload](overload.md): How the first two releases controlled admission.
- [overload-measurement](overload-measurement.md): How overload is measured so that a collapse shows.
- [overload-gateways](overload-gateways.md): How the stream, unary gRPC, JSON and the proxy share one limit.
- [feedback-loops](feedback-loops.md): Which loops can make a fault outlast its cause, and what bounds each.
- [large-writes](large-writes.md): How small writes stay fast beside large ones.
- [caller-queues](caller-queues.md): Whether each gRPC caller should have a queue and a window. *(reverted)*
- [gateway-window](gateway-window.md): Whether a gateway's window should follow the wait for a CPU. *(reverted)*
- [iteration-limit](iteration-limit.md): Why the limit per iteration refused operations at 80% load. *(reverted)*
- [shared-cpus](shared-cpus.md): Why nodes that share CPUs refused operations below saturation. *(reverted)*

Bugs:

- [K18](k18-gateway-overload.md): Overload through a gateway.
- [K75](k75-slow-shard-refused-resends.md): A slow shard refused writes far below 16,384 in flight.
- [K76](k76-batch-get-overload.md): Overloaded `BatchGet` completed no call.
- [k18-read-ahead](k18-read-ahead.md): K18 and K19. Reading ahead, and cheaper refusals (partly fixed).
- [k227-marked-shard-refused-reads](k227-marked-shard-refused-reads.md): K227. A marked shard refused the reads of its popular key.
- [k330-debits-starve-credits](k330-debits-starve-credits.md): K330, K335. New debits starved the credits that would finish them.
- [k330-overload-onset](k330-overload-onset.md): K330. The first second of an overload.
- [k330-router-overload](k330-router-overload.md): K330, K331, K335. Routers added load to an overload.
- [k331-node-deadlines](k331-node-deadlines.md): K331. An overloaded node worked for callers that had left.
- [k332-abandoned-turns](k332-abandoned-turns.md): K332. After one delay, the `Update`s of a key failed for as long as the load lasted.
- [k333-background-cpu](k333-background-cpu.md): K333. Feed consumers that catch up starve the event loop.
- [k336-large-write-pacing](k336-large-write-pacing.md): K336. Large writes raise a light client's write p99.
- [k427-payments-collapse](k427-payments-collapse.md): K427. An overload by payments of accounts stopped all of them.
- [k431-searches-saturate-small-machines](k431-searches-saturate-small-machines.md): K431. Searches and pings saturated small machines in a slow onset.
- [k435-slow-quorum-taken-for-overload](k435-slow-quorum-taken-for-overload.md): K435. A slow network or disk was taken for an overload.
- [k436-paced-large-writes-refused](k436-paced-large-writes-refused.md): K436. The pacing refused an ordinary load of large writes.
- [k437-copies-in-large-clusters](k437-copies-in-large-clusters.md): K437. Copies of writes saturated the cells of a large cluster.
- [k438-idle-node-has-no-idle-budget](k438-idle-node-has-no-idle-budget.md): K438. An idle cluster paced its exports like a busy one.
- [k439-burst-is-refused](k439-burst-is-refused.md): K439. An idle cluster refused a part of a burst.
- [k445-reads-hid-a-slow-quorum](k445-reads-hid-a-slow-quorum.md): K445. Fast reads hid a slow quorum. *(superseded)*
- [k450-lateness-is-no-overload](k450-lateness-is-no-overload.md): K450. Routers took lateness for an overload.
- [k451-queued-large-writes-timed-out](k451-queued-large-writes-timed-out.md): K451. Queued large writes timed out.
- [k511-short-timeout-ends-long-burst](k511-short-timeout-ends-long-burst.md): K511. A few calls with a shorter timeout ended the burst of others.
- [k460-handshakes-after-a-stall](k460-handshakes-after-a-stall.md): K460. Abandoned TLS handshakes kept a node saturated.
- [overload-on-300-machines](overload-on-300-machines.md): The peak as transfers, and overloads, on 300 machines.

## CPU time and latency

- [event-loop](event-loop.md): How an operation went from 35 µs to 5 µs of CPU time.
- [transport](transport.md): How frames are batched without adding latency at low load.
- [peak-latency](peak-latency.md): Why threads, and not instructions, set the latency at the peak.
- [round-pacing](round-pacing.md): Why rounds are paced instead of iterations, and what a read lease would gain.
- [per-peer-rounds](per-peer-rounds.md): How many shards share their read rounds and acknowledgements.
- [small-machines](small-machines.md): Why frames, and not operations, use the CPU of small machines.
- [small-machine-costs](small-machine-costs.md): What an operation costs on small machines, and what lowered that.
- [where-the-time-goes](where-the-time-goes.md): What 300 machines spend their time on at the full load.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of the fourth release cost in speed.
- [cost-of-version-5](cost-of-version-5.md): What the fixes of protocol version 5 cost in speed.
- [speed-targets](speed-targets.md): What stands between the fifth release and each of its speed targets.
- [earlier-figures](earlier-figures.md): The figures that were measured before its final commit.
- [reverted-speed-work](reverted-speed-work.md): Why one period's speed work was reverted as a whole.
- [shard-groups](shard-groups.md): Whether a node should run several event loops. *(reverted)*
- [per-shard-cost](per-shard-cost.md): Why CPU time grew with the number of shards. *(reverted)*
- [server-cpu-per-entry](server-cpu-per-entry.md): What each log entry costs the servers. *(reverted)*
- [near-the-echo](near-the-echo.md): How far a read is from a bare echo on 63 machines. *(reverted)*
- [late-generator](late-generator.md): Why the generator was late on CPUs of its own.
- [saturation-after-admission](saturation-after-admission.md): Saturation and the tail on one machine, after the admission work.
- [cost-of-the-outage-fixes](cost-of-the-outage-fixes.md): The fixes of outages cost no measurable speed.

## Membership, upgrades and operation

- [upgrades](upgrades.md): How a cluster is upgraded under load.
- [identity](identity.md): How a client knows that it talks to the right cluster and node.
- [addresses](addresses.md): How a node changes its address.
- [name-reuse](name-reuse.md): How a removed node's name can be used again.
- [kubernetes](kubernetes.md): How the Kubernetes manifest was designed and tested.
- [commands-at-scale](commands-at-scale.md): How `init` and `status` work on 1,000 machines.
- [observability](observability.md): What metrics and the status page cost, and what drills with them found.
- [status-and-events](status-and-events.md): How the status stays truthful in an outage, and how it gates maintenance.
- [status-in-an-incident](status-in-an-incident.md): How the status separates what it knows from what it guesses.
- [finding-hot-keys](finding-hot-keys.md): How hot keys are found for under 1% of the CPU time.

Bugs:

- [K9](k9-foreign-cluster.md): A client, or an empty node, adopted a foreign cluster.
- [K26](k26-address-changes.md): A node could not return to its address, or rejoin after its peers were replaced.
- [K30](k30-death-during-raise.md): A death during the version raise ended the rollback.
- [K61](k61-membership-after-rollback.md): After a rollback, `node add` succeeded and added nothing.
- [K79](k79-log-output.md): A closed or blocked log output stopped nodes.
- [K94](k94-faulty-first-endpoint.md): Commands stayed with a faulty, removed or omitted first endpoint.
- [K95](k95-advertised-addresses.md): `advertise-address` broke `init`, `node add` and `node replace`.
- [K98](k98-node-commands-before-restore.md): `node` commands never ended on a cluster that waits for its restore.
- [K104](k104-crash-during-first-map.md): `init` was not repeatable after a crash while the first map was saved.
- [K106](k106-contradicting-documents.md): The documents contradicted each other in twelve places.
- [k382-contradictions](k382-contradictions.md): K382. The manual contradicted itself and the product.
- [K122](k122-version-limit-ignored.md): `--max-protocol-version 2` was ignored on directories of version 1.
- [K182](k182-membership-change-before-first-map.md): A membership change just after `init` left shards that never started.
- [k303-commands-of-ef65440](k303-commands-of-ef65440.md): K303. The commands of `ef65440` were accepted, and gave wrong results.
- [k373-metrics-omit-payments](k373-metrics-omit-payments.md): K373. The request metrics omit payments.
- [k374-joiner-without-room](k374-joiner-without-room.md): K374. `node replace` waited for good on a small disk, and named no cause.
- [k420-joiner-overfilled](k420-joiner-overfilled.md): K420. A joiner took more files than fit, and the old node deleted its copies.
- [k423-node-tail-reserve](k423-node-tail-reserve.md): K423. The reserves of the shards' tails together exceed the memory.
- [k392-version-5-changed-after-release](k392-version-5-changed-after-release.md): K392. Version 5 changed after its release.
- [k406-removed-node-decides-from-old-map](k406-removed-node-decides-from-old-map.md): K406. `drop-file` through a removed node discards a file that a member has.
- [k407-removed-node-moves-successor](k407-removed-node-moves-successor.md): K407. A removed node's process overwrites the address of its successor.
- [k408-old-map-admits-removed-id](k408-old-map-admits-removed-id.md): K408. An old map admits a new node under a removed node's ID.
- [k412-resumed-removal-hits-successor](k412-resumed-removal-hits-successor.md): K412. A suspended `node replace` removes the new node of that name.
- [version-6](version-6.md): Version 6: what changed after a release must have a version of its own.
- [search-for-lost-files-delays-readiness](search-for-lost-files-delays-readiness.md): The search for lost files kept every member unready.
- [k424-removal-waits-for-other-member](k424-removal-waits-for-other-member.md): K424. The removal of a node waits for another member.
- [k457-second-move-drops-a-copy](k457-second-move-drops-a-copy.md): K457. A second move deleted a copy that the first one's successor still lacked.
- [k470-extra-vote-in-uneven-zones](k470-extra-vote-in-uneven-zones.md): K470, K471. Moves in zones of 3, 2 and 1 replicas.
- [k472-second-map-releases-former-member](k472-second-map-releases-former-member.md): K472. A second change of the map released a former member too early.
- [k501-disk-limit-message](k501-disk-limit-message.md): K501. A refusal named free disk space above its minimum.
- [k514-status-shows-cut-off-view](k514-status-shows-cut-off-view.md): K514. `status` showed the view of an endpoint that was cut off.
- [k425-inquiries-overload](k425-inquiries-overload.md): K425. Inquiries keep a starved cluster overloaded.
- [k449-admission-waited-for-silent-member](k449-admission-waited-for-silent-member.md): K449. Beside a paused member of the system shard, `node add` took 36 s.
- [k512-settings-fail-on-cut-off-endpoint](k512-settings-fail-on-cut-off-endpoint.md): K512. `settings set` failed on an endpoint that was cut off.

## Security

- [security](security.md): Why client certificates carry the role.
- [grants](grants.md): How a certificate is limited to operations on key prefixes.

Bugs:

- [K78](k78-anonymous-memory.md): Callers without a certificate filled a TLS node's memory.
- [K83](k83-anonymous-panics-and-frames.md): Panics and endless frames from callers without a certificate.
- [K89](k89-proxy-certificates.md): The proxy adopted, and ran with, an invalid certificate.
- [K90](k90-audit-and-revocation.md): A restore left no audit line, and a denied name kept a connection.
- [K111](k111-expired-node-certificate.md): A node with an expired certificate kept its leaderships.
- [K148](k148-proxy-certificate-gaps.md): A regression and two gaps in the fix of K89.
- [k405-resolve-by-key-ignored-grants](k405-resolve-by-key-ignored-grants.md): K405. A `Resolve` without its write needs only any write grant.

## The structure of the code

- [replica-and-shard](replica-and-shard.md): How the replica was split into consensus and the shard.
- [store-packages-and-set-version](store-packages-and-set-version.md): How the store was split into packages, and why one entry sets its version.
- [command-types](command-types.md): Why each command has its own type.
- [names](names.md): Which words had several meanings, and what replaced them.

## Tests and the simulator

- [simulator](simulator.md): How the deterministic simulator works, and what its millions of seeds found.
- [simulator-cost](simulator-cost.md): Why a seed costs 170 ms, what did not make it cheaper, and what the seeds of protocol version 5 found.
- [simulated-outages](simulated-outages.md): How the simulator checks progress during long faults.
- [simulated-archive](simulated-archive.md): How the simulator covers the archive.
- [scripted-schedules](scripted-schedules.md): How scripts and mutants test the rules that random search rarely reaches.
- [fault-runs](fault-runs.md): What fault runs on real processes check and found.
- [tail-faults](tail-faults.md): How stalls and packet loss are injected.
- [key-model](key-model.md): How one model of a key checks a history without a search.
- [load-generator](load-generator.md): How the load generator stays cheap, fair during faults, and verified.
- [seed-run-of-version-4](seed-run-of-version-4.md): What the simulator's seeds found in protocol version 4.
- [version-5-test-review](version-5-test-review.md): Which tests became weaker with protocol version 5.

Bugs:

- [K1](k1-benchmark-barrier.md): One balance was 46 too high on 1,000 machines.
- [K41](k41-flaky-http-comparison.md): `TestResponsesEqualThoseOfNetHTTP` failed by chance.
- [K42](k42-flaky-catch-up-and-status-check.md): Two tests that each failed once.
- [K43](k43-final-refusals-test.md): `TestFinalRefusalsCountAsThroughput` was loosened.
- [K43](k43-skipped-tests.md): Tests that CI could skip, and the resends of the restore check.
- [K43](k43-vote-tests.md): Two tests of the planner had been loosened.
- [K107](k107-flaky-apply-jobs.md): `TestLimitedNodeExpiresOutcomesOfRejectedPuts` failed on busy CPUs.
- [K108](k108-limited-nodes-lose-a-vote.md): `TestFreeSpaceLimitRefusesAndRecovers` failed under load.
- [K130](k130-flaky-shedding-interval.md): `TestFaultMakesCallersReconnectWithoutFailingARequest` failed under load.
- [K140](k140-two-flaky-fixtures.md): Two tests failed at a load average of 100.
- [K162](k162-flaky-read-hint.md): `TestReadHintCorrectsLeader` failed by chance.
- [K165](k165-flaky-upgrade-readiness.md): The upgrade test awaited a suppressed return.
- [K201](k201-flaky-example-test.md): A test of the gRPC examples killed a node too early.
- [tests-on-a-starved-machine](tests-on-a-starved-machine.md): Which tests failed on oversubscribed CPUs, and why.
- [k390-ci-fills-the-disk](k390-ci-fills-the-disk.md): K390. A run of CI fills the disk.
- [k391-tests-fail-by-chance](k391-tests-fail-by-chance.md): K391. `node add` meets a reset connection, and other failures by chance.
- [k426-feed-stopped-before-its-cursor](k426-feed-stopped-before-its-cursor.md): K426. The independent check stops a feed between a change and its cursor.
- [tail-bound-after-an-outage](tail-bound-after-an-outage.md): Why seed 318643 exceeded the oracle's bound on tails.
- [limit-cases](limit-cases.md): Measuring the limits with many clients.
- [k533-flush-after-power-cut](k533-flush-after-power-cut.md): K533. A test's disk let flushes succeed after its power was cut.

## Independent checks and reviews

- [independent-check](independent-check.md): How a second, independent checker tests the promises.
- [independent-check-first-release](independent-check-first-release.md): What an independent check of the first release found.
- [review](review.md): What a review of the code outside the simulator found.
- [second-release-review](second-release-review.md): What a review of the second release found.
- [third-release-review](third-release-review.md): What a review of the third release found.
- [large-cluster-checks](large-cluster-checks.md): What history checks of protocol version 4 found on 100 nodes.
- [final-check](final-check.md): What the last check of protocol version 4 found.
- [independent-check-version-5](independent-check-version-5.md): Which promises of protocol version 5 had no check, and what checking them found.
- [independent-check-payments](independent-check-payments.md): What an independent check of payments and accounts found.
- [independent-check-core-speed](independent-check-core-speed.md): What an independent check of the core's speed work found.
- [independent-check-boundaries](independent-check-boundaries.md): What reading payments, restores, shared reads, grants and imports for their limits found.
- [independent-check-final](independent-check-final.md): What the last independent check of version 5 added and found, and its runs.
- [newcomer-trial](newcomer-trial.md): Where a model that read only the manual stumbled, and the two bugs that it found.
- [open-bugs](open-bugs.md): Open bugs without a row.
- [promises-after-cc1d362a](promises-after-cc1d362a.md): Promises that the manual weakened after `cc1d362a`.

## Benchmark runs

- [baseline](baseline.md): The first complete measurements, against which later ones are compared.
- [first-release-runs](first-release-runs.md): All runs behind the figures of the first release.
- [second-release-runs](second-release-runs.md): The runs during the second release.
- [third-release-runs](third-release-runs.md): The runs for the third release.
- [scale](scale.md): The first runs on hundreds of machines, and membership changes at that size.
- [large-runs](large-runs.md): The third release on 63, 300 and 1,000 machines.
- [cost-of-version-6](cost-of-version-6.md): What the fixes of version 6 cost.
- [k319-transfers-on-1000-machines](k319-transfers-on-1000-machines.md): K319. Whether a balance differs on 1,000 machines.
