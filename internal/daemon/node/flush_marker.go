package node

import (
	"errors"
	"sync"

	"bunting.example/wqkv/internal/daemon/storage"
)

// markerState contains the file with which the next process can verify this one's disk.
type markerState struct {
	mutex sync.Mutex
	// file is nil before init and after an error.
	file *storage.MarkerFile
	err  error
}

// attachMarker gives the store a marker file, unless it has one that still exists. The file is keyed by
// cluster ID, so a call must precede the first use of a map. Without a file the node runs all the same.
func (n *Node) attachMarker() {
	state, clusterID := &n.marker, n.store.GetBinding().ClusterID
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if clusterID == 0 || n.config.RuntimeDirectory == "" || state.file != nil && state.file.IsLinked() {
		return
	}
	file, err := storage.OpenMarkerFile(n.config.RuntimeDirectory, clusterID, uint64(n.id))
	if err == nil {
		n.store.SetMarker(file.FlushMarker)
		_ = state.closeFile() // it is unlinked
		state.file = file
	} else if state.err == nil {
		n.logger.Warn("no flush marker: after a restart this node cannot show that its disk is current; set --runtime-dir to a directory on tmpfs", "error", err)
	}
	state.err = err
}

// HasFlushMarker reports whether the next process on this machine can verify the disk.
func (n *Node) HasFlushMarker() bool {
	n.marker.mutex.Lock()
	defer n.marker.mutex.Unlock()
	return n.marker.file != nil && n.marker.err == nil
}

// MarkDiskVerified implements engine.Host.
func (l *eventLoop) MarkDiskVerified() { l.node.store.MarkVerified() }

func (s *markerState) closeFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (n *Node) closeStore() error { return errors.Join(n.store.Close(), n.marker.closeFile()) }
