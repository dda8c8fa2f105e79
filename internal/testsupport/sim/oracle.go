package sim

// The oracle sees every entry that any replica appends, and keeps them as a tree whose
// trunk is the committed log. It checks these invariants:
//   - A term has one leader, and a position one entry.
//   - Every replica's committed prefix lies on the trunk.
//   - An entry commits only in its own term or below such an entry, once it is flushed on a write quorum.
//     A joint entry may also commit in the term directly after its own.
//   - Recovery ends only after the replica has flushed an entry that committed after its boot.
//   - Replicas at the same applied index have the same digest.
//   - The state machine agrees with the model, which applies a request ID at most once.
// observe.go feeds it, and answers.go checks each response against it.

import (
	"bytes"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
)

type logEntry struct {
	position   replica.Position
	parent     *logEntry
	payload    []byte
	appendedAt time.Duration
	// isOfBurst is the result of isInBurst when the entry was appended.
	isOfBurst bool
	// config is in force from this entry or an ancestor.
	config *configEntry
	// flushedOn contains the nodes that have ever flushed the entry.
	flushedOn nodeSet
	// digest is that of the state after the entry, once it is committed.
	digest uint64
}

type configEntry struct {
	replica.Config
	position replica.Position
}

func (e *logEntry) isCommand() bool { return len(e.payload) > 0 && e.config.position != e.position }

type shardOracle struct {
	cluster *cluster
	id      quorum.ShardID
	entries map[replica.Position]*logEntry
	// committed is indexed by log index minus one.
	committed []*logEntry
	// configs contains every configuration ever appended.
	configs []*configEntry
	leaders map[uint64]*process

	store     *kv.Store
	horizonMs int64
	// gaplessHorizonMs is horizonMs at the last Expire without KeepsGaps.
	gaplessHorizonMs int64
	// expiredIDs has the request IDs that the store has reported as expired.
	expiredIDs map[command.RequestID]bool
	snapshotHistory
	clockHistory
	archiveHistory
	outcomeHistory
	backupHistory
	changeHistory
	tailHistory
	ledger ledgerState
	// appendedWrites have new entries that their attemptBalance lacks yet.
	appendedWrites []*operation
}

func newShardOracle(c *cluster, id quorum.ShardID, table quorum.Table) *shardOracle {
	position := replica.Position{Term: 1, Index: 1}
	first := &logEntry{position: position, config: &configEntry{replica.Config{Table: table}, position}}
	o := &shardOracle{
		cluster: c, id: id, entries: map[replica.Position]*logEntry{position: first}, committed: []*logEntry{first},
		configs: []*configEntry{first.config}, leaders: map[uint64]*process{}, store: kv.NewStore(),
	}
	o.files = map[archive.Name]*archiveFile{}
	o.unarchived = kv.NewStore()
	first.digest = computeDigest(o.store.OpenView())
	return o
}

func computeDigest(view *kv.View) uint64 {
	defer view.Release()
	return view.Digest()
}

func (o *shardOracle) getLastCommitted() *logEntry { return o.committed[len(o.committed)-1] }

func (o *shardOracle) findEntry(position replica.Position) *logEntry {
	found := o.entries[position]
	if found == nil {
		failf("shard %d: a replica has position %v, which no leader appended", o.id, position)
	}
	return found
}

func (o *shardOracle) recordLeader(term uint64, leader *process) {
	if previous := o.leaders[term]; previous != nil {
		failf("shard %d: %s and then %s became leader of term %d", o.id, previous.name, leader.name, term)
	}
	o.leaders[term] = leader
}

func (o *shardOracle) recordEntry(observed *process, index uint64, seen replica.InspectedEntry) {
	c, position := o.cluster, replica.Position{Term: seen.Term, Index: index}
	if known := o.entries[position]; known != nil {
		if known.parent.position.Term != seen.PreviousTerm || !bytes.Equal(known.payload, seen.Payload) {
			failf("shard %d: %s has a different entry at position %v", o.id, observed.name, position)
		}
		return
	}
	parent := o.findEntry(replica.Position{Term: seen.PreviousTerm, Index: index - 1})
	added := &logEntry{position: position, parent: parent, payload: slices.Clone(seen.Payload), config: parent.config, appendedAt: c.now}
	added.isOfBurst = o.isInBurst(parent)
	o.entries[position] = added
	if seen.IsConfig {
		config, err := seen.DecodeConfig()
		requireNoError("decode a configuration", err)
		added.config = &configEntry{config, position}
		o.configs = append(o.configs, added.config)
		if c.trace != nil {
			c.tracef("shard %d %s appends %v %s: %s", o.id, observed.name, position, c.describeConfig(&config), config.Reason)
		}
		c.checkPlannedReadThreshold(&config)
		if !c.toleratesLoss(config.Table, c.damaged) {
			panic(outOfLimits{})
		}
	} else if kind := command.PeekKind(seen.Payload); kind.HasOwnIdentity() && c.writes[command.PeekRequestID(seen.Payload)] != nil {
		o.appendedWrites = append(o.appendedWrites, c.writes[command.PeekRequestID(seen.Payload)])
	}
}

// chargeAppendedWrites follows recordCommit: a leader may append a write again in the iteration that refuses its stale check.
func (o *shardOracle) chargeAppendedWrites() {
	for _, write := range o.appendedWrites {
		write.addAttemptBalance(-1)
	}
	o.appendedWrites = o.appendedWrites[:0]
}

func (o *shardOracle) recordCommit(observed *process, state *shard.Inspection) {
	top := o.findEntry(state.Committed)
	var added []*logEntry
	ancestor := top
	for ; ancestor.position.Index > uint64(len(o.committed)); ancestor = ancestor.parent {
		added = append(added, ancestor)
	}
	if expected := o.committed[ancestor.position.Index-1]; ancestor != expected {
		failf("shard %d: %s committed position %v, but %v was committed before", o.id, observed.name, ancestor.position, expected.position)
	}
	if len(added) == 0 {
		return
	}
	isRequestedChange := top.config.position == top.position && len(top.config.Old.Members) > 0 && o.leaders[top.position.Term+1] == observed
	if isRequestedChange {
		o.cluster.count(requestedChangeCountName)
	} else if o.leaders[top.position.Term] != observed {
		failf("shard %d: %s was the first to commit position %v, but did not lead that term", o.id, observed.name, top.position)
	}
	// The leader counted under its newest configuration, and may have appended another since.
	for counted := o.findEntry(state.Last); !o.cluster.hasQuorum(&counted.config.Config, quorum.Write, top.flushedOn); counted = counted.parent {
		if counted == top {
			failf("shard %d: %s committed position %v, which is flushed only on %v under %s",
				o.id, observed.name, top.position, o.cluster.describeNodes(top.flushedOn), o.cluster.describeConfig(&top.config.Config))
		}
	}
	for _, entry := range slices.Backward(added) {
		o.committed, entry.digest = append(o.committed, entry), entry.parent.digest
		if entry.isCommand() {
			o.observeSnapshots(entry.position.Index, func() { o.applyObserved(entry) })
		} else if entry.config.position == entry.position {
			o.cluster.count("configurations committed")
		}
	}
}

func (o *shardOracle) applyObserved(entry *logEntry) {
	recordCount := len(o.records)
	o.observeHistory(entry, func() { o.applyCommand(entry) })
	if o.cluster.ledgerInterval > 0 {
		o.checkLedger(command.PeekKey(entry.payload), recordCount)
	}
}

func (o *shardOracle) applyCommand(entry *logEntry) {
	var request command.Command
	var result command.Result
	requireNoError("decode a committed command", request.Decode(entry.payload))
	index := entry.position.Index
	o.checkVersion(&request, index)
	o.checkTailBounds(&request, entry)
	o.store.Apply(index, entry.payload, command.HashKey(request.Key), &result)
	entry.digest = computeDigest(o.store.OpenView())
	if slices.Contains(archiveSteps, request.Kind) {
		o.followArchiveStep(&request, &result, entry)
		o.followCatalog(request.Kind)
		return
	}
	if o.followRefusal(&request, &result, entry) {
		return
	}
	o.compareUnarchived(&request, &result, entry)
	switch request.Kind {
	case command.Advance:
		o.followCatalog(request.Kind)
		o.checkAdvance(new(request.GetAdvance()), entry.appendedAt)
	case command.Transfer:
		if request.Transfer.ClockMs != 0 {
			o.noteTimeoutStart(request.Transfer.ClockMs, entry.appendedAt)
		}
	case command.Expire:
		o.cluster.count("horizon raised")
		o.horizonMs = max(o.horizonMs, request.GetExpire().HorizonMs)
		if !request.GetExpire().KeepsGaps {
			o.gaplessHorizonMs = o.horizonMs
		}
		return
	}
	write, expected := o.cluster.writes[request.RequestID], outcome{status: command.StatusExpired}
	switch {
	case write == nil && o.cluster.ledgerInterval > 0:
		o.followLedgerEntry(&request, &result)
		return
	case write == nil:
		o.checkHoldDeadline(&request, &result, entry.appendedAt)
		o.applyPaymentCommand(&request, &result, index)
		return
	case request.Kind == command.Resolve:
		if !o.checkReuse(&request, &result, write.committedAt != 0) {
			o.applyResolve(write, &result)
		}
		return
	case o.isExpired(&request):
		o.cluster.count("expired request in the log")
	case write.isCanceled:
		o.cluster.count("canceled request in the log")
		expected = write.predictReplayedRejection()
	case write.committedAt != 0:
		o.cluster.count("repeated request in the log")
		if expected = write.committedOutcome; request.Kind == command.Put && expected.status == command.StatusRejected {
			expected = write.predictReplayedRejection()
		}
	default:
		write.translateDigest(&request)
		o.cluster.moneySupply -= write.key.getState().Value
		write.committedOutcome, write.committedAt = write.key.applyWrite(&request, index), o.cluster.takeTimestamp()
		o.cluster.moneySupply += write.key.getState().Value
		write.checkNeverApplied()
		expected = write.committedOutcome
	}
	if actual := extractOutcome(request.Kind, &result); actual != expected {
		failf("shard %d: request %v at index %d gave %+v, expected %+v", o.id, request.RequestID, index, actual, expected)
	}
}

// listLiveConfigs returns the committed configuration and those that may still replace it.
func (o *shardOracle) listLiveConfigs() []*configEntry {
	current := o.getLastCommitted().config.position
	return slices.DeleteFunc(slices.Clone(o.configs), func(config *configEntry) bool { return current.IsAfter(config.position) })
}
