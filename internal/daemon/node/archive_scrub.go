package node

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
)

const (
	// archiveListInterval bounds how long a removed archive file counts as a copy. A pass of the scrub can take days.
	archiveListInterval = 5 * time.Second
	// maxDamageReportKeys bounds the files of one call on the event loop.
	maxDamageReportKeys = 1024
)

// scrubArchive verifies all archive files, again and again, at the rate of scrubFiles.
func (n *Node) scrubArchive() {
	pause := func() bool { return timeutil.Sleep(n.ctx, scrubReadInterval) }
	for timeutil.Sleep(n.ctx, scrubPassInterval) {
		keys := n.archive.files.ListKeys()
		// A node that restarts more often than a pass ends must still reach every file.
		startIndex := rand.IntN(len(keys) + 1)
		for _, key := range slices.Concat(keys[startIndex:], keys[:startIndex]) {
			if n.ctx.Err() != nil || !n.archive.files.HasFile(key) {
				continue
			}
			err := n.archive.files.ScrubFile(key, pause)
			if _, ok := errors.AsType[*archive.DamageError](err); ok {
				n.reportArchiveDamage([]archive.Key{key}, err)
			} else {
				n.logArchiveError("cannot verify an archive file", key, err)
			}
		}
	}
}

func (n *Node) watchArchiveDirectory() {
	for timeutil.Sleep(n.ctx, archiveListInterval) {
		keys := n.archive.files.ListChangedKeys()
		if len(keys) > 0 {
			n.reportArchiveDamage(keys, errors.New("another program has removed it, resized it or made it unreadable"))
		}
	}
}

func (n *Node) reportArchiveDamage(keys []archive.Key, cause error) {
	if n.archive.damageReports.allowEntry() {
		n.logger.Error("archive files are damaged or missing, and are being fetched from peers; check the disk",
			"count", len(keys), "shard", keys[0].Shard, "file", keys[0].Name.String(), "error", cause)
	}
	for chunk := range slices.Chunk(keys, maxDamageReportKeys) {
		isApplied := make(chan struct{})
		n.inbox.pushCall(func(e *engine.Engine) {
			for _, key := range chunk {
				e.NoteDamagedArchiveFile(key)
			}
			close(isApplied)
		})
		select {
		case <-isApplied:
		case <-n.ctx.Done():
			return
		}
	}
}

// noteArchiveRepair also covers the damage that a check or a merge has found, since the engine has no log.
func (n *Node) noteArchiveRepair(key archive.Key) {
	n.archive.repairCount.Add(1)
	if n.archive.damageReports.allowEntry() {
		n.logger.Error("replaced a damaged or missing archive file from a peer; check the disk", "shard", key.Shard, "file", key.Name.String())
	}
}
