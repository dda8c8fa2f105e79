package sim

// The oracle takes each record of history from its own store, right after the entry that adds it, and checks:
//   - Each change in the model has one record, whose balance is the previous one plus its delta. Nothing else has one.
//   - A record has the identity and the metadata of its write, on both sides of a transfer.
//   - A record leaves only after its retention, by a drop or when history is off, and retained_since then passes it.
//   - No new write applies while the logged settings are read_only.
//   - Each file that is added has exactly the records of its positions.
//   - The rows of a snapshot, plus the feed from its cursor, are the rows of the next snapshot.

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/tools/keymodel"
)

// loggedChange is a committed record.
type loggedChange struct {
	history.Record
	// end is the point after the record.
	end        historyfile.Point
	appendedAt time.Duration
}

// changeHistory is the part of a shardOracle that follows history.
type changeHistory struct {
	// records are in the order of their positions, and include those that are no longer retained.
	records []*loggedChange
	// savedRows and savedCursor are those of the last checkFeedFromSnapshot.
	savedRows   map[string]keymodel.State
	savedCursor historyfile.Point
	// hasMissedRetention lasts from the settings that end a retention which the shard never had until the next Advance.
	hasMissedRetention bool
	// listedEndMs is the latest end of a period that a client has listed.
	listedEndMs int64
	// consumer is nil in a run without history.
	consumer *consumer
}

// listRecordsAfter returns the records whose position is above position.
func (o *shardOracle) listRecordsAfter(position uint64) []*loggedChange {
	return o.records[sort.Search(len(o.records), func(index int) bool { return o.records[index].Position > position }):]
}

// observeHistory runs apply, which applies the committed entry to the store and the model.
func (o *shardOracle) observeHistory(entry *logEntry, apply func()) {
	c := o.cluster
	before := o.store.GetHistory().OpenSnapshot()
	stateCounts := make([]int, len(c.keys))
	for index, counted := range c.keys {
		stateCounts[index] = len(counted.states)
	}
	settings := *o.store.GetSettings()
	apply()
	ended := o.store.GetSettings().EndedHistoryRetention
	o.hasMissedRetention = o.hasMissedRetention || ended.Revision > settings.Revision && ended.RetentionMs < before.GetRetentionMs()
	if !before.IsEnabled() {
		return
	}
	var request command.Command
	requireNoError("decode a committed command", request.Decode(entry.payload))
	isTurnedOff := !o.store.GetHistory().IsEnabled() || request.Kind == command.SetSettings && c.hasTurnedHistoryOff(settings.Revision, o.store.GetSettings().Revision)
	o.checkRemovedRecords(&before, request.Kind, isTurnedOff)
	if !isTurnedOff {
		o.collectRecords(before.GetEnd(), entry, &request)
	} else if after := o.store.GetHistory(); after.GetStart() != after.GetEnd() {
		failf("shard %d keeps its history, although that was turned off after revision %d", o.id, settings.Revision)
	}
	added := o.listRecordsAfter(before.GetEnd().Position)
	o.checkClosedPeriod(added)
	if settings.IsReadOnly && request.Kind.HasOwnIdentity() && len(added) > 0 {
		failf("shard %d: the %v at index %d applies, although revision %d is read_only", o.id, request.Kind, entry.position.Index, settings.Revision)
	}
	for index, stateCount := range stateCounts {
		c.keys[index].checkRecords(c.keys[index].states[stateCount-1:], added)
	}
}

func (o *shardOracle) collectRecords(end historyfile.Point, entry *logEntry, request *command.Command) {
	requireNoError("read the new records", o.store.GetHistory().VisitAfter(end, func(stored historyfile.Record) bool {
		end = historyfile.Point{Position: end.Position + 1, Sum: end.Sum + stored.GetChecksum()}
		added := &loggedChange{end: end, appendedAt: entry.appendedAt}
		requireNoError("decode a record", added.Decode(stored))
		if added.Position != end.Position || added.Version != entry.position.Index {
			failf("shard %d: the entry at index %d has the record %+v, expected position %d", o.id, entry.position.Index, added.Record, end.Position)
		}
		if o.cluster.findLedgerKey(request.Key) == nil {
			o.checkOrigin(&added.Record, request)
		}
		o.records = append(o.records, added)
		o.cluster.count("history: " + added.Kind.String())
		return true
	}))
}

func (o *shardOracle) checkOrigin(record *history.Record, request *command.Command) {
	var counterparty []byte
	switch request.Kind {
	case command.Transfer:
		counterparty = request.Transfer.Destination
	case command.Credit:
		delivered := o.cluster.findDelivery(paymentLink{request.Credit.Delivery.Peer, o.id}, request.Credit.Delivery.Sequence)
		// A debit without a record may be from before protocol version 5.
		if !slices.ContainsFunc(delivered.key.records, func(debit *loggedChange) bool {
			return debit.Kind == history.KindTransferOut && debit.HasIdentityOf(&delivered.command)
		}) {
			return
		}
		request = &delivered.command
		counterparty = request.Key
	case command.Put, command.Add, command.Delete:
	default:
		return
	}
	if !record.HasIdentityOf(request) || !bytes.Equal(record.Metadata, request.Metadata) || !bytes.Equal(record.Counterparty, counterparty) {
		failf("shard %d: the record %+v lacks the identity, metadata or counterparty of %+v", o.id, *record, *request)
	}
}

// checkRecords compares the records of one entry with the model's states of k, of which the first is that before the entry.
func (k *key) checkRecords(states []keymodel.State, added []*loggedChange) {
	states = slices.Clone(states)
	for index := range states {
		if !states[index].Found {
			states[index] = keymodel.State{} // the model keeps the version of a Delete, which a missing key does not have
		}
	}
	state := states[0]
	changeCount := 0
	for _, record := range added {
		if !bytes.Equal(record.Key, k.name) {
			continue
		}
		if record.PreviousVersion != state.Version || record.Balance != state.Value+record.Delta {
			failf("the record %+v does not follow the state %+v of %s", record.Record, state, k.name)
		}
		if len(k.records) > 0 && record.Version <= k.records[len(k.records)-1].Version {
			failf("the record %+v of %s does not have a higher version than the previous one", record.Record, k.name)
		}
		state = applyRecord(state, &record.Record)
		k.records = append(k.records, record)
		if !record.KeepsKey {
			changeCount++
		}
	}
	if state != states[len(states)-1] || changeCount != len(slices.Compact(slices.Clone(states)))-1 {
		failf("%s has had the states %+v, but its %d records end with %+v", k.name, states, changeCount, state)
	}
}

func applyRecord(state keymodel.State, record *history.Record) keymodel.State {
	switch {
	case record.KeepsKey:
		return state
	case record.Content == history.ContentNone:
		return keymodel.State{}
	}
	return keymodel.State{Found: true, Value: record.Balance, Version: record.Version}
}

func (o *shardOracle) checkRemovedRecords(before *history.Snapshot, kind command.Kind, isTurnedOff bool) {
	after := o.store.GetHistory()
	retention := time.Duration(before.GetRetentionMs()) * millisecond
	endedMs := o.store.GetSettings().EndedHistoryRetention.RetentionMs
	if kind == command.Advance && o.hasMissedRetention {
		retention = min(retention, time.Duration(endedMs)*millisecond)
		o.hasMissedRetention = false
		o.cluster.count("history: missed retention")
	}
	for _, removed := range o.listRecordsAfter(before.GetStart().Position) {
		if removed.Position > after.GetStart().Position {
			return
		}
		age := o.cluster.now - removed.appendedAt
		if !isTurnedOff && kind != command.DropFile && age < retention {
			failf("shard %d: a %v removes record %d after %v, and the retention is %v", o.id, kind, removed.Position, age, retention)
		}
		if removed.TimeMs >= after.GetRetainedSinceMs() {
			failf("shard %d: a %v removes a record of time %d, and retained_since is %d", o.id, kind, removed.TimeMs, after.GetRetainedSinceMs())
		}
		o.cluster.count("history: record removed by " + kind.String())
	}
}

func (f *archiveFile) openHistory() historyfile.File {
	return historyfile.File{Descriptor: &f.descriptor, Data: bytes.NewReader(f.content)}
}

// checkHistoryFile follows the AddFile of file.
func (o *shardOracle) checkHistoryFile(file *archiveFile) {
	o.cluster.count("history: file")
	if file.descriptor.Tails.First < file.descriptor.Tails.Last {
		o.cluster.count("history: merged file")
	}
	batch, err := file.openHistory().ReadFrom(file.descriptor.FirstPosition, math.MaxInt)
	requireNoError("read a history file", err)
	end := o.checkConsecutive(batch.Start, batch.Records)
	if end != historyfile.GetEnd(&file.descriptor) {
		failf("shard %d: the records of file %.8s end at %+v, expected %+v", o.id, file.descriptor.Name, end, historyfile.GetEnd(&file.descriptor))
	}
}

// checkConsecutive requires that records are the committed ones after start, and returns their end.
func (o *shardOracle) checkConsecutive(start historyfile.Point, records []historyfile.Record) historyfile.Point {
	expected := o.listRecordsAfter(start.Position)
	for index, stored := range records {
		start = historyfile.Point{Position: start.Position + 1, Sum: start.Sum + stored.GetChecksum()}
		if index == len(expected) || expected[index].end != start {
			failf("shard %d: %+v is not the committed record at position %d", o.id, stored, start.Position)
		}
	}
	return start
}

// checkFeedFromSnapshot reads the feed from the files and tails of view, as a restarted replica would have them.
func (o *shardOracle) checkFeedFromSnapshot(view *kv.View) {
	rows, cursor := o.savedRows, o.savedCursor
	o.savedRows = nil
	if !view.History.IsEnabled() {
		return
	}
	o.savedRows = map[string]keymodel.State{}
	o.savedCursor = view.History.GetEnd()
	view.Range(func(key, value []byte, version uint64) bool {
		o.savedRows[string(key)] = keymodel.State{Found: true, Value: parseValue(value), Version: version}
		return true
	})
	if rows == nil || cursor.Position < view.History.GetStart().Position {
		return
	}
	records := o.readFeed(reloadView(view).GetHistory().OpenSnapshot(), cursor)
	for _, stored := range records {
		var record history.Record
		requireNoError("decode a record", record.Decode(stored))
		rows[string(record.Key)] = applyRecord(rows[string(record.Key)], &record)
	}
	maps.DeleteFunc(rows, func(_ string, state keymodel.State) bool { return state == keymodel.State{} })
	if o.checkConsecutive(cursor, records) != o.savedCursor || !maps.Equal(rows, o.savedRows) {
		failf("shard %d: a snapshot and the %d records after %+v give %v, and the next snapshot has %v", o.id, len(records), cursor, rows, o.savedRows)
	}
	o.cluster.count("history: snapshot plus feed")
}

func (o *shardOracle) readFeed(snapshot history.Snapshot, cursor historyfile.Point) (records []historyfile.Record) {
	for cursor.Position < snapshot.GetCatalog().GetEnd().Position {
		file := o.files[snapshot.GetCatalog().FindFile(cursor.Position+1).Name]
		batch, err := file.openHistory().ReadFrom(cursor.Position+1, 300)
		requireNoError("read a history file", err)
		if batch.Start != cursor {
			failf("shard %d: file %.8s has the point %+v, expected %+v", o.id, file.descriptor.Name, batch.Start, cursor)
		}
		records = append(records, batch.Records...)
		cursor = o.checkConsecutive(cursor, batch.Records)
	}
	requireNoError("read the tails", snapshot.VisitAfter(cursor, func(stored historyfile.Record) bool {
		records = append(records, stored)
		return true
	}))
	return records
}
