package kvtest

import (
	"bytes"
	"io"
	"iter"
	"slices"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

// Files is the archive of a Shard on a disk in memory, from which nothing is deleted.
type Files map[archive.Name][]byte

// GetData returns the content of a file.
func (f Files) GetData(name archive.Name) io.ReaderAt { return bytes.NewReader(f[name]) }

// VisitRecords calls visit for the records of catalog with a hash in hashes. Those of one hash are newest first.
func (f Files) VisitRecords(catalog *archive.Catalog, hashes archive.Range, visit func(archive.Record)) {
	for descriptor := range catalog.ListFiles(hashes) {
		requireNoError(archive.File{Descriptor: descriptor, Data: f.GetData(descriptor.Name)}.VisitRecords(hashes, visit))
	}
}

func requireNoError(err error) {
	if err != nil {
		invariant.Failf("the archive in memory failed: %v", err)
	}
}

// CheckWrite returns what a leader would find for request in the frozen tail and the files.
func (s *Shard) CheckWrite(request command.Command) command.Check {
	outcomes := s.GetOutcomes()
	check := command.Check{LastTail: outcomes.GetCatalog().GetLastTail()}
	hashes := outcomes.AppendCheckHashes(nil, request.AppendTo(nil), command.HashKey(request.Key))
	if len(hashes) == 0 {
		return command.Check{}
	}
	for _, hash := range hashes {
		frozen := outcomes.GetFrozenTail()
		if frozen != nil {
			check.LastTail = frozen.Number
			frozen.VisitRecords(hash, check.AddRecord)
		}
		s.Files.VisitRecords(outcomes.GetCatalog(), archive.Range{First: hash, Last: hash}, check.AddRecord)
	}
	return check
}

// FreezeTail logs a Freeze at the wall time unixMs, which takes one segment of the table of protocol version 4.
func (s *Shard) FreezeTail(unixMs int64) command.Result {
	return s.Execute(command.FreezeArguments{Tail: s.GetOutcomes().GetCatalog().GetLastTail() + 1, UnixMs: unixMs}.BuildCommand())
}

// BuildTailFile saves the file of the frozen tail, and returns its AddFile.
func (s *Shard) BuildTailFile() command.Command {
	var builder archive.Builder
	s.GetOutcomes().GetFrozenTail().LoadBuilder(&builder)
	return s.saveFile(&builder)
}

// BuildMergedFile saves the file of the merge step with extent, and returns its AddFile.
func (s *Shard) BuildMergedFile(extent archive.Extent) command.Command {
	merge, ok := s.GetOutcomes().GetCatalog().PrepareMerge(extent)
	if !ok {
		invariant.Failf("the catalog accepts no merge of %+v", extent)
	}
	var builder archive.Builder
	requireNoError(builder.LoadMerge(merge, s.Files.GetData))
	return s.saveFile(&builder)
}

// MergeAllFiles merges the files into one, if there are several. No other merge may be in progress.
func (s *Shard) MergeAllFiles() {
	catalog := s.GetOutcomes().GetCatalog()
	files := slices.Collect(catalog.ListFiles(archive.AllHashes))
	if len(files) > 1 {
		tails := archive.Range{First: files[len(files)-1].Tails.First, Last: files[0].Tails.Last}
		s.Execute(s.BuildMergedFile(archive.Extent{Tails: tails, Hashes: archive.AllHashes}))
	}
}

func (s *Shard) saveFile(builder *archive.Builder) command.Command {
	descriptor, content, err := builder.Build()
	requireNoError(err)
	if s.Files == nil {
		s.Files = Files{}
	}
	s.Files[descriptor.Name] = content
	return command.AddFileArguments{File: descriptor}.BuildCommand()
}

// ArchiveTail makes a file of the tail at the wall time unixMs, if it has records.
func (s *Shard) ArchiveTail(unixMs int64) {
	s.FreezeTail(unixMs)
	if s.GetOutcomes().GetFrozenTail() != nil {
		s.Execute(s.BuildTailFile())
	}
}

// ExecuteAdvance logs advance after the files that it would otherwise ask for, so that it starts the retention of every record.
func (s *Shard) ExecuteAdvance(advance command.AdvanceArguments) {
	unixMs := max(advance.UnixMs, advance.GetWallTime().UnixMs)
	for s.GetOutcomes().GetTailBytes() > 0 || s.GetOutcomes().GetArchiveStatus().IsFreezeDue {
		s.ArchiveTail(unixMs)
	}
	s.Execute(advance.BuildCommand())
}

// IterateBackup yields the records of the files of view, which is that of s, and then its other records.
func (s *Shard) IterateBackup(view *kv.View) iter.Seq[kv.Record] {
	var archived []kv.Record
	s.Files.VisitRecords(view.Outcomes.GetCatalog(), archive.AllHashes, func(record archive.Record) {
		built, err := kv.BuildArchivedRecord(nil, record)
		requireNoError(err)
		archived = append(archived, built)
	})
	return func(yield func(kv.Record) bool) {
		for _, record := range slices.Backward(archived) {
			if !yield(record) {
				return
			}
		}
		view.IterateRecords(yield)
	}
}
