package lookup_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/lookup"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shardpolicy"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const (
	self quorum.NodeID = 1
	// smallFilterBytes is what the filter of a file of addSmallFiles counts.
	smallFilterBytes = 684
)

// host has one node's disk. Its peers never answer. The engine's tests have whole clusters.
type host struct {
	lookup.Node
	t        testing.TB
	now      time.Duration
	disk     archive.Disk
	members  []quorum.NodeID
	catalogs map[quorum.ShardID]*archive.Catalog
	// A shard without an element in shares has the share 1.
	shares map[quorum.ShardID]int64
	jobs   []*filesync.Job
	sent   []sentMessage
	random *rand.Rand
	// lostName is that of the one file that may be lost.
	lostName archive.Name
}

type sentMessage struct {
	to quorum.NodeID
	replica.Message
}

func newHost(t testing.TB, filterBytes int64) *host {
	return newHostOnDisk(t, filterBytes, storage.Options{Directory: "/data", FS: memfs.New()})
}

func newHostOnDisk(t testing.TB, filterBytes int64, options storage.Options) *host {
	disk, err := storage.OpenArchive(options)
	if err != nil {
		t.Fatal(err)
	}
	h := &host{
		t: t, now: time.Second, disk: disk, members: []quorum.NodeID{self}, random: rand.New(rand.NewPCG(1, 2)),
		catalogs: map[quorum.ShardID]*archive.Catalog{}, shares: map[quorum.ShardID]int64{},
	}
	h.Init(self, 1, filterBytes, h)
	return h
}

func (h *host) GetTime() time.Duration                         { return h.now }
func (h *host) StartArchiveJob(job *filesync.Job)              { h.jobs = append(h.jobs, job) }
func (h *host) FetchArchiveFile(*filesync.Fetch)               {}
func (h *host) GetHealth(quorum.NodeID) shardpolicy.Health     { return shardpolicy.Health{} }
func (h *host) ListMembers(quorum.ShardID) []quorum.NodeID     { return h.members }
func (h *host) GetFilterShareBytes(shard quorum.ShardID) int64 { return h.shares[shard] }
func (h *host) HasFile(archive.Key) bool                       { return true }
func (h *host) MayBeLost(key archive.Key) bool                 { return key.Name == h.lostName }
func (h *host) NoteDamage(archive.Key)                         {}
func (h *host) MarkDirty(quorum.ShardID)                       {}

func (h *host) Send(to quorum.NodeID, message *replica.Message) {
	sent := sentMessage{to: to, Message: *message}
	sent.Payload = slices.Clone(message.Payload)
	h.sent = append(h.sent, sent)
}

// addFile adds the file of the shard's next tail, with records and with fillerCount random ones.
func (h *host) addFile(shard quorum.ShardID, fillerCount int, records ...archive.Record) *archive.Descriptor {
	if h.catalogs[shard] == nil {
		h.catalogs[shard] = &archive.Catalog{}
	}
	catalog := h.catalogs[shard]
	tail := catalog.GetLastTail() + 1
	var builder archive.Builder
	builder.Reset(archive.Extent{Tails: archive.Range{First: tail, Last: tail}, Hashes: archive.AllHashes})
	for _, record := range records {
		builder.AddRecord(record)
	}
	body := make([]byte, 30)
	for range fillerCount {
		builder.AddRecord(archive.Record{Hash: h.random.Uint64(), Body: body})
	}
	file := h.saveFile(shard, &builder)
	if !catalog.AddTail(file) {
		h.t.Fatalf("the catalog refuses tail %d", tail)
	}
	h.SetCatalog(shard, catalog)
	return &file
}

func (h *host) saveFile(shard quorum.ShardID, builder *archive.Builder) archive.Descriptor {
	file, content, err := builder.Build()
	if err == nil {
		err = h.disk.SaveFile(shard, &file, bytes.NewReader(content))
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return file
}

// runJobs returns once a Flush starts none.
func (h *host) runJobs() {
	for h.Flush(); len(h.jobs) > 0; h.Flush() {
		jobs := h.jobs
		h.jobs = nil
		for _, job := range jobs {
			job.Run(h.disk)
			job.Finish()
		}
	}
}

func (h *host) buildQuery(shard quorum.ShardID, hashes ...uint64) *lookup.Query {
	return &lookup.Query{Shard: shard, Hashes: hashes, Catalog: h.catalogs[shard]}
}

// startSearch returns the variable that will have the result. It is nil until then.
func (h *host) startSearch(query *lookup.Query) **lookup.Result {
	h.t.Helper()
	var result *lookup.Result
	_, search := h.Check(query)
	if search == nil || !h.StartSearch(search, h.now+time.Second, func(finished lookup.Result) { result = &finished }) {
		h.t.Fatal("no search has started")
	}
	return &result
}

// countReads returns the number of files that the check of a new write reads.
func (h *host) countReads(shard quorum.ShardID) int {
	before := h.GetStatus().DiskReads
	_, search := h.Check(h.buildQuery(shard, h.random.Uint64()))
	if search != nil {
		h.StartSearch(search, h.now+time.Second, func(lookup.Result) {})
		h.runJobs()
	}
	return int(h.GetStatus().DiskReads - before)
}
