package archive

import (
	"io"

	"bunting.example/wqkv/internal/core/quorum"
)

// Key names a replica's copy of a file.
type Key struct {
	Shard quorum.ShardID
	Name  Name
}

// Disk has a node's files. Its methods block, so the event loop never calls them.
// Reads may be concurrent with any call, and saves and deletions with those of other keys.
type Disk interface {
	// ListKeys returns the durable files in ascending order. Their content may have been damaged since it was saved.
	ListKeys() []Key
	// MeasureFile returns the size of a file, or an error unless the node can open it for reading.
	MeasureFile(key Key) (sizeBytes int64, err error)
	// GetData returns the content of a file. A read of a missing file returns a *DamageError.
	GetData(key Key) io.ReaderAt
	// SaveFile durably stores the file of descriptor, and replaces a damaged copy. If source has other content or
	// ends early, it returns a *DamageError and changes nothing.
	SaveFile(shard quorum.ShardID, descriptor *Descriptor, source io.Reader) error
	// DeleteFile removes a file, if it exists. A power loss can bring it back.
	DeleteFile(key Key) error
}
