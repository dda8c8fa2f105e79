package filesync

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/outcome"
)

// maxBuilds bounds the files that a node builds or saves at once. Each takes about four times its size in memory.
var maxBuilds = [laneCount]int{tailLane: 4, mergeLane: 1}

// builders are by lane, so that a tail does not retain the memory of a merge.
var builders [laneCount]sync.Pool

// loader fills builder with a file's records, and returns the summary that an independent pass gives for them.
type loader func(builder *archive.Builder, disk archive.Disk) (archive.Summary, error)

func (s *Shard) startBuilds() {
	for lane := range s.assignments {
		current := &s.assignments[lane]
		if s.offer.tasks[lane].builder != s.getSelf() || current.isBuildStarted || isKnown(&s.offer.tasks[lane].file) {
			continue
		}
		load := s.prepareLoader(lane)
		if load == nil && s.state.AppliedIndex < s.offer.index || s.node.building[lane] >= maxBuilds[lane] {
			s.hasWork = true
			continue
		}
		current.isBuildStarted = true
		current.hasBuildFailed = load == nil
		if load != nil {
			s.startBuild(lane, load)
		}
	}
}

// prepareLoader returns nil unless the applied state has the task's records, and the disk has its inputs.
func (s *Shard) prepareLoader(lane int) loader {
	extent := s.offer.tasks[lane].extent
	if lane == tailLane {
		frozen := s.state.Frozen
		if frozen == nil || frozen.GetExtent() != extent {
			return nil
		}
		return func(builder *archive.Builder, _ archive.Disk) (archive.Summary, error) {
			return loadTail(builder, frozen), nil
		}
	}
	merge, ok := s.state.Catalog.PrepareMerge(extent)
	if !ok {
		return nil
	}
	for _, input := range merge.Inputs {
		if !s.HasFile(input.Name) {
			return nil
		}
	}
	shard := s.replica.GetShard()
	return func(builder *archive.Builder, disk archive.Disk) (archive.Summary, error) {
		getData := func(name archive.Name) io.ReaderAt { return disk.GetData(archive.Key{Shard: shard, Name: name}) }
		return loadMerge(builder, merge, getData)
	}
}

func loadTail(builder *archive.Builder, frozen *outcome.FrozenTail) archive.Summary {
	frozen.LoadBuilder(builder)
	return frozen.GetSummary()
}

// loadMerge reads the inputs twice unless their descriptors give the summary. No other replica checks a merged file
// against its inputs, so a fault in the builder's memory would otherwise replace records on all of them.
func loadMerge(builder *archive.Builder, merge archive.Merge, getData func(archive.Name) io.ReaderAt) (archive.Summary, error) {
	expected, ok := merge.SumInputs()
	if !ok {
		if err := builder.LoadMerge(merge, getData); err != nil {
			return archive.Summary{}, err
		}
		expected = builder.Summarize()
	}
	return expected, builder.LoadMerge(merge, getData)
}

// build is the result of a JobBuild. content belongs to builder.
type build struct {
	builder    *archive.Builder
	descriptor archive.Descriptor
	content    []byte
}

func (b *build) run(load loader, disk archive.Disk) error {
	expected, err := load(b.builder, disk)
	if err != nil {
		return err
	}
	b.descriptor, b.content, err = b.builder.Build()
	if err != nil {
		return err
	}
	if b.descriptor.Summary != expected {
		return fmt.Errorf("the built file has the summary %+v, expected %+v", b.descriptor.Summary, expected)
	}
	return archive.File{Descriptor: &b.descriptor, Data: bytes.NewReader(b.content)}.VerifyRecords()
}

// startBuild saves the file in a second job, because only then is its name known, which another job may be using.
func (s *Shard) startBuild(lane int, load loader) {
	s.node.building[lane]++
	term := s.term
	taskID := s.offer.tasks[lane].id
	isCurrent := func() bool { return s.term == term && s.offer.tasks[lane].id == taskID }
	result := build{builder: new(archive.Builder)}
	if pooled, ok := builders[lane].Get().(*archive.Builder); ok {
		result.builder = pooled
	}
	finish := func(hasFailed bool) {
		s.node.building[lane]--
		builders[lane].Put(result.builder)
		if isCurrent() {
			s.assignments[lane].hasBuildFailed = hasFailed
		}
	}
	var err error
	s.startJob(JobBuild, func(disk archive.Disk) { err = result.run(load, disk) }, func() {
		if damage, ok := errors.AsType[*archive.DamageError](err); ok {
			s.NoteDamage(damage.Name)
		}
		existing := s.inventory.files[result.descriptor.Name]
		if err != nil || !isCurrent() || existing != nil && existing.isBusy {
			finish(true)
			return
		}
		s.assignFile(lane, new(result.descriptor))
		s.saveFile(s.assignments[lane].file, result.content, finish)
	})
}

func (s *Shard) saveFile(saved *file, content []byte, finish func(hasFailed bool)) {
	saved.isBusy = true
	shard := s.replica.GetShard()
	descriptor := saved.descriptor
	var err error
	s.startJob(JobSave, func(disk archive.Disk) { err = disk.SaveFile(shard, descriptor, bytes.NewReader(content)) }, func() {
		s.finishCopy(saved, err)
		finish(err != nil)
	})
}
