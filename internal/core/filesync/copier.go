package filesync

import (
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const (
	// These bound a node's fetches of whole files. One source that has stalled cannot take all.
	maxFetches          = 32
	maxFetchesPerSource = 8
	maxOldFetches       = 2
	// copyBurst is the time for which an unused part of a fetchRate is kept. It exceeds a tick.
	copyBurst = 50 * time.Millisecond

	// A node fetches no old file while its free disk space is at most its catalogs' size divided by diskReserveDivisor.
	// The rebuild of a lost node would otherwise take all the others to their limit, and so stop the writes.
	diskReserveDivisor = 32

	// After fetches have failed from every source, or on the local disk, a shard pauses for a time that doubles.
	minFetchPause = 50 * time.Millisecond
	maxFetchPause = 5 * time.Second
	// unavailableRetryDelay separates the rounds of fetches for a file that no node has provided.
	unavailableRetryDelay = 2 * time.Second
)

// fetchLimiter counts a node's fetches.
type fetchLimiter struct {
	// sources has one element for each fetch in flight.
	sources  []quorum.NodeID
	oldCount int
	// The merges have a rate of their own, so that neither they nor a rebuild can stop the other.
	oldRate, mergeRate fetchRate
}

// fetchRate spaces fetches by their sizes. The zero value allows one at once.
type fetchRate struct{ nextAt time.Duration }

func (r *fetchRate) noteFetch(now time.Duration, fetched *archive.Descriptor, bytesPerSecond int64) {
	r.nextAt = max(r.nextAt, now-copyBurst) + computeFetchDuration(fetched, bytesPerSecond)
}

// refundFetch reverts a noteFetch with the same arguments.
func (r *fetchRate) refundFetch(fetched *archive.Descriptor, bytesPerSecond int64) {
	r.nextAt -= computeFetchDuration(fetched, bytesPerSecond)
}

func computeFetchDuration(fetched *archive.Descriptor, bytesPerSecond int64) time.Duration {
	return time.Duration(fetched.GetFileBytes() * int64(time.Second) / bytesPerSecond)
}

// isMergeOutput reports whether a merge waits for the node's copy of candidate.
func isMergeOutput(candidate *file) bool {
	return !candidate.isListed && candidate.descriptor.Tails.First < candidate.descriptor.Tails.Last
}

// hasCapacity keeps half of each limit for the files of tasks, so that no AddFile waits for a member's backlog.
func (l *fetchLimiter) hasCapacity(source quorum.NodeID, isListed bool) bool {
	count := 0
	for _, busy := range l.sources {
		if busy == source {
			count++
		}
	}
	if isListed {
		return count < maxFetchesPerSource/2 && len(l.sources) < maxFetches/2
	}
	return count < maxFetchesPerSource && len(l.sources) < maxFetches
}

// copier is a replica's state for fetching files.
type copier struct {
	// failedSources have failed a fetch for a reason other than their copy, since the last pause.
	failedSources []quorum.NodeID
	pause         time.Duration
	pauseEndAt    time.Duration
	// fetchCount spreads the fetches over the holders.
	fetchCount int
}

// startFetches serves the tasks first, because an AddFile waits for them.
func (s *Shard) startFetches() {
	for lane, current := range s.assignments {
		isOffered := isKnown(&s.offer.tasks[lane].file)
		if isOffered && current.file.presence != intact && !current.file.isListed {
			s.hasWork = true
			s.fetchFile(current.file, s.offer.tasks[lane].builder)
			if current.file.fetch != nil {
				s.watchFetch(lane)
			}
		}
	}
	// Without an offer the catalog may be from long ago, and list files that every node has deleted.
	if s.offer.sequence == 0 || s.inventory.countMissing() == 0 {
		return
	}
	s.fetchQueue(newQueue)
	if s.needsOldFiles() {
		s.fetchQueue(oldQueue)
	}
	s.fetchQueue(unavailableQueue)
}

func (s *Shard) needsOldFiles() bool { return s.isIntended(s.getSelf()) || s.offer.needsAllFiles }

func (s *Shard) fetchQueue(queue queueID) {
	for missing := range s.inventory.iterate(queue) {
		if !s.fetchFile(missing, 0) {
			s.hasWork = s.hasWork || queue != unavailableQueue
			return
		}
	}
}

// fetchFile starts the next attempt for missing, and reports whether the caller should go on to the next file.
// builder is 0 for a listed file.
func (s *Shard) fetchFile(missing *file, builder quorum.NodeID) bool {
	n := s.node
	now := s.getNow()
	isOld := missing.queue == oldQueue || missing.queue == unavailableQueue
	switch {
	case missing.isBusy:
		return true
	case now < s.pauseEndAt || now < missing.retryAt:
		return false
	case missing.presence == damaged && !slices.Contains(missing.lackingNodes, s.getSelf()):
		return s.verifyFile(missing)
	case isOld && (n.fetches.oldCount >= maxOldFetches || now < n.fetches.oldRate.nextAt):
		return false
	case isMergeOutput(missing) && now < n.fetches.mergeRate.nextAt:
		return false
	case missing.queue == oldQueue && n.freeDiskBytes <= n.listedBytes/diskReserveDivisor:
		return false
	}
	source, isAnyLeft := s.chooseSource(missing, builder)
	switch {
	case !isAnyLeft && len(missing.lackingNodes) == 0 && len(s.replica.ListMembers()) > 1:
		return false // no node has answered, which says nothing about the file
	case !isAnyLeft:
		s.endRound(missing)
		return true
	case source == 0:
		s.pauseFetches()
		return false
	case !n.fetches.hasCapacity(source, missing.isListed):
		s.fetchCount++
		return false
	}
	s.startFetch(missing, source, isOld)
	return true
}

// chooseSource returns 0 if every node that may have the file has failed lately, and false if there is none.
func (s *Shard) chooseSource(missing *file, builder quorum.NodeID) (best quorum.NodeID, isAnyLeft bool) {
	const (
		notBuilder = 1 << iota
		notMember
		slow
		notHolder
	)
	holders := s.offer.holders
	start := s.fetchCount % max(len(holders), 1)
	members := s.replica.ListMembers()
	bestPenalty := 0
	for _, node := range slices.Concat(holders[start:], holders[:start], members, s.replica.ListIntendedMembers()) {
		health := s.getHealth(node)
		if node == s.getSelf() || health.Down || slices.Contains(missing.lackingNodes, node) {
			continue
		}
		isAnyLeft = true
		isLikelyHolder := node == builder || builder == 0 && slices.Contains(holders, node)
		penalty := selectIf(node != builder, notBuilder) | selectIf(!slices.Contains(members, node), notMember) |
			selectIf(health.Suspect, slow) | selectIf(!isLikelyHolder, notHolder)
		if !slices.Contains(s.failedSources, node) && (best == 0 || penalty < bestPenalty) {
			best = node
			bestPenalty = penalty
		}
	}
	return best, isAnyLeft
}

func selectIf(condition bool, value int) int {
	if condition {
		return value
	}
	return 0
}

// endRound follows the failure of the last reachable node to provide a file.
func (s *Shard) endRound(missing *file) {
	missing.lackingNodes = nil
	if !missing.isListed {
		missing.retryAt = s.getNow() + minFetchPause
		return
	}
	missing.retryAt = s.getNow() + unavailableRetryDelay
	missing.isUnavailable = true
	s.inventory.requeue(missing)
	// The queue stays in the order of retryAt.
	s.inventory.queues[unavailableQueue].MoveToBack(missing.element)
}

func (s *Shard) pauseFetches() {
	s.failedSources = nil
	s.pause = min(max(2*s.pause, minFetchPause), maxFetchPause)
	s.pauseEndAt = s.getNow() + s.pause
}

func (s *Shard) startFetch(missing *file, source quorum.NodeID, isOld bool) {
	limiter := &s.node.fetches
	limiter.sources = append(limiter.sources, source)
	missing.isBusy = true
	s.fetchCount++
	if isOld {
		limiter.oldCount++
		limiter.oldRate.noteFetch(s.getNow(), missing.descriptor, s.node.options.CopyBytesPerSecond)
	} else if isMergeOutput(missing) {
		limiter.mergeRate.noteFetch(s.getNow(), missing.descriptor, s.node.options.MergeBytesPerSecond)
	}
	fetch := s.prepareCopy(missing)
	fetch.From = source
	fetch.startedAt = s.getNow()
	fetch.Cancellation = make(chan struct{})
	missing.fetch = fetch
	fetch.Finish = func(err error) {
		missing.fetch = nil
		s.offerFilter(fetch)
		index := slices.Index(limiter.sources, source)
		limiter.sources = slices.Delete(limiter.sources, index, index+1)
		if isOld {
			limiter.oldCount--
		}
		// Readiness waits for the first round of each file, and a source without it sends no content. Later rounds stay throttled.
		_, isDamage := errors.AsType[*archive.DamageError](err)
		if isOld && isDamage && !missing.isUnavailable {
			limiter.oldRate.refundFetch(missing.descriptor, s.node.options.CopyBytesPerSecond)
		}
		s.hasInput = true
		if err != nil && fetch.localContent != nil {
			s.saveFile(missing, fetch.localContent, fetch.finishSave)
			return
		}
		s.noteFetchResult(missing, source, err)
		s.finishCopy(missing, err)
		if fetch.localContent != nil {
			fetch.finishSave(false)
		}
	}
	s.node.host.FetchArchiveFile(fetch)
}

// prepareCopy gives a leader the filter of a task's file with the file. Otherwise each write would read the file
// from its AddFile until the filter is loaded.
func (s *Shard) prepareCopy(copied *file) *Fetch {
	needsFilter := copied.descriptor.Kind == archive.OutcomeKind && !copied.isListed && s.replica.IsLeader()
	return &Fetch{Shard: s.replica.GetShard(), File: copied.descriptor, needsFilter: needsFilter}
}

func (s *Shard) offerFilter(finished *Fetch) {
	if finished.Filter != (archive.Filter{}) {
		s.node.host.OfferFilter(finished.File.Name, finished.Filter)
	}
}

func (s *Shard) noteFetchResult(missing *file, source quorum.NodeID, err error) {
	_, isDamage := errors.AsType[*archive.DamageError](err)
	switch {
	case err == nil:
		s.pause = 0
		if missing.isUnavailable {
			s.inventory.retryUnavailable()
		}
	case !isDamage:
		s.failedSources = append(s.failedSources, source)
	default:
		missing.lackingNodes = append(missing.lackingNodes, source)
		// A holder may still be fetching a new file itself.
		if missing.isListed && (missing.addedAt == 0 || s.getNow()-missing.addedAt > newFileDelay) {
			s.send(source, replica.Message{Kind: DamageNotice, Payload: missing.name[:]})
		}
	}
}

// finishCopy ends a job or a fetch that, without err, has left an intact copy.
func (s *Shard) finishCopy(copied *file, err error) {
	copied.isBusy = false
	if err == nil {
		s.inventory.setStored(copied, copied.descriptor.GetFileBytes())
	} else {
		s.inventory.requeue(copied)
	}
}

// verifyFile clears a false alarm without a fetch. That matters most if it was raised on every replica.
func (s *Shard) verifyFile(suspect *file) (isStarted bool) {
	if s.node.isVerifying {
		return false
	}
	s.node.isVerifying = true
	suspect.isBusy = true
	key := s.getKey(suspect.name)
	descriptor := suspect.descriptor
	var err error
	s.startJob(JobVerify, func(disk archive.Disk) {
		err = archive.File{Descriptor: descriptor, Data: disk.GetData(key)}.VerifyName()
	}, func() {
		s.node.isVerifying = false
		suspect.lackingNodes = append(suspect.lackingNodes, s.getSelf())
		s.finishCopy(suspect, err)
	})
	return true
}
