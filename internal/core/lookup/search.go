package lookup

// A search asks one node at a time for all its unfinished reads, and the next one when that has failed or is late.
// It keeps every result, so files that are intact only on different nodes still complete it.

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// MaxSearches bounds those of a node, apart from the reserve of admission.HasShare.
	MaxSearches = 4096
	// minHedgeDelay is that of a replica's rounds, so a stalled disk delays a search as long as it delays a commit.
	minHedgeDelay = 2 * time.Millisecond
	// resendInterval replaces the requests that a reset connection or a full queue has lost.
	resendInterval = 200 * time.Millisecond
	// In an overload every request is late, and hedges would add to it. So searchesPerHedge searches pay for one,
	// after a burst that covers the searches in flight at the onset of a stall. A resend is free.
	searchesPerHedge = 4
	maxHedgeDebt     = 1024 * searchesPerHedge
)

// Search is a check that waits for reads.
type Search struct {
	id    uint64
	shard quorum.ShardID
	// The check is newer, then the records of reads in their order, then those of older.
	newer, older command.Check
	reads        []read
	// asked are the nodes that have a request. failed are those of them that could not do some read.
	asked, failed []quorum.NodeID
	// askedAt is the time of the last request, and hedgeAt that at which the next node is asked.
	askedAt, hedgeAt, deadline time.Duration
	// finish is nil once the search has ended.
	finish func(Result)
}

// Result is the end of a search.
type Result struct {
	Check command.Check
	// UnreadFile is nil if Check is complete. Otherwise it is a file that no node has read.
	UnreadFile *archive.Descriptor
	// IsUnreadable means that every member that is not down has tried and failed. Otherwise the deadline has passed.
	IsUnreadable bool
}

type searchSet struct {
	// searches are pending, in the order of their IDs. pendingCounts has their number for each shard.
	searches      []*Search
	pendingCounts map[quorum.ShardID]int
	lastID        uint64
	// dueAt is not after any hedgeAt.
	dueAt time.Duration
	// hedgeDebt is the number of further searches that would pay for all hedges so far.
	hedgeDebt int
}

// StartSearch reports false if the node has too many. Otherwise it calls finish exactly once, by deadline, and never
// from within StartSearch or Flush.
func (n *Node) StartSearch(search *Search, deadline time.Duration, finish func(Result)) bool {
	if !admission.HasShare(n.pendingCounts[search.shard], len(n.searches), MaxSearches) {
		n.counters.FailedChecks++
		return false
	}
	n.counters.Searches++
	n.hedgeDebt = max(n.hedgeDebt-1, 0)
	n.lastID++
	search.id = n.lastID
	search.deadline = deadline
	search.finish = finish
	n.searches = append(n.searches, search)
	n.pendingCounts[search.shard]++
	n.askNextSource(search)
	return true
}

// RunTimers hedges the searches that are late, and ends those that are past their deadline.
func (n *Node) RunTimers() {
	now := n.host.GetTime()
	if now < n.dueAt {
		return
	}
	n.dueAt = never
	var due []*Search
	for _, search := range n.searches {
		if now < search.hedgeAt {
			n.dueAt = min(n.dueAt, search.hedgeAt)
		} else {
			due = append(due, search)
		}
	}
	for _, search := range due {
		freeAt := min(search.askedAt+resendInterval, search.deadline)
		switch {
		case now >= freeAt:
			n.advanceSearch(search)
		case n.hedgeDebt < maxHedgeDebt:
			n.hedgeDebt += searchesPerHedge
			n.advanceSearch(search)
		default:
			search.hedgeAt = freeAt
			n.dueAt = min(n.dueAt, freeAt)
		}
	}
}

func (n *Node) findSearch(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(n.searches, id, func(search *Search, id uint64) int { return cmp.Compare(search.id, id) })
}

// noteAnswer follows the results of one request to the node from.
func (n *Node) noteAnswer(search *Search, from quorum.NodeID) {
	if search.findUnreadFile() != nil && !slices.Contains(search.failed, from) {
		search.failed = append(search.failed, from)
	}
	n.advanceSearch(search)
}

func (n *Node) advanceSearch(search *Search) {
	unreadFile := search.findUnreadFile()
	switch {
	case unreadFile == nil:
		n.endSearch(search, Result{Check: search.buildCheck()})
	case n.haveAllFailed(search):
		n.endSearch(search, Result{UnreadFile: unreadFile, IsUnreadable: true})
	case n.host.GetTime() >= search.deadline:
		n.endSearch(search, Result{UnreadFile: unreadFile})
	default:
		n.askNextSource(search)
	}
}

func (n *Node) haveAllFailed(search *Search) bool {
	if !slices.Contains(search.failed, n.self) {
		return false
	}
	return !slices.ContainsFunc(n.host.ListMembers(search.shard), func(member quorum.NodeID) bool {
		return !slices.Contains(search.failed, member) && !n.host.GetHealth(member).Down
	})
}

func (n *Node) endSearch(search *Search, result Result) {
	index, _ := n.findSearch(search.id)
	n.searches = slices.Delete(n.searches, index, index+1)
	n.pendingCounts[search.shard]--
	if len(n.searches) == 0 {
		n.dueAt = never
	}
	if result.UnreadFile != nil {
		n.counters.FailedChecks++
	}
	finish := search.finish
	search.finish = nil
	finish(result)
	n.host.MarkDirty(search.shard)
}

// askNextSource prefers the local disk, for as long as a peer would not be much faster.
func (n *Node) askNextSource(search *Search) {
	now := n.host.GetTime()
	if now-search.askedAt >= resendInterval {
		// The local queue loses no request.
		search.asked = slices.DeleteFunc(search.asked, func(node quorum.NodeID) bool {
			return node != n.self && !slices.Contains(search.failed, node)
		})
	}
	peer, peerLatency := n.choosePeer(search.shard, search.asked)
	// The doubling keeps a search from asking every member when all are slow.
	hedgeDelay := max(minHedgeDelay<<len(search.asked), 2*peerLatency)
	canReadLocally := !slices.Contains(search.asked, n.self) && n.disk.hasRoom()
	switch {
	case canReadLocally && (peer == 0 || n.getSource(n.self).predictLatency(now) <= hedgeDelay && n.hasFiles(search)):
		n.askDisk(search)
		search.noteRequest(n.self, now, hedgeDelay)
	case peer != 0:
		n.askPeer(search, peer)
		search.noteRequest(peer, now, hedgeDelay)
	default:
		search.hedgeAt = now + resendInterval
	}
	search.hedgeAt = min(search.hedgeAt, search.deadline)
	n.dueAt = min(n.dueAt, search.hedgeAt)
}

func (n *Node) hasFiles(search *Search) bool {
	return !slices.ContainsFunc(search.reads, func(needed read) bool {
		return !needed.isDone && !n.host.HasFile(archive.Key{Shard: search.shard, Name: needed.file.Name})
	})
}

func (n *Node) askDisk(search *Search) {
	task := &readTask{shard: search.shard, search: search, reads: search.listUnfinishedReads()}
	task.finish = func() {
		for _, finished := range task.reads {
			if finished.isDone {
				search.acceptResult(finished.file.Name, finished.hash, finished.found)
			}
		}
		if search.finish != nil {
			n.noteAnswer(search, n.self)
		}
	}
	n.queueTask(task)
}

func (s *Search) noteRequest(to quorum.NodeID, now, hedgeDelay time.Duration) {
	s.asked = append(s.asked, to)
	s.askedAt = now
	s.hedgeAt = now + hedgeDelay
}

func (s *Search) listUnfinishedReads() []read {
	return slices.DeleteFunc(slices.Clone(s.reads), func(needed read) bool { return needed.isDone })
}

// acceptResult copies found. A result names its file and its hash, so it is right whichever request it answers.
func (s *Search) acceptResult(name archive.Name, hash uint64, found command.Check) {
	for index := range s.reads {
		needed := &s.reads[index]
		if !needed.isDone && needed.hash == hash && needed.file.Name == name {
			needed.isDone = true
			appendRecords(&needed.found, found)
		}
	}
}

func (s *Search) findUnreadFile() *archive.Descriptor {
	for index := range s.reads {
		if !s.reads[index].isDone {
			return s.reads[index].file
		}
	}
	return nil
}

func (s *Search) buildCheck() command.Check {
	check := s.newer
	for index := range s.reads {
		appendRecords(&check, s.reads[index].found)
	}
	appendRecords(&check, s.older)
	return check
}
