package lookup_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
)

func buildRecord(hash uint64, body string) archive.Record {
	return archive.Record{Hash: hash, Body: []byte(body)}
}

func expectBodies(t *testing.T, result *lookup.Result, expected ...string) {
	t.Helper()
	if result == nil || result.UnreadFile != nil {
		t.Fatalf("the result is %+v, expected a check", result)
	}
	var bodies []string
	for record := range result.Check.IterateRecords {
		bodies = append(bodies, string(record.Body))
	}
	if !slices.Equal(bodies, expected) {
		t.Fatalf("the check has the records %q, expected %q", bodies, expected)
	}
}

// answerLastRequest returns the reply of a peer with the disk of h.
func (h *host) answerLastRequest() *sentMessage {
	h.t.Helper()
	request := h.sent[len(h.sent)-1]
	peer := newHost(h.t, 0)
	peer.disk = h.disk
	if err := peer.Receive(self, &request.Message); err != nil {
		h.t.Fatal(err)
	}
	peer.runJobs()
	return &peer.sent[0]
}

func (h *host) advance(duration time.Duration) {
	for endAt := h.now + duration; h.now < endAt; {
		h.now += time.Millisecond
		h.RunTimers()
		h.Flush()
	}
}

func TestRecordsOfEachHashAreNewestFirst(t *testing.T) {
	h := newHost(t, 0)
	h.addFile(1, 10, buildRecord(7, "a1"))
	first := h.startSearch(h.buildQuery(1, 7, 8))
	h.runJobs()
	h.addFile(1, 10, buildRecord(7, "a3"), buildRecord(7, "a2"), buildRecord(8, "b1"))
	h.addFile(1, 10, buildRecord(8, "b2"), buildRecord(7, "a4"))
	query := h.buildQuery(1, 7, 8)
	query.Earlier = (*first).Check
	extended := h.startSearch(query)
	h.runJobs()
	expectBodies(t, *extended, "a4", "a3", "a2", "b2", "b1", "a1")
}

func TestExtendedCheckReadsAMergedFileThatHasANewerTail(t *testing.T) {
	h := newHost(t, 0)
	h.addFile(1, 10)
	h.addFile(1, 10, buildRecord(7, "new"))
	catalog := h.catalogs[1]
	merge, _ := catalog.PrepareMerge(archive.Extent{Tails: archive.Range{First: 1, Last: 2}, Hashes: archive.AllHashes})
	var builder archive.Builder
	err := builder.LoadMerge(merge, func(name archive.Name) io.ReaderAt { return h.disk.GetData(archive.Key{Shard: 1, Name: name}) })
	if err != nil || !catalog.AddMerged(h.saveFile(1, &builder)) {
		t.Fatalf("merge the tails: %v", err)
	}
	query := h.buildQuery(1, 7)
	query.Earlier.LastTail = 1
	result := h.startSearch(query)
	h.runJobs()
	expectBodies(t, *result, "new")
}

// A restarted node can get the replies to its predecessor, whose searches may have had the same IDs.
func TestReplyCompletesOnlyTheReadsThatItNames(t *testing.T) {
	for name, otherQuery := range map[string]func(*host) *lookup.Query{
		"other hash": func(h *host) *lookup.Query { return h.buildQuery(1, 8) },
		"other file": func(h *host) *lookup.Query { return h.buildQuery(2, 7) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, 0)
			h.members = []quorum.NodeID{self, 2}
			h.addFile(1, 10, buildRecord(7, "a"))
			h.addFile(2, 10)
			h.startSearch(otherQuery(h))
			h.advance(5 * time.Millisecond)
			oldReply := h.answerLastRequest()
			h.Init(self, 1, 0, h)
			result := h.startSearch(h.buildQuery(1, 7))
			h.advance(5 * time.Millisecond)
			for _, reply := range []*sentMessage{oldReply, h.answerLastRequest()} {
				if err := h.Receive(2, &reply.Message); err != nil {
					t.Fatal(err)
				}
			}
			expectBodies(t, *result, "a")
		})
	}
}

func TestTruncatedMessageCompletesNoRead(t *testing.T) {
	h := newHost(t, 0)
	h.members = []quorum.NodeID{self, 2}
	h.addFile(1, 10, buildRecord(7, "a"))
	result := h.startSearch(h.buildQuery(1, 7))
	h.advance(5 * time.Millisecond)
	reply := h.answerLastRequest()
	for _, message := range []sentMessage{h.sent[0], *reply} {
		for payload := message.Payload; len(payload) > 1; {
			payload = payload[:len(payload)-1]
			message.Payload = payload
			if h.Receive(2, &message.Message) == nil || *result != nil {
				t.Fatalf("%d bytes of a message of kind %d were accepted", len(payload), message.Kind)
			}
		}
	}
}

// Every disk takes 10 ms. Hedging after 2 ms each time would multiply the load that makes them slow.
func TestEquallySlowDisksAreHedgedRarely(t *testing.T) {
	const searchCount = 300
	h := newHost(t, 0)
	h.members = []quorum.NodeID{self, 2, 3, 4, 5}
	h.addFile(1, 10)
	due := map[time.Duration][]func(){}
	for step := range searchCount + 100 {
		if step < searchCount {
			h.startSearch(h.buildQuery(1, 7))
		}
		h.advance(time.Millisecond)
		dueAt := h.now + 10*time.Millisecond
		for _, job := range h.jobs {
			job.Run(h.disk)
			due[dueAt] = append(due[dueAt], job.Finish)
		}
		for h.jobs = nil; len(h.sent) > 0; h.sent = h.sent[:len(h.sent)-1] {
			peer := h.sent[len(h.sent)-1].to
			reply := h.answerLastRequest()
			due[dueAt] = append(due[dueAt], func() { _ = h.Receive(peer, &reply.Message) })
		}
		for _, finish := range due[h.now] {
			finish()
		}
	}
	if status := h.GetStatus(); status.PendingChecks != 0 || status.DiskReads+status.PeerChecks > searchCount*11/10 {
		t.Fatalf("the status is %+v, expected about %d reads in all", status, searchCount)
	}
}

func TestStalledDiskBoundsItsJobsAndTheRequestsOfPeers(t *testing.T) {
	h := newHost(t, 0)
	h.members = []quorum.NodeID{self, 2}
	h.addFile(1, 10)
	h.startSearch(h.buildQuery(1, 7))
	h.advance(5 * time.Millisecond)
	request := h.sent[0]
	const requestCount = 10 * lookup.MaxSearches
	for range requestCount {
		if err := h.Receive(2, &request.Message); err != nil {
			t.Fatal(err)
		}
		h.Flush()
	}
	jobCount := len(h.jobs)
	h.runJobs()
	if readCount := h.GetStatus().DiskReads; jobCount > 32 || readCount > requestCount/2 {
		t.Fatalf("the node has started %d jobs and done %d reads for %d requests", jobCount, readCount, requestCount)
	}
}

// In an overload every request is late, and each hedge adds to it.
func TestHedgesAddABoundedPartToTheReads(t *testing.T) {
	h := newHost(t, 0)
	h.members = []quorum.NodeID{self, 2, 3, 4, 5}
	h.addFile(1, 10)
	for range lookup.MaxSearches {
		h.startSearch(h.buildQuery(1, 7))
	}
	h.advance(150 * time.Millisecond)
	if hedgeCount := len(h.sent); hedgeCount == 0 || hedgeCount > lookup.MaxSearches/2 {
		t.Fatalf("%d late searches sent %d requests to peers, expected at most half as many", lookup.MaxSearches, hedgeCount)
	}
	h.advance(100 * time.Millisecond)
	if requestCount := len(h.sent); requestCount < lookup.MaxSearches {
		t.Fatalf("%d searches sent %d requests to peers in 250 ms, expected each to have asked one", lookup.MaxSearches, requestCount)
	}
}
