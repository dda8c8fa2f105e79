package filesync

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
)

// maxListedFiles bounds one job of the listing, and so the work of its Finish on the event loop.
const maxListedFiles = 4096

// listFiles deletes nothing: an entry that a replica has yet to apply may name any file.
func (n *Node) listFiles() {
	n.isListingStarted = true
	n.measureFiles(archive.Disk.ListKeys)
}

// measureFiles adds the files that listKeys returns to the inventories, in a sequence of jobs.
func (n *Node) measureFiles(listKeys func(archive.Disk) []archive.Key) {
	var keys []archive.Key
	var sizes []int64
	run := func(disk archive.Disk) {
		keys = listKeys(disk)
		for _, key := range keys[:min(len(keys), maxListedFiles)] {
			sizeBytes, err := disk.MeasureFile(key)
			if err != nil {
				sizeBytes = 0 // no descriptor has that size, so the copy counts as damaged
			}
			sizes = append(sizes, sizeBytes)
		}
	}
	n.host.StartArchiveJob(&Job{Kind: JobRead, Run: run, Finish: func() {
		for index, sizeBytes := range sizes {
			owner := n.host.WakeShard(keys[index].Shard)
			if owner != nil {
				owner.inventory.setStored(owner.inventory.findOrAdd(keys[index].Name), sizeBytes)
			}
		}
		if len(keys) > len(sizes) {
			n.measureFiles(func(archive.Disk) []archive.Key { return keys[len(sizes):] })
			return
		}
		n.isListed = true
		for _, attached := range n.shards {
			n.host.WakeShard(attached.replica.GetShard())
		}
	}})
}

// isListing reports that the inventories may still lack files that are on the disk.
func (n *Node) isListing() bool { return !n.isListed && n.env.ProtocolVersion >= protocol.Version5 }
