package filesync

import (
	"io"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// JobKind tells a driver how to schedule a job.
type JobKind uint8

const (
	// JobRead is one that a request can wait for: a check's reads, a filter's load, or the listing of the files.
	// The other kinds are background jobs, of which a Node starts a bounded number.
	JobRead JobKind = iota
	// JobBuild encodes a file in memory. A merge reads its inputs.
	JobBuild
	// JobSave flushes a file that the node has built.
	JobSave
	// JobVerify reads a whole file, and for a merged one may read its inputs.
	JobVerify
	// JobDelete removes files.
	JobDelete
)

// Job is disk work that must not block the event loop.
type Job struct {
	Kind JobKind
	// Run is called once, on any goroutine. It may use only immutable values, and variables that it shares with Finish.
	Run func(disk archive.Disk)
	// Finish is called by the engine, after Run. The engine then flushes Shard.
	Finish func()
	Shard  quorum.ShardID
	// Err is set by the Run of a failed JobBuild, or of a JobVerify that finds a faulty build, for the driver's log. The disk reports the other failures.
	Err error
}

// Fetch copies a file, or only its filter, from a peer's disk.
type Fetch struct {
	From         quorum.NodeID
	Shard        quorum.ShardID
	File         *archive.Descriptor
	IsFilterOnly bool
	// needsFilter also loads the filter of a whole file, if the disk allows it.
	needsFilter bool
	// Filter is the result of a successful fetch with IsFilterOnly, or with needsFilter. It is otherwise zero.
	Filter archive.Filter
	// Finish is called by the engine with the fetch's error. The engine then flushes Shard.
	Finish func(err error)
	// Cancellation is closed once the driver should end the fetch with an error. It is nil with IsFilterOnly.
	Cancellation chan struct{}

	startedAt time.Duration
	// receivedBytes is the sum of the calls of NoteReceivedBytes.
	receivedBytes atomic.Int64
	// sampledBytes is its value at the last sample.
	sampledBytes int64
	// localContent and finishSave are nil unless the node has built the whole file during the fetch.
	localContent []byte
	finishSave   func(hasFailed bool)
}

// GetKey returns the file that the peer must read.
func (f *Fetch) GetKey() archive.Key { return archive.Key{Shard: f.Shard, Name: f.File.Name} }

// GetRange returns the part of the file that the peer must send.
func (f *Fetch) GetRange() (offset, sizeBytes int64) {
	if f.IsFilterOnly {
		offset = f.File.GetFilterOffset()
	}
	return offset, f.File.GetFileBytes() - offset
}

// Receive verifies the bytes of GetRange, and saves a whole file. It is called at most once, on any goroutine.
func (f *Fetch) Receive(disk archive.Disk, source io.Reader) error {
	var err error
	if f.IsFilterOnly {
		f.Filter, err = f.File.ReadFilter(source)
		return err
	}
	err = disk.SaveFile(f.Shard, f.File, source)
	if err == nil && f.needsFilter {
		// The ordinary load repeats a failed one, and reports damage.
		f.Filter, _ = archive.File{Descriptor: f.File, Data: disk.GetData(f.GetKey())}.LoadFilter()
	}
	return err
}
