package filesync

// A merged file replaces its inputs on every replica, and no replica has its records in memory. So each member
// compares it with its own inputs before it reports the file, or a fault in one builder's memory could lose records.

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
)

// mergeCheck is the state of that comparison for one task.
type mergeCheck uint8

const (
	checkPending mergeCheck = iota
	checkRunning
	checkPassed
	// checkFailed lets the task time out. The next one has another builder.
	checkFailed
)

// isChecked reports that the member may vouch for its copy of the task's file.
func (s *Shard) isChecked(lane int) bool {
	return getStage(lane) != mergeStage || s.offer.tasks[lane].builder == s.getSelf() || s.assignments[lane].check == checkPassed
}

func (s *Shard) startMergeChecks() {
	for lane := range s.assignments {
		current := &s.assignments[lane]
		if s.isChecked(lane) || current.check != checkPending || current.file == nil || current.file.presence != intact || current.file.isListed {
			continue
		}
		if s.state.AppliedIndex < current.offerIndex || s.node.isCheckingMerge {
			s.hasWork = true
			continue
		}
		s.startMergeCheck(lane)
	}
}

func (s *Shard) startMergeCheck(lane int) {
	s.node.isCheckingMerge = true
	s.assignments[lane].check = checkRunning
	term := s.term
	taskID := s.offer.tasks[lane].id
	merged := s.assignments[lane].file.descriptor
	// The apply of a history file compares its summary with the inputs' descriptors, so it needs no merge here.
	var merge archive.Merge
	if merged.Kind == archive.OutcomeKind {
		merge, _ = s.state.Catalog.PrepareMerge(merged.Extent)
	}
	hasInputs := !slices.ContainsFunc(merge.Inputs, func(input *archive.Descriptor) bool { return !s.HasFile(input.Name) })
	shard := s.replica.GetShard()
	var err error
	isCopyDamaged := false
	var job *Job
	run := func(disk archive.Disk) {
		getData := func(name archive.Name) io.ReaderAt { return disk.GetData(archive.Key{Shard: shard, Name: name}) }
		err = verifyMerged(merged, merge, hasInputs, getData)
		// Only the name tells a damaged copy from a faulty build, of which another copy would fail in the same way.
		isCopyDamaged = err != nil && archive.File{Descriptor: merged, Data: getData(merged.Name)}.VerifyName() != nil
		damage, isDamage := errors.AsType[*archive.DamageError](err)
		if err != nil && !isCopyDamaged && (!isDamage || damage.Name == merged.Name) {
			job.Err = fmt.Errorf("check another node's merge of tails %d to %d: %w", merged.Tails.First, merged.Tails.Last, err)
		}
	}
	job = s.buildJob(JobVerify, run, func() {
		s.node.isCheckingMerge = false
		result := checkPassed
		switch {
		case isCopyDamaged:
			s.NoteDamage(merged.Name)
			result = checkPending
		case err != nil:
			result = checkFailed
		}
		damage, ok := errors.AsType[*archive.DamageError](err)
		if ok && damage.Name != merged.Name {
			s.NoteDamage(damage.Name)
		}
		if s.term == term && s.offer.tasks[lane].id == taskID && s.assignments[lane].check == checkRunning {
			s.assignments[lane].check = result
		}
	})
	s.node.host.StartArchiveJob(job)
}

// verifyMerged checks that merged has the records of its descriptor, and that they are those of merge, unless that is zero.
// Without hasInputs it compares them only if the inputs' descriptors suffice: a substitute must not stop the merges.
func verifyMerged(merged *archive.Descriptor, merge archive.Merge, hasInputs bool, getData fileReader) error {
	if merged.Kind == archive.HistoryKind {
		return historyfile.File{Descriptor: merged, Data: getData(merged.Name)}.VerifyRecords()
	}
	if err := (archive.File{Descriptor: merged, Data: getData(merged.Name)}).VerifyRecords(); err != nil || len(merge.Inputs) == 0 {
		return err
	}
	actual := merged.Summary
	expected, isSummed := merge.SumInputs()
	var err error
	switch {
	case isSummed:
	case !hasInputs:
		return nil
	default:
		expected, err = summarizeMerge(merge, getData)
	}
	// The builder's horizon may have been earlier than this replica's, so the file may have further expired records.
	if err == nil && actual != expected && merge.Horizon > 0 {
		actual, err = summarizeMerge(archive.Merge{Extent: merge.Extent, Inputs: []*archive.Descriptor{merged}, Horizon: merge.Horizon}, getData)
	}
	if err == nil && actual != expected {
		err = fmt.Errorf("merged archive file %s has the summary %+v, and its inputs have %+v", merged.Name, actual, expected)
	}
	return err
}

func summarizeMerge(merge archive.Merge, getData fileReader) (archive.Summary, error) {
	pool := &outcomeBuilders[mergeStage]
	builder, ok := pool.Get().(*archive.Builder)
	if !ok {
		builder = new(archive.Builder)
	}
	defer pool.Put(builder)
	if err := builder.LoadMerge(merge, getData); err != nil {
		return archive.Summary{}, err
	}
	return builder.Summarize(), nil
}
