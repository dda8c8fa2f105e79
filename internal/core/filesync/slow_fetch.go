package filesync

// On a slow link the fetch of a task's file outlasts any fixed timeout. A member that has the records then builds the
// file too, and cancels its fetch. Every member with a slow fetch also reports its
// progress, which restarts the task's timeout.

import (
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
)

// progressInterval separates the samples of a fetch, each of which costs a report. A shorter fetch has none.
const progressInterval = 500 * time.Millisecond

// watchFetch follows the fetch that is in flight for the task of lane.
func (s *Shard) watchFetch(lane int) {
	current := &s.assignments[lane]
	fetch := current.file.fetch
	// A source without power closes no connection, and the file is busy for as long as its fetch lasts.
	if s.getHealth(fetch.From).Down {
		fetch.cancel()
		return
	}
	elapsed := s.getNow() - fetch.startedAt
	if elapsed < progressInterval || s.getNow() < current.sampleAt {
		return
	}
	current.sampleAt = s.getNow() + progressInterval
	sizeBytes := fetch.File.GetFileBytes()
	receivedBytes := min(fetch.receivedBytes.Load(), sizeBytes)
	if s.node.env.ProtocolVersion >= protocol.Version6 {
		current.fetchedBytes = max(current.fetchedBytes, uint64(receivedBytes))
	}
	// The source of an earlier task may have a stalled disk, while the present builder can send the file.
	isOfEarlierTask := fetch.startedAt < current.offeredAt && fetch.From != s.offer.tasks[lane].builder
	if isOfEarlierTask && receivedBytes == fetch.sampledBytes {
		fetch.cancel()
		return
	}
	fetch.sampledBytes = receivedBytes
	// A fetch that has received nothing may wait for a busy node, and further builds would add to that load.
	if current.isBuildStarted || receivedBytes == 0 {
		return
	}
	slowDuration := stageLimits[getStage(lane)].timeout / 2
	remaining := float64(elapsed) * float64(sizeBytes-receivedBytes) / float64(receivedBytes)
	if elapsed >= slowDuration && remaining >= float64(slowDuration) {
		s.startLocalBuild(lane, fetch)
	}
}

// startLocalBuild replaces fetch if the build has the same name. Another release, or another horizon of a merge, may give another file.
func (s *Shard) startLocalBuild(lane int, fetch *Fetch) {
	current := &s.assignments[lane]
	if s.state.AppliedIndex < current.offerIndex || s.node.building[lane] >= maxBuilds[getStage(lane)] {
		return
	}
	current.isBuildStarted = true
	plan, ok := s.prepareBuild(fetch.File.Extent)
	if !ok {
		return
	}
	s.node.building[lane]++
	s.runBuild(plan, fetch.File.Extent, func(result *build) {
		finish := func(bool) {
			s.node.building[lane]--
			result.release()
		}
		replaced := s.findReplaceableFetch(result)
		if replaced == nil {
			finish(true)
			return
		}
		replaced.replace(result.content, finish)
	})
}

// findReplaceableFetch returns the fetch of the built file that is in flight, or nil.
func (s *Shard) findReplaceableFetch(result *build) *Fetch {
	existing := s.inventory.files[result.descriptor.Name]
	if result.err != nil || existing == nil || existing.fetch == nil || existing.fetch.localContent != nil {
		return nil
	}
	return existing.fetch
}

// replace cancels f. Its end then saves content, unless it has succeeded, and calls finishSave.
func (f *Fetch) replace(content []byte, finishSave func(hasFailed bool)) {
	f.localContent = content
	f.finishSave = finishSave
	f.cancel()
}

// awaitsRebuild reports that a task is building the tail of unlisted again, and so will probably name that file.
// Slow links cause changes of the leader and the builder, and the copies must accumulate over their tasks.
func (s *Shard) awaitsRebuild(unlisted *file) bool {
	if unlisted.descriptor == nil {
		return false
	}
	current := &s.offer.tasks[int(unlisted.descriptor.Kind)*stageCount+tailStage]
	return current.extent == unlisted.descriptor.Extent && !isKnown(&current.file)
}

// NoteReceivedBytes reports that count more bytes have arrived from the peer. Any goroutine may call it.
func (f *Fetch) NoteReceivedBytes(count int) { f.receivedBytes.Add(int64(count)) }

// IsCanceled reports that Cancellation is closed.
func (f *Fetch) IsCanceled() bool {
	select {
	case <-f.Cancellation:
		return true
	default:
		return false
	}
}

func (f *Fetch) cancel() {
	if !f.IsCanceled() {
		close(f.Cancellation)
	}
}

// noteFetchProgress restarts the timeout of a task whose members have received more than ever before.
// Each member's figure is at most the file's size, so fetches that fail repeatedly cannot keep the task.
func (c *coordinator) noteFetchProgress(laneIndex int) {
	current := &c.lanes[laneIndex]
	if current.task.id == 0 {
		return
	}
	var fetchedBytes uint64
	for index := range c.members {
		fetchedBytes += min(current.getProgress(laneIndex, &c.members[index]).fetchedBytes, archive.MaxFileBytes)
	}
	if fetchedBytes > current.fetchedBytes {
		current.fetchedBytes = fetchedBytes
		current.progressedAt = c.shard.getNow()
	}
}
