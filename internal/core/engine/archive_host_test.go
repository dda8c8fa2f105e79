package engine_test

import (
	"errors"
	"io"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

// archiveState is a node's archive, and the jobs and fetches that have not run.
type archiveState struct {
	archive *storage.Archive
	jobs    []*filesync.Job
	fetches []*filesync.Fetch
	// A job or a fetch runs in the next step in which these are nil or false for it. diskStalled stalls them too.
	isJobStalled   func(job *filesync.Job) bool
	isFetchStalled func(fetch *filesync.Fetch) bool
	// isArchiveFull fails each save, and leaves room for the log.
	isArchiveFull bool
	// savedBytes and deletedCount are since the process started.
	savedBytes   int64
	deletedCount int
	// jobErrors are those that a node would log.
	jobErrors []error
}

// observedDisk adds the faults and the counters of archiveState to a node's archive.
type observedDisk struct {
	*storage.Archive
	state *archiveState
}

func (n *node) getArchiveDisk() archive.Disk { return observedDisk{n.getArchive(), &n.archiveState} }

func (d observedDisk) SaveFile(shard quorum.ShardID, descriptor *archive.Descriptor, source io.Reader) error {
	if d.state.isArchiveFull {
		return storage.ErrDiskFull
	}
	err := d.Archive.SaveFile(shard, descriptor, source)
	if err == nil {
		d.state.savedBytes += descriptor.GetFileBytes()
	}
	return err
}

func (d observedDisk) DeleteFile(key archive.Key) error {
	d.state.deletedCount++
	return d.Archive.DeleteFile(key)
}

// getArchive opens the archive at its first use.
func (n *node) getArchive() *storage.Archive {
	if n.archive == nil {
		var err error
		n.archive, err = storage.OpenArchive(storage.Options{Directory: "/data", FS: n.disk})
		if err != nil {
			n.cluster.T.Fatalf("open the archive of node %d: %v", n.id, err)
		}
	}
	return n.archive
}

func (n *node) StartArchiveJob(job *filesync.Job) { n.jobs = append(n.jobs, job) }

func (n *node) FetchArchiveFile(fetch *filesync.Fetch) { n.fetches = append(n.fetches, fetch) }

func (n *node) runArchiveTasks() {
	jobs := n.jobs
	fetches := n.fetches
	n.jobs = nil
	n.fetches = nil
	for _, job := range jobs {
		if n.diskStalled || n.isJobStalled != nil && n.isJobStalled(job) {
			n.jobs = append(n.jobs, job)
			continue
		}
		job.Run(n.getArchiveDisk())
		if job.Err != nil {
			n.jobErrors = append(n.jobErrors, job.Err)
		}
		n.engine.CompleteArchiveJob(job)
	}
	for _, fetch := range fetches {
		if n.diskStalled && !fetch.IsFilterOnly || n.isFetchStalled != nil && n.isFetchStalled(fetch) {
			n.fetches = append(n.fetches, fetch)
			continue
		}
		n.engine.CompleteArchiveFetch(fetch, n.runFetch(fetch))
	}
}

func (n *node) runFetch(fetch *filesync.Fetch) error {
	c := n.cluster
	if fetch.From > nodeCount || c.nodes[fetch.From].crashed || c.IsCut[n.id][fetch.From] || c.IsCut[fetch.From][n.id] {
		return errors.New("the source is unreachable")
	}
	if fetch.IsCanceled() {
		return errors.New("the fetch is canceled")
	}
	offset, sizeBytes := fetch.GetRange()
	data := c.nodes[fetch.From].getArchive().GetData(fetch.GetKey())
	return fetch.Receive(n.getArchiveDisk(), io.NewSectionReader(data, offset, sizeBytes))
}
