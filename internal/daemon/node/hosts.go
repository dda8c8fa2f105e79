package node

// A trusted disk recovers without the voters that are down, so they cannot learn that its earlier process is replaced. If that
// process or its flush marker returned, they would form a second quorum with it. A disk is therefore trusted only once its
// earlier hosts are fenced. The data directory lists them until the disk is verified.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

const (
	// hostsFileName is in the data directory.
	hostsFileName    = "hosts"
	kernelBootIDPath = "/proc/sys/kernel/random/boot_id"
)

// The refusals of TrustDisk.
var (
	ErrUnfencedHost      = errors.New("an earlier process of this node, or its flush marker, may still exist")
	ErrUnconfirmedReboot = errors.New("the machine was rebooted, or is a clone whose original may still have this node's process or flush marker")
	ErrPossibleOriginal  = errors.New("a disk that has changed machines may be a copy, whose original can have a shutdown record and would then serve without later writes")
)

// Fencing is the operator's declaration about the earlier hosts of a node.
type Fencing uint8

const (
	// FenceNoHost declares nothing.
	FenceNoHost Fencing = iota
	// FenceSameMachine declares that each host with the identifiers of the current one was rebooted or powered off.
	FenceSameMachine
	// FenceAllHosts declares that of every host.
	FenceAllHosts
)

// host is one boot of a machine, and the directory of the node's flush marker there. An unknown field is empty.
type host struct {
	Hostname         string `json:"hostname"`
	MachineID        string `json:"machine_id"`
	HardwareID       string `json:"hardware_id"`
	KernelBootID     string `json:"kernel_boot_id"`
	RuntimeDirectory string `json:"runtime_directory"`
}

func identifyHost(runtimeDirectory string) host {
	hostname, _ := os.Hostname()
	machineID, _ := os.ReadFile("/etc/machine-id")
	kernelBootID, _ := os.ReadFile(kernelBootIDPath)
	runtimeDirectory, _ = filepath.Abs(runtimeDirectory)
	return host{hostname, strings.TrimSpace(string(machineID)), readHardwareID(), strings.TrimSpace(string(kernelBootID)), runtimeDirectory}
}

// readHardwareID returns what a disk image does not carry: the firmware's UUID, which only root can read, and the addresses of the network devices.
func readHardwareID() string {
	productUUID, _ := os.ReadFile("/sys/class/dmi/id/product_uuid")
	identifiers := strings.Fields(string(productUUID))
	devices, _ := filepath.Glob("/sys/class/net/*/device") // a bridge has none, and can derive its address from the machine ID
	for _, device := range devices {
		address, _ := os.ReadFile(filepath.Join(filepath.Dir(device), "address"))
		identifiers = append(identifiers, strings.Fields(string(address))...)
	}
	slices.Sort(identifiers)
	return strings.Join(identifiers, " ")
}

// isRebootOf compares every identifier, since a clone of a machine keeps some. It is also true for a clone that keeps all.
func (h host) isRebootOf(earlier host) bool {
	return h.MachineID != "" && h.MachineID == earlier.MachineID && h.HardwareID != "" && h.HardwareID == earlier.HardwareID &&
		h.Hostname == earlier.Hostname && h.KernelBootID != earlier.KernelBootID
}

type hostHistory struct {
	mutex   sync.Mutex
	current host
	// unfenced has the zero host if the file was unreadable, or an earlier release wrote none.
	unfenced          []host
	isLoaded, isSaved bool
	// isNewDirectory means that this process found the directory unbound.
	isNewDirectory bool
}

// updateHosts forgets the earlier hosts for which isFenced is true, and saves the rest with the current one.
func (n *Node) updateHosts(isFenced func(current, earlier host) bool) {
	if n.config.RuntimeDirectory == "" || n.config.FS != nil {
		return
	}
	history, path := &n.marker.hosts, filepath.Join(n.config.DataDirectory, hostsFileName)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if n.store.GetBinding().ClusterID == 0 {
		history.isNewDirectory = true
		return
	}
	if !history.isLoaded {
		if history.current, history.isLoaded = identifyHost(n.config.RuntimeDirectory), true; !history.isNewDirectory {
			history.unfenced = readHosts(path)
		}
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

// forgetHosts follows the verification of the disk, before which recovery entries or an operator have fenced the earlier hosts.
func (n *Node) forgetHosts() { n.updateHosts(func(_, _ host) bool { return true }) }

func readHosts(path string) (hosts []host) {
	encoded, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(encoded, &hosts) != nil {
		return []host{{}}
	}
	return hosts
}

// fenceHosts removes the flush markers that earlier processes left in this boot. It returns a refusal if another host
// remains. isRebootConfirmed fences the hosts that have the identifiers of this machine.
func (n *Node) fenceHosts(isRebootConfirmed bool) (refusal error) {
	n.updateHosts(func(current, earlier host) bool {
		if current.isRebootOf(earlier) {
			if !isRebootConfirmed && refusal == nil {
				refusal = ErrUnconfirmedReboot
			}
			return isRebootConfirmed
		}
		err := fmt.Errorf("the data directory was in use on host %q, and nothing shows that this is the same machine", cmp.Or(earlier.Hostname, "unknown"))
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

// TrustWitnesses has the witnesses of each shutdown record or intent that limits the trust in a disk.
type TrustWitnesses map[quorum.ShardID][]quorum.NodeID

// TrustDisk declares that the disks of the nodes that receive id were not rolled back.
// hasNoImages declares that no image of this disk from after its last shutdown, and no original of it, will be started.
// Without that, the shutdown records and intents stay, and from protocol version 6 an unverified disk refuses FenceAllHosts.
func (n *Node) TrustDisk(ctx context.Context, id replica.TrustID, fencing Fencing, hasNoImages bool) (witnesses TrustWitnesses, err error) {
	isVerified, err := queryLoop(ctx, n, func(e *engine.Engine) (bool, error) { return e.IsDiskVerified(), nodedeadline.CheckDeadline(ctx) })
	if err != nil {
		return nil, err
	}
	if !isVerified {
		// A reboot ends a flush marker, but not a shutdown record. The original may have chosen any witnesses since the copy was
		// taken, so only a trusted quorum without this disk is certain to include one of them.
		if fencing == FenceAllHosts && !hasNoImages && n.GetRequiredVersion() >= protocol.Version6 {
			return nil, ErrPossibleOriginal
		}
		if err := n.fenceHosts(fencing != FenceNoHost); err != nil && fencing != FenceAllHosts {
			return nil, err
		}
	}
	return queryLoop(ctx, n, func(e *engine.Engine) (TrustWitnesses, error) {
		if err := nodedeadline.CheckDeadline(ctx); err != nil {
			return nil, err
		}
		if hasNoImages {
			e.DiscardShutdownRecords()
		}
		e.TrustDisk(id)
		if hasNoImages {
			return nil, nil
		}
		return e.ListTrustWitnesses(), nil
	})
}
