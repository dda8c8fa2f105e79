package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"bunting.example/wqkv/internal/daemon/storage"
)

// kernelBootIDFileName is in the data directory.
const kernelBootIDFileName = "kernel-boot-id"

// markerState contains the file with which the next process can verify this one's disk.
type markerState struct {
	mutex sync.Mutex
	// file is nil before init and after an error.
	file *storage.MarkerFile
	err  error
	// isVolatile means that the previous process's file was lost although the machine did not reboot.
	isVolatile bool
	hosts      hostHistory
}

// attachMarker gives the store a marker file, unless it has one that is still usable. The file is keyed by
// cluster ID, so a call must precede the first use of a map. Without a file the node runs all the same.
func (n *Node) attachMarker() {
	n.updateHosts(func(_, _ host) bool { return false })
	state, clusterID := &n.marker, n.store.GetBinding().ClusterID
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if clusterID == 0 || n.config.RuntimeDirectory == "" || state.file != nil && state.file.IsUsable() {
		return
	}
	file, err := storage.OpenMarkerFile(n.config.RuntimeDirectory, clusterID, uint64(n.id))
	if err == nil {
		n.store.SetMarker(file.FlushMarker)
		if state.file == nil && n.swapKernelBootID() && file.IsNew {
			state.isVolatile = true
			n.logger.Warn("the flush marker was lost without a reboot, so --runtime-dir does not outlive the process; in a container, mount the host's /dev/shm. A restart that finds the marker clears this",
				"runtime_directory", n.config.RuntimeDirectory)
		}
		_ = state.closeFile() // it is unlinked
		state.file = file
	} else if state.err == nil {
		n.logger.Warn("no flush marker: after a restart this node cannot show that its disk is current; set --runtime-dir to a directory on tmpfs", "error", err)
	}
	state.err = err
}

// swapKernelBootID records in which boot of which machine the node last had a marker, and reports whether that was the current one.
func (n *Node) swapKernelBootID() (isSameBoot bool) {
	path := filepath.Join(n.config.DataDirectory, kernelBootIDFileName)
	current, err := os.ReadFile(kernelBootIDPath)
	if err != nil {
		return false // only Linux has it
	}
	if previous, _ := os.ReadFile(path); bytes.Equal(previous, current) {
		return true
	}
	_ = os.WriteFile(path, current, 0o600) // a lost or torn file costs only the warning
	return false
}

// HasFlushMarker reports whether the next process on this machine can verify the disk.
func (n *Node) HasFlushMarker() bool {
	n.marker.mutex.Lock()
	defer n.marker.mutex.Unlock()
	return n.marker.file != nil && n.marker.err == nil && !n.marker.isVolatile
}

// MarkDiskVerified implements engine.Host.
func (l *eventLoop) MarkDiskVerified() {
	l.node.store.MarkVerified()
	l.node.startTask(l.node.forgetHosts)
}

// MarkDiskUnverified implements engine.Host.
func (l *eventLoop) MarkDiskUnverified() { l.node.store.MarkUnverified() }

func (s *markerState) closeFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (n *Node) closeStore() error { return errors.Join(n.store.Close(), n.marker.closeFile()) }
