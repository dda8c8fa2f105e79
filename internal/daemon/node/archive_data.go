package node

import (
	"bytes"
	"io"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// GetArchiveData returns this node's copy of an archive file. A node stores none yet.
func (n *Node) GetArchiveData(quorum.ShardID, archive.Name) io.ReaderAt { return bytes.NewReader(nil) }
