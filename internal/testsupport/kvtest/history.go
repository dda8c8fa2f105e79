package kvtest

import (
	"bytes"
	"fmt"
	"math"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
)

// SetHistory logs history_retention from a map that is newer than all earlier ones.
func (s *Shard) SetHistory(retentionMs, unixMs int64) {
	s.Execute(command.SetHistoryArguments{RetentionMs: retentionMs, MapVersion: s.Index + 1, UnixMs: unixMs}.BuildCommand())
}

// HistoryFiles has the content of each history file that BuildFile has built.
type HistoryFiles map[archive.Name][]byte

// BuildFile returns the AddFile of frozen.
func (f HistoryFiles) BuildFile(frozen *history.FrozenTail, start historyfile.Point) command.Command {
	var builder historyfile.Builder
	builder.Reset(frozen.GetExtent(), start, frozen.GetSummary().RecordCount)
	frozen.VisitRecords(builder.AddRecord)
	descriptor, content, err := builder.Build()
	requireNoError(err)
	f[descriptor.Name] = content
	return command.AddFileArguments{File: descriptor}.BuildCommand()
}

// ReadAfter returns the records of snapshot after position, from its files and its tails.
func (f HistoryFiles) ReadAfter(snapshot *history.Snapshot, position uint64) (records []history.Record) {
	addRecord := func(stored historyfile.Record) bool {
		if stored.Position > position {
			var record history.Record
			requireNoError(record.Decode(stored))
			records = append(records, record)
		}
		return true
	}
	for _, file := range snapshot.GetCatalog().GetFiles() {
		if historyfile.GetEnd(file).Position <= position {
			continue
		}
		batch, err := historyfile.File{Descriptor: file, Data: bytes.NewReader(f[file.Name])}.ReadFrom(file.FirstPosition, math.MaxInt)
		requireNoError(err)
		for _, stored := range batch.Records {
			addRecord(stored)
		}
	}
	requireNoError(snapshot.VisitAfter(snapshot.GetCatalog().GetEnd(), addRecord))
	return records
}

// DescribeChange returns the kind, the delta, the value, the counterparty, the idempotency key and the metadata of record.
func DescribeChange(record history.Record) string {
	return fmt.Sprintf("%v %+d =%s %s|%s|%s", record.Kind, record.Delta, record.AppendValue(nil), record.Counterparty, record.IdempotencyKey, record.Metadata)
}
