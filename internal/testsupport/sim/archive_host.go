package sim

// The archive's effects, on the production storage.Archive. A job takes effect at one time and completes at a later
// one, and a fetch reads, travels and saves in three steps, so a crash or a change of the catalog can fall between any two.

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing/iotest"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

// fetchTimeout is shorter than that of package node, so that fetches time out within a run.
const fetchTimeout = 400 * millisecond

// slowByteInterval makes the smallest file take longer than the highest timeout of a tail.
const slowByteInterval = 5 * millisecond

var errFetchFailed = errors.New("the fetch timed out or its stream was cut")

// observedDisk reports the changes of a process's archive to the oracle.
type observedDisk struct {
	*storage.Archive
	process *process
}

func (d observedDisk) ListKeys() []archive.Key {
	keys := d.Archive.ListKeys()
	for _, key := range keys {
		d.process.cluster.shards[key.Shard].noteListedFile(d.process, key.Name)
	}
	return keys
}

func (d observedDisk) SaveFile(shard quorum.ShardID, descriptor *archive.Descriptor, source io.Reader) error {
	err := storage.ErrDiskFull
	if !d.process.refusesSaves {
		err = d.Archive.SaveFile(shard, descriptor, source)
	}
	if err == nil {
		d.process.cluster.shards[shard].noteSavedFile(d.process, descriptor)
	} else if errors.Is(err, storage.ErrDiskFull) {
		d.process.cluster.count("archive: save refused by a full disk")
	}
	return err
}

func (d observedDisk) DeleteFile(key archive.Key) error {
	oracle := d.process.cluster.shards[key.Shard]
	oracle.noteDeletion(d.process, key.Name)
	err := d.Archive.DeleteFile(key)
	// A copy that a failed deletion has left can be verified, and reported for a later task.
	file := oracle.files[key.Name]
	if err != nil && file != nil && file.hasGoodCopyOn(d.process.node) {
		file.keepers |= d.process.bit
	}
	return err
}

func (p *process) drawArchiveLatency() time.Duration {
	return p.drawDiskLatency() + p.archiveDelay
}

// runArchiveStep performs a step on the disk after latency, and later passes complete to the event loop.
func (p *process) runArchiveStep(latency time.Duration, perform, complete func()) {
	c := p.cluster
	p.archiveTaskCount++
	p.startDiskOperation(latency, func() error { perform(); return nil }, func(error) {
		c.maybeCrashAfterArchiveStep(p)
		c.schedule(c.drawDuration(pick(c.random, 0, 0, 0, 10*millisecond)), func() {
			p.archiveTaskCount--
			p.post(complete)
		})
	})
}

// StartArchiveJob implements engine.Host.
func (p *process) StartArchiveJob(job *filesync.Job) {
	c := p.cluster
	if job.Kind == filesync.JobDelete {
		p.deletionIndex = p.replicas[job.Shard].AppliedIndex
	}
	latency := p.drawArchiveLatency()
	if job.Kind != filesync.JobRead {
		latency += p.backgroundDelay + c.drawDuration(5*millisecond)
	}
	p.runArchiveStep(latency, func() {
		c.tracef("shard %d %s runs an archive job of kind %d", job.Shard, p.name, job.Kind)
		job.Run(p.archive)
	}, func() { p.engine.CompleteArchiveJob(job) })
}

// FetchArchiveFile implements engine.Host.
func (p *process) FetchArchiveFile(fetch *filesync.Fetch) {
	c := p.cluster
	source := c.findNode(fetch.From)
	complete := func(err error) {
		c.tracef("shard %d %s has fetched %.8s (only its filter: %t) from %s: %v", fetch.Shard, p.name, fetch.File.Name, fetch.IsFilterOnly, source.name, err)
		c.countFetch(fetch, err)
		p.engine.CompleteArchiveFetch(fetch, err)
	}
	failAfter := func(delay time.Duration, err error) {
		c.schedule(delay, func() { p.post(func() { complete(err) }) })
	}
	delay := c.drawFrameDelay(p.node) + source.diskDelay + source.archiveDelay + c.drawDuration(c.diskLatency)
	if delay > fetchTimeout {
		failAfter(fetchTimeout, errFetchFailed)
		return
	}
	c.schedule(delay, func() {
		if !p.isAlive() || !c.isConnected(p.node, source) || source.pauseCount > 0 || c.areFetchesRefused {
			failAfter(pick(c.random, 0, fetchTimeout-delay), errFetchFailed)
			return
		}
		stream, err := source.process.serveFetch(fetch)
		if err != nil {
			failAfter(c.drawFrameDelay(source), err)
			return
		}
		p.awaitTransfer(fetch, func() {
			if fetch.IsCanceled() {
				failAfter(0, errFetchFailed)
				return
			}
			p.runArchiveStep(c.drawFrameDelay(source)+p.drawArchiveLatency(), func() { err = fetch.Receive(p.archive, stream) }, func() { complete(err) })
		})
	})
}

// awaitTransfer calls finish at once, unless the scenario has slow fetches and a task waits for the file.
// Such a fetch receives one byte in each slowByteInterval.
func (p *process) awaitTransfer(fetch *filesync.Fetch, finish func()) {
	c := p.cluster
	remainingBytes := fetch.File.GetFileBytes()
	isListed := func(listed *archiveFile) bool { return listed.descriptor.Name == fetch.File.Name }
	var step func()
	step = func() {
		switch {
		case !p.isAlive():
		case !c.hasSlowFetches || fetch.IsFilterOnly || remainingBytes == 0 || slices.ContainsFunc(c.shards[fetch.Shard].listed, isListed):
			finish()
		case fetch.IsCanceled():
			c.count("archive: slow fetch canceled")
			finish()
		default:
			fetch.NoteReceivedBytes(1)
			remainingBytes--
			c.schedule(slowByteInterval, step)
		}
	}
	step()
}

// serveFetch returns the bytes that fetch asks for, as they are on the disk. The stream may break.
func (p *process) serveFetch(fetch *filesync.Fetch) (io.Reader, error) {
	c := p.cluster
	offset, sizeBytes := fetch.GetRange()
	content, err := io.ReadAll(io.NewSectionReader(p.archive.GetData(fetch.GetKey()), offset, sizeBytes))
	if err != nil {
		return nil, err
	}
	if c.drawPercent(c.lossPercent) {
		return io.MultiReader(bytes.NewReader(content[:len(content)/2]), iotest.ErrReader(errFetchFailed)), nil
	}
	return bytes.NewReader(content), nil
}

func (c *cluster) countFetch(fetch *filesync.Fetch, err error) {
	_, isDamaged := errors.AsType[*archive.DamageError](err)
	switch {
	case isDamaged:
		c.count("archive: fetch of a damaged or missing copy")
	case err != nil:
		c.count("archive: fetch failed")
	case fetch.IsFilterOnly:
		c.count("archive: filter fetched")
	default:
		c.count("archive: file fetched")
	}
}
