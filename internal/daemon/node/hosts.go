package node

// A trusted disk recovers without the voters that are down, so they cannot learn that its earlier process is replaced. If that
// process or its flush marker returned, they would form a second quorum with it. A disk is therefore trusted only once its
// earlier hosts are fenced. The data directory lists them until the disk is verified.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	// hostsFileName is in the data directory.
	hostsFileName    = "hosts"
	kernelBootIDPath = "/proc/sys/kernel/random/boot_id"
)

// ErrUnfencedHost is the refusal of TrustDisk.
var ErrUnfencedHost = errors.New("an earlier process of this node, or its flush marker, may still exist")

// host is one boot of a machine, and the directory of the node's flush marker there. An unknown field is empty.
type host struct {
	Hostname         string `json:"hostname"`
	MachineID        string `json:"machine_id"`
	KernelBootID     string `json:"kernel_boot_id"`
	RuntimeDirectory string `json:"runtime_directory"`
}

func identifyHost(runtimeDirectory string) host {
	hostname, _ := os.Hostname()
	machineID, _ := os.ReadFile("/etc/machine-id")
	kernelBootID, _ := os.ReadFile(kernelBootIDPath)
	runtimeDirectory, _ = filepath.Abs(runtimeDirectory)
	return host{hostname, strings.TrimSpace(string(machineID)), strings.TrimSpace(string(kernelBootID)), runtimeDirectory}
}

// isRebootOf compares the hostnames too, since cloned machines can share an ID.
func (h host) isRebootOf(earlier host) bool {
	return h.MachineID != "" && h.MachineID == earlier.MachineID && h.Hostname == earlier.Hostname && h.KernelBootID != earlier.KernelBootID
}

type hostHistory struct {
	mutex   sync.Mutex
	current host
	// unfenced has the zero host if the file was unreadable.
	unfenced          []host
	isLoaded, isSaved bool
}

// updateHosts forgets the earlier hosts for which isFenced is true, and saves the rest with the current one.
func (n *Node) updateHosts(isFenced func(current, earlier host) bool) {
	if n.config.RuntimeDirectory == "" || n.config.FS != nil || n.store.GetBinding().ClusterID == 0 {
		return
	}
	history, path := &n.marker.hosts, filepath.Join(n.config.DataDirectory, hostsFileName)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if !history.isLoaded {
		history.current, history.unfenced, history.isLoaded = identifyHost(n.config.RuntimeDirectory), readHosts(path), true
		history.isSaved = slices.Contains(history.unfenced, history.current)
		history.unfenced = slices.DeleteFunc(history.unfenced, func(listed host) bool { return listed == history.current })
	}
	previousCount := len(history.unfenced)
	history.unfenced = slices.DeleteFunc(history.unfenced, func(earlier host) bool { return isFenced(history.current, earlier) })
	if history.isSaved && len(history.unfenced) == previousCount {
		return
	}
	encoded, _ := json.Marshal(append([]host{history.current}, history.unfenced...)) // strings cannot fail
	err := renameio.WriteFile(path, encoded, 0o600, renameio.WithTempDir(n.config.DataDirectory))
	if history.isSaved = err == nil; err != nil && n.diskErrors.allowEntry() {
		n.logger.Warn("cannot record this host in the data directory", "error", err)
	}
}

func readHosts(path string) (hosts []host) {
	encoded, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || json.Unmarshal(encoded, &hosts) != nil) {
		return []host{{}}
	}
	return hosts
}

// fenceHosts removes the flush markers that earlier processes left on this machine. It returns ErrUnfencedHost if any other host remains.
func (n *Node) fenceHosts() (refusal error) {
	n.updateHosts(func(current, earlier host) bool {
		err := fmt.Errorf("the data directory was in use on host %q, and /etc/machine-id and the hostname do not show that this is the same machine", earlier.Hostname)
		if earlier.KernelBootID == current.KernelBootID {
			err = storage.RemoveMarkerFile(earlier.RuntimeDirectory, n.store.GetBinding().ClusterID, uint64(n.id))
		}
		if err != nil {
			refusal = fmt.Errorf("%w: %w", ErrUnfencedHost, err)
		}
		return err == nil
	})
	return refusal
}

// TrustDisk declares that the node's disk was not rolled back. isFenced declares too that its earlier hosts were rebooted or powered off.
func (n *Node) TrustDisk(ctx context.Context, isFenced bool) error {
	if err := n.fenceHosts(); err != nil && !isFenced {
		return err
	}
	return n.runOnLoop(ctx, (*engine.Engine).TrustDisk)
}
