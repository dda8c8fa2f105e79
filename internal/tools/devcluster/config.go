package devcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
)

// Defaults of a new cluster.
const (
	DefaultNodeCount = 7
	DefaultBasePort  = 7400
)

const (
	// ClusterFileName exists in the data directory while the cluster is running and has served all shards.
	ClusterFileName = "cluster.json"
	layoutFileName  = "layout.json"
	lockFileName    = "dev.lock"
)

// Config describes a local cluster. A zero NodeCount, ZoneCount, BasePort or field of Settings
// selects the value that DataDirectory was created with, or else the default.
type Config struct {
	// BinaryPath is the wqkv executable.
	BinaryPath    string
	DataDirectory string
	NodeCount     int
	ZoneCount     int
	// BasePort is the port of n1. Node i listens on BasePort + i - 1.
	BasePort int
	Settings *wqkvv1.ClusterSettings
	// ServerArguments are appended to every node's command, so they override its other flags.
	ServerArguments []string
	// WaitForEqualVotes is for nodes that do not move votes. They replace the weighted tables
	// of a new cluster within seconds, and Start then returns only after that.
	WaitForEqualVotes bool
	// OnProgress, if set, is called during Start with the current step.
	OnProgress func(step string)
	// OnNodeExit, if set, is called on another goroutine when a node exits before Stop.
	OnNodeExit func(id string, state *os.ProcessState)
}

// Node is an entry of cluster.json.
type Node struct {
	ID            string   `json:"id"`
	PID           int      `json:"pid"`
	Zone          string   `json:"zone"`
	APIURL        string   `json:"api_url"`
	DataDirectory string   `json:"data_dir"`
	LogFile       string   `json:"log_file"`
	Command       []string `json:"command"`
}

// GetAddress returns the node's host:port.
func (n Node) GetAddress() string { return strings.TrimPrefix(n.APIURL, "http://") }

// ListDefaultEndpoints returns the URLs that every cluster with the default ports has, since a client refuses endpoints outside its cluster.
func ListDefaultEndpoints() []string {
	endpoints := make([]string, placement.MinReplicaCount)
	for index := range endpoints {
		endpoints[index] = "http://" + formatAddress(DefaultBasePort+index)
	}
	return endpoints
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// layout is what a data directory remembers of its cluster. The cluster map contains
// the addresses and zones, so they cannot change once the cluster is initialized.
type layout struct {
	// ClusterName is random, so that a node refuses a directory from another local cluster.
	ClusterName   string `json:"cluster_name"`
	NodeCount     int    `json:"node_count"`
	ZoneCount     int    `json:"zone_count"`
	BasePort      int    `json:"base_port"`
	IsInitialized bool   `json:"initialized"`
	// RejoinClusterID is the nodes' rejoin-cluster-id. It is empty while they can go back to a release without that flag.
	RejoinClusterID string `json:"rejoin_cluster_id,omitempty"`
}

func resolveLayout(config Config) (layout, error) {
	stored := layout{ClusterName: "dev-" + strings.ToLower(rand.Text()[:12]), NodeCount: DefaultNodeCount, ZoneCount: 1, BasePort: DefaultBasePort}
	path := filepath.Join(config.DataDirectory, layoutFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return layout{}, fmt.Errorf("read %s: %w", path, err)
	}
	l := stored
	l.NodeCount = cmp.Or(config.NodeCount, stored.NodeCount)
	l.ZoneCount = cmp.Or(config.ZoneCount, stored.ZoneCount)
	l.BasePort = cmp.Or(config.BasePort, stored.BasePort)
	switch {
	case stored.IsInitialized && l != stored:
		return l, fmt.Errorf("%s contains a cluster created with --nodes %d --zones %d --base-port %d; use those values or another data directory",
			config.DataDirectory, stored.NodeCount, stored.ZoneCount, stored.BasePort)
	case l.NodeCount < placement.MinReplicaCount || l.NodeCount > placement.MaxNodeCount:
		return l, fmt.Errorf("node count is %d, expected %d to %d", l.NodeCount, placement.MinReplicaCount, placement.MaxNodeCount)
	case l.ZoneCount < 1 || l.ZoneCount > l.NodeCount:
		return l, fmt.Errorf("zone count is %d, expected 1 to the node count %d", l.ZoneCount, l.NodeCount)
	case l.BasePort < 1 || l.BasePort > math.MaxUint16-l.NodeCount+1:
		return l, fmt.Errorf("base port is %d, expected 1 to %d for %d nodes", l.BasePort, math.MaxUint16-l.NodeCount+1, l.NodeCount)
	}
	return l, nil
}

func (l layout) buildNodes(config Config) []Node {
	// Two threads at least, so that the event loop does not wait for connection handlers.
	maxProcs := max(2, (runtime.GOMAXPROCS(0)+l.NodeCount-1)/l.NodeCount)
	nodes := make([]Node, l.NodeCount)
	for index := range nodes {
		id, zone, address := fmt.Sprint("n", index+1), fmt.Sprint("z", index%l.ZoneCount+1), formatAddress(l.BasePort+index)
		directory := filepath.Join(config.DataDirectory, id)
		// The flag is passed only where it is needed, because upgrade tests run releases without it.
		var storageArguments []string
		if storage.IsVolatile(directory) {
			storageArguments = []string{"--allow-volatile-storage"}
		}
		nodes[index] = Node{
			ID: id, Zone: zone, APIURL: "http://" + address, DataDirectory: directory, LogFile: directory + ".log",
			Command: slices.Concat([]string{
				config.BinaryPath, "server", "--name", id, "--cluster-name", l.ClusterName, "--data-dir", directory,
				"--listen", address, "--zone", zone, "--max-procs", strconv.Itoa(maxProcs), "--enable-fault-injection",
				// Stop ends all nodes at once, so no leadership handover can succeed and each waits out this timeout.
				"--shutdown-timeout", "1s",
			}, storageArguments, l.listRejoinArguments(), config.ServerArguments),
		}
	}
	return nodes
}

func (l layout) listRejoinArguments() []string {
	if l.RejoinClusterID == "" {
		return nil
	}
	return []string{"--rejoin-cluster-id", l.RejoinClusterID}
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile[T any](path string, value T) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(encoded, '\n'), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
