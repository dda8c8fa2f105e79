package filesync

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
)

// maxBuilds bounds the files that a node builds or saves at once in each lane of a stage.
// Each takes about four times its size in memory.
var maxBuilds = [stageCount]int{tailStage: 4, mergeStage: 1}

// The builders are by stage, so that a tail does not retain the memory of a merge.
var outcomeBuilders, historyBuilders [stageCount]sync.Pool

// fileReader returns the content of one of the replica's files.
type fileReader = func(archive.Name) io.ReaderAt

// buildPlan uses only immutable values.
type buildPlan struct {
	// inputs are the files that run reads.
	inputs []*archive.Descriptor
	// run builds and verifies the file.
	run func(getData fileReader) build
}

// build is the result of a JobBuild.
type build struct {
	descriptor archive.Descriptor
	// content is valid until release.
	content []byte
	release func()
	err     error
}

func (s *Shard) startBuilds() {
	for lane := range s.assignments {
		current := &s.assignments[lane]
		if s.offer.tasks[lane].builder != s.getSelf() || current.isBuildStarted || isKnown(&s.offer.tasks[lane].file) {
			continue
		}
		plan, ok := s.prepareBuild(s.offer.tasks[lane].extent)
		// The leader offers an oversized tail only after its split.
		// A merge with a dropped input would fail the other members' checks.
		mayBeBehind := !ok || getStage(lane) == mergeStage || s.state.isFrozenOversized(getKind(lane))
		if mayBeBehind && s.state.AppliedIndex < s.offer.index || s.node.building[lane] >= maxBuilds[getStage(lane)] {
			s.hasWork = true
			continue
		}
		current.isBuildStarted = true
		current.hasBuildFailed = !ok
		if ok {
			s.startBuild(lane, plan)
		}
	}
}

// prepareBuild reports false unless the applied state has the records of extent, and the disk has its inputs.
func (s *Shard) prepareBuild(extent archive.Extent) (plan buildPlan, ok bool) {
	plan, ok = s.state.getSeries(extent.Kind).prepareBuild(extent)
	return plan, ok && !slices.ContainsFunc(plan.inputs, func(input *archive.Descriptor) bool { return !s.HasFile(input.Name) })
}

func (o *outcomeSeries) prepareBuild(extent archive.Extent) (plan buildPlan, ok bool) {
	frozen := o.Frozen
	if frozen != nil && frozen.GetExtent() == extent {
		return buildPlan{run: func(fileReader) build {
			return runBuilder(&outcomeBuilders[tailStage], func(builder *archive.Builder) (archive.Summary, error) {
				frozen.LoadBuilder(builder)
				return frozen.GetSummary(), nil
			})
		}}, true
	}
	merge, ok := o.Catalog.PrepareMerge(extent)
	return buildPlan{inputs: merge.Inputs, run: func(getData fileReader) build {
		return runBuilder(&outcomeBuilders[mergeStage], func(builder *archive.Builder) (archive.Summary, error) {
			return loadMerge(builder, merge, getData)
		})
	}}, ok
}

func (h *historySeries) prepareBuild(extent archive.Extent) (plan buildPlan, ok bool) {
	frozen := h.Frozen
	if frozen != nil && frozen.GetExtent() == extent {
		return buildPlan{run: func(fileReader) build {
			return runBuilder(&historyBuilders[tailStage], func(builder *historyfile.Builder) (archive.Summary, error) {
				frozen.LoadBuilder(builder)
				return frozen.GetSummary(), nil
			})
		}}, true
	}
	inputs, ok := h.Catalog.PrepareMerge(extent)
	return buildPlan{inputs: inputs, run: func(getData fileReader) build {
		return runBuilder(&historyBuilders[mergeStage], func(builder *historyfile.Builder) (archive.Summary, error) {
			return historyfile.SumFiles(inputs), builder.LoadMerge(inputs, getData)
		})
	}}, ok
}

// loadMerge reads the inputs twice unless their descriptors give the summary. A member without the inputs
// cannot repeat that comparison, and a fault in the builder's memory must not replace records on any replica.
func loadMerge(builder *archive.Builder, merge archive.Merge, getData fileReader) (archive.Summary, error) {
	expected, ok := merge.SumInputs()
	if !ok {
		if err := builder.LoadMerge(merge, getData); err != nil {
			return archive.Summary{}, err
		}
		expected = builder.Summarize()
	}
	return expected, builder.LoadMerge(merge, getData)
}

// fileBuilder is a pointer to an archive.Builder or a historyfile.Builder.
type fileBuilder[Builder any] interface {
	*Builder
	Build() (archive.Descriptor, []byte, error)
}

// runBuilder calls load, which adds a file's records and returns the summary that an independent pass gives for them.
func runBuilder[Builder any, Pointer fileBuilder[Builder]](pool *sync.Pool, load func(Pointer) (archive.Summary, error)) (result build) {
	builder, ok := pool.Get().(Pointer)
	if !ok {
		builder = new(Builder)
	}
	result.release = func() { pool.Put(builder) }
	expected, err := load(builder)
	if err == nil {
		result.descriptor, result.content, err = builder.Build()
	}
	if err == nil {
		err = result.verifyContent(expected)
	}
	result.err = err
	return result
}

func (b *build) verifyContent(expected archive.Summary) error {
	switch {
	case b.descriptor.Summary != expected:
		return fmt.Errorf("the built file has the summary %+v, expected %+v", b.descriptor.Summary, expected)
	case b.descriptor.Kind == archive.HistoryKind:
		return historyfile.File{Descriptor: &b.descriptor, Data: bytes.NewReader(b.content)}.VerifyRecords()
	}
	return archive.File{Descriptor: &b.descriptor, Data: bytes.NewReader(b.content)}.VerifyRecords()
}

// startBuild saves the file in a second job, because only then is its name known, which another job may be using.
func (s *Shard) startBuild(lane int, plan buildPlan) {
	s.node.building[lane]++
	term := s.term
	taskID := s.offer.tasks[lane].id
	isCurrent := func() bool { return s.term == term && s.offer.tasks[lane].id == taskID }
	s.runBuild(plan, s.offer.tasks[lane].extent, func(result *build) {
		finish := func(hasFailed bool) {
			s.node.building[lane]--
			result.release()
			if isCurrent() {
				s.assignments[lane].hasBuildFailed = hasFailed
			}
		}
		// The fetch for an earlier task with the same file may still be in flight.
		replaced := s.findReplaceableFetch(result)
		existing := s.inventory.files[result.descriptor.Name]
		if result.err != nil || !isCurrent() || existing != nil && existing.isBusy && replaced == nil {
			finish(true)
			return
		}
		s.assignFile(lane, new(result.descriptor))
		if replaced != nil {
			replaced.replace(result.content, finish)
			return
		}
		s.saveFile(s.assignments[lane].file, result.content, finish)
	})
}

// runBuild runs plan in a job. finish must call the result's release.
func (s *Shard) runBuild(plan buildPlan, extent archive.Extent, finish func(*build)) {
	shard := s.replica.GetShard()
	var result build
	var job *Job
	run := func(disk archive.Disk) {
		result = plan.run(func(name archive.Name) io.ReaderAt { return disk.GetData(archive.Key{Shard: shard, Name: name}) })
		if result.err != nil {
			job.Err = fmt.Errorf("build the file of tails %d to %d: %w", extent.Tails.First, extent.Tails.Last, result.err)
		}
	}
	job = s.buildJob(JobBuild, run, func() {
		if damage, ok := errors.AsType[*archive.DamageError](result.err); ok {
			s.NoteDamage(damage.Name)
		}
		finish(&result)
	})
	s.node.host.StartArchiveJob(job)
}

func (s *Shard) saveFile(saved *file, content []byte, finish func(hasFailed bool)) {
	saved.isBusy = true
	localCopy := s.prepareCopy(saved)
	var err error
	s.startJob(JobSave, func(disk archive.Disk) { err = localCopy.Receive(disk, bytes.NewReader(content)) }, func() {
		s.offerFilter(localCopy)
		s.finishCopy(saved, err)
		finish(err != nil)
	})
}
