package sim

// Clients take snapshots beside the payments, under every fault. Some overlap, and some are abandoned
// after either round. The oracle follows the savepoints in the committed logs, and checks:
//   - The savepoints of one number conserve money, whoever caused them.
//   - If the answers call a snapshot consistent, each of its changes was committed before every change that it lacks.
//   - The savepoint that a leader keeps is the oracle's.

import (
	"maps"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	paymentstate "bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/router/core"
)

// snapshotHistory is the part of a shardOracle that follows snapshots.
type snapshotHistory struct {
	// moneySupply is the shard's part of the cluster's.
	moneySupply int64
	savepoints  []observedSavepoint
	changes     []observedChange
}

type observedSavepoint struct {
	number, index, digest uint64
	// surplus is the money in the keys and holds, less what Put, Delete and Add had created there.
	surplus int64
	transit paymentstate.ShardTransit
	ledger  ledgerState
}

type observedChange struct {
	index       uint64
	committedAt int64
}

// observeSnapshots runs apply, which applies the committed entry at index.
func (o *shardOracle) observeSnapshots(index uint64, apply func()) {
	c := o.cluster
	number, supply, stateCount := o.store.GetSnapshotNumber(), c.moneySupply, c.countKeyStates()
	ledger := ledgerState{expected: maps.Clone(o.ledger.expected)}
	apply()
	if o.store.GetSnapshotNumber() > number {
		o.recordSavepoint(ledger)
		for reached := number + 1; reached <= o.store.GetSnapshotNumber(); reached++ {
			c.checkSnapshotSum(reached)
		}
	}
	if o.moneySupply += c.moneySupply - supply; c.countKeyStates() > stateCount {
		o.changes = append(o.changes, observedChange{index, c.takeTimestamp()})
	}
}

func (c *cluster) countKeyStates() (count int) {
	for _, counted := range c.keys {
		count += len(counted.states)
	}
	return count
}

// recordSavepoint takes what the oracle expected of the ledger before the entry that has created the savepoint.
func (o *shardOracle) recordSavepoint(ledger ledgerState) {
	index, view := o.store.OpenSavepoint(o.store.GetSnapshotNumber())
	defer view.Release()
	o.store.ReleaseSavepoints()
	saved := observedSavepoint{number: o.store.GetSnapshotNumber(), index: index, digest: view.Digest(), surplus: -o.moneySupply, ledger: ledger.readView(view)}
	view.Range(func(_, value []byte, _ uint64) bool {
		saved.surplus += parseValue(value)
		return true
	})
	for record := range view.IterateHolds {
		saved.surplus += record.Amount
	}
	saved.transit.Implied = view.Payments.GetImpliedLinks()
	for _, link := range view.Payments.GetLinks() {
		saved.transit.Links, saved.transit.Proofs = link.AppendTo(saved.transit.Links), link.AppendProofs(saved.transit.Proofs)
	}
	for _, unsettled := range view.Payments.GetTransfers() {
		saved.transit.Transfers = unsettled.AppendTo(saved.transit.Transfers)
	}
	o.savepoints = append(o.savepoints, saved)
	o.savedFiles = append(o.savedFiles, o.listFiles(view.GetCatalogs())...)
	o.checkFeedFromSnapshot(view)
}

func (o *shardOracle) findSavepoint(number uint64) *observedSavepoint {
	if index := slices.IndexFunc(o.savepoints, func(saved observedSavepoint) bool { return saved.number >= number }); index >= 0 {
		return &o.savepoints[index]
	}
	return nil
}

// checkSnapshotSum does nothing until every data shard has reached number.
func (c *cluster) checkSnapshotSum(number uint64) {
	var surplus int64
	var transits []paymentstate.ShardTransit
	var ledgers []ledgerState
	for _, oracle := range c.shards[1:] {
		saved := oracle.findSavepoint(number)
		if saved == nil {
			return
		}
		surplus, transits = surplus+saved.surplus, append(transits, saved.transit)
		ledgers = append(ledgers, saved.ledger)
	}
	decidedAmount := c.checkAtomicity("a snapshot", ledgers)
	if decidedAmount != 0 {
		c.count("snapshot with a decided posting")
	}
	surplus += decidedAmount
	records, err := kv.JoinTransfers(transits)
	requireNoError("join the transfers of a snapshot", err)
	for _, record := range records {
		if surplus += record.Amount; record.Amount > 0 {
			c.count("snapshot with an amount in transit")
		}
	}
	if surplus != 0 {
		failf("snapshot %d has %d more than Put, Delete and Add had created", number, surplus)
	}
}

func (c *cluster) checkSnapshotInstant(number uint64) {
	lastIncludedAt, firstExcludedAt := int64(0), int64(math.MaxInt64)
	for _, oracle := range c.shards[1:] {
		savepointIndex := oracle.findSavepoint(number).index
		for _, change := range oracle.changes {
			if change.index < savepointIndex {
				lastIncludedAt = max(lastIncludedAt, change.committedAt)
			} else {
				firstExcludedAt = min(firstExcludedAt, change.committedAt)
			}
		}
	}
	if firstExcludedAt < lastIncludedAt {
		failf("snapshot %d is called consistent, but has change #%d and lacks the earlier change #%d", number, lastIncludedAt, firstExcludedAt)
	}
}

func (c *cluster) scheduleSnapshot() {
	c.schedule(c.drawDuration(c.snapshotInterval*2), func() {
		if !c.areClientsStopped {
			c.takeSnapshot(pick(c.random, c.routers...), c.random.Uint64())
			c.scheduleSnapshot()
		}
	})
}

// takeSnapshot is one attempt of package backup.
func (c *cluster) takeSnapshot(r *routerHost, leaseID uint64) {
	prepare := command.SnapshotRequest{Step: command.SnapshotPrepare, LeaseID: leaseID, Pause: pick(c.random, 0, 5*millisecond, 40*millisecond, 40*millisecond)}
	if c.hasTinyArchive && c.keys[0].resolvesWrites() && c.backupCount < maxPinCount && c.drawPercent(50) {
		prepare.IsBackup = true
		c.backupCount++
	}
	c.runSnapshotRound(r, prepare, func(prepared []command.SnapshotAnswer) {
		savepoint := command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: leaseID, IsBackup: prepare.IsBackup}
		for _, answer := range prepared {
			savepoint.Number = max(savepoint.Number, answer.Number+1)
		}
		c.runSnapshotRound(r, savepoint, func(saved []command.SnapshotAnswer) {
			isComplete, isConsistent := true, true
			for index, answer := range saved {
				isComplete, isConsistent = isComplete && answer.SavepointIndex != 0, isConsistent && answer.IsUnchangedSince(prepared[index])
			}
			if isConsistent {
				c.count("consistent snapshot")
				c.checkSnapshotInstant(savepoint.Number)
			} else if isComplete {
				c.count("snapshot that only conserves money")
			}
			c.checkKeptSavepoints(savepoint.Number)
			if savepoint.IsBackup {
				c.startDownload(r, savepoint, saved)
				return
			}
			c.runSnapshotRound(r, command.SnapshotRequest{Step: command.SnapshotRelease, LeaseID: leaseID}, func([]command.SnapshotAnswer) {})
		})
	})
}

// runSnapshotRound calls finish if every shard answers and the client does not die. It staggers the requests, as a network can.
func (c *cluster) runSnapshotRound(r *routerHost, request command.SnapshotRequest, finish func([]command.SnapshotAnswer)) {
	answers, remainingCount := make([]command.SnapshotAnswer, c.dataShardCount), c.dataShardCount
	for index, oracle := range c.shards[1:] {
		request.LeaseID++ // routedWrites needs distinct bodies
		sent := c.newCheckedOperation(oracle.buildEmptyKey(), request.BuildCommand(), func(*command.Result) {})
		c.routedWrites[string(sent.body)] = sent
		if c.drawPercent(3) {
			continue
		}
		r.schedule(c.drawDuration(pick(c.random, 1, 1, 30*millisecond)), func() {
			r.core.Submit(oracle.id, &sent.command, core.Options{Timeout: time.Second, CanRelay: true}, r.readClock(), func(result *command.Result) {
				if result.Status != command.StatusOK {
					return
				}
				var err error
				answers[index], err = command.DecodeSnapshotAnswer(result.Value)
				requireNoError("decode a snapshot answer", err)
				if remainingCount--; remainingCount == 0 {
					r.schedule(0, func() { finish(answers) })
				}
			})
		})
	}
}

func (c *cluster) checkKeptSavepoints(number uint64) {
	for _, oracle := range c.shards[1:] {
		for _, n := range c.nodes {
			if n.process == nil {
				continue
			}
			if index, view := n.process.engine.OpenSavepoint(oracle.id, number); view != nil {
				if expected := oracle.findSavepoint(number); computeDigest(view) != expected.digest || index != expected.index {
					failf("shard %d: %s keeps snapshot %d at index %d, which differs from the log's at index %d", oracle.id, n.name, number, index, expected.index)
				}
			}
		}
	}
}
