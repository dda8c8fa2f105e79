package filesync

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
)

const (
	// maxListedFiles bounds one job of the listing, and so the work of its Finish on the event loop.
	maxListedFiles = 4096
	// maxListingJobs run at once, because after a reboot each file can cost a read of the disk.
	maxListingJobs = 8
)

// listing is the progress of the search for the files on the disk.
type listing struct {
	// keys are those that no job has taken.
	keys     []archive.Key
	jobCount int
}

// listFiles deletes nothing: an entry that a replica has yet to apply may name any file.
func (n *Node) listFiles() {
	n.isListingStarted = true
	var keys []archive.Key
	n.host.StartArchiveJob(&Job{
		Kind:   JobRead,
		Run:    func(disk archive.Disk) { keys = disk.ListKeys() },
		Finish: func() { n.continueListing(&listing{keys: keys}) },
	})
}

func (n *Node) continueListing(progress *listing) {
	for len(progress.keys) > 0 && progress.jobCount < maxListingJobs {
		n.measureFiles(progress)
	}
	if progress.jobCount > 0 {
		return
	}
	n.isListed = true
	for _, attached := range n.shards {
		n.host.WakeShard(attached.replica.GetShard())
	}
}

// measureFiles starts the job that adds the next files to the inventories.
func (n *Node) measureFiles(progress *listing) {
	keys := progress.keys[:min(len(progress.keys), maxListedFiles)]
	progress.keys = progress.keys[len(keys):]
	progress.jobCount++
	// No descriptor has the size 0, so a file that cannot be opened counts as damaged.
	sizes := make([]int64, len(keys))
	run := func(disk archive.Disk) {
		for index, key := range keys {
			sizeBytes, err := disk.MeasureFile(key)
			if err == nil {
				sizes[index] = sizeBytes
			}
		}
	}
	n.host.StartArchiveJob(&Job{Kind: JobRead, Run: run, Finish: func() {
		for index, key := range keys {
			owner := n.host.WakeShard(key.Shard)
			if owner != nil {
				owner.inventory.setStored(owner.inventory.findOrAdd(key.Name), sizes[index])
			}
		}
		progress.jobCount--
		n.continueListing(progress)
	}})
}

// isListing reports that the inventories may still lack files that are on the disk.
func (n *Node) isListing() bool { return !n.isListed && n.env.ProtocolVersion >= protocol.Version5 }
