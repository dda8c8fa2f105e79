package node

import "bunting.example/wqkv/internal/core/archive"

var _ archive.BatchDisk = archiveDisk{}

// ReadBatch treats the batch as one flush of a slow disk.
func (d archiveDisk) ReadBatch(lookups []archive.Lookup, visit func(index int, content []byte)) {
	if len(lookups) > 1 {
		d.node.config.Faults.DelayFlush(d.node.ctx)
	}
	d.Archive.ReadBatch(lookups, visit)
}
