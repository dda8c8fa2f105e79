// Package cluster runs wqkv processes with the documented commands.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"bunting.example/independent/driver"
	"bunting.example/independent/machine"
)

// Config describes a cluster. Node i listens on Host, at BasePort + i.
type Config struct {
	Binary, Directory, Host             string
	BasePort                            int
	NodeCount, ReplicaCount, ShardCount int
	// InitFlags are further flags of `wqkv init`.
	InitFlags []string
	// ServerEnvironment has further settings of each node, which override the others.
	ServerEnvironment []string
	// HasMachines gives each node a disk, a boot ID and a wall clock of its own, which needs root and absolute paths.
	// The files of such a node are out of reach: WipeDisk and its Machine replace only the whole disk.
	HasMachines bool
}

// PickHost returns a random loopback address, which keeps other programs off the port of a killed node.
func PickHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

// Node is a server process.
type Node struct {
	*Process
	Connection                      driver.Connection
	dataDirectory, runtimeDirectory string
	// clock is nil without a Machine.
	clock *machine.Clock
	// cell is as of the last Heal.
	cell atomic.Uint32
}

// Cluster is a set of nodes. ListMembers may be called concurrently with changes.
type Cluster struct {
	Config
	ID               string
	runtimeDirectory string
	processes        []*Process
	createdNodes     []*Node

	mutex   sync.Mutex
	members []*Node
}

// Create starts and initializes a cluster. Close it after an error too.
func Create(ctx context.Context, config Config) (c *Cluster, err error) {
	c = &Cluster{Config: config}
	if c.runtimeDirectory, err = os.MkdirTemp("/dev/shm", "wqkv-independent-"); err != nil {
		return c, err
	}
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return c, err
	}
	arguments := []string{"init", "--replicas", strconv.Itoa(config.ReplicaCount), "--shards", strconv.Itoa(config.ShardCount)}
	arguments = append(arguments, config.InitFlags...)
	for range config.NodeCount {
		node, err := c.defineNode("")
		if err != nil {
			return c, err
		}
		if err := node.Start(); err != nil {
			return c, err
		}
		c.members = append(c.members, node)
		arguments = append(arguments, node.Address)
	}
	if _, err := c.RunCommand(ctx, arguments...); err != nil {
		return c, err
	}
	status, err := RunJSONCommand[struct {
		ClusterID string `json:"cluster_id"`
	}](ctx, c, "status")
	c.ID = status.ClusterID
	for _, node := range c.members {
		node.SetRejoinClusterID(c.ID)
		var connectErr error
		node.Connection, connectErr = driver.Connect(node.Address, c.ID)
		err = errors.Join(err, connectErr)
	}
	return c, err
}

func (c *Cluster) defineProcess(name string, portOffset int, arguments ...string) *Process {
	address := fmt.Sprintf("%s:%d", c.Host, c.BasePort+portOffset)
	process := &Process{Name: name, Address: address, logPath: filepath.Join(c.Directory, name+".log"),
		command: slices.Concat([]string{c.Binary}, arguments, []string{"--listen", address})}
	c.processes = append(c.processes, process)
	return process
}

// defineNode gives a node a new address and new directories. An empty name selects a new name too.
func (c *Cluster) defineNode(name string) (*Node, error) {
	number := len(c.createdNodes) + 1
	newName := fmt.Sprintf("n%d", number)
	name = cmp.Or(name, newName)
	node := &Node{dataDirectory: filepath.Join(c.Directory, newName), runtimeDirectory: filepath.Join(c.runtimeDirectory, newName)}
	// The small log makes checkpoints and state copies happen within a run.
	node.Process = c.defineProcess(name, number, "server", "--name", name, "--data-dir", node.dataDirectory,
		"--enable-fault-injection", "--min-log-size", "4MiB")
	// The small tail does that for archive files. An earlier release ignores the variable, and would refuse the flag.
	node.environment = append([]string{"WQKV_RUNTIME_DIR=" + node.runtimeDirectory, "WQKV_ARCHIVE_TAIL_SIZE=16KiB"}, c.ServerEnvironment...)
	c.createdNodes = append(c.createdNodes, node)
	if c.HasMachines {
		return node, node.createMachine(node.dataDirectory)
	}
	return node, nil
}

// StartEmptyNode starts a node with a new name, which is not a member yet.
func (c *Cluster) StartEmptyNode() (node *Node, err error) {
	if node, err = c.defineNode(""); err != nil {
		return node, err
	}
	node.SetRejoinClusterID(c.ID)
	node.Connection, err = driver.Connect(node.Address, c.ID)
	return node, errors.Join(err, node.Start())
}

// StartCopy starts a node with the name and a file copy of the paused original, at a new address.
func (c *Cluster) StartCopy(original *Node) (node *Node, err error) {
	if node, err = c.defineNode(original.Name); err != nil {
		return node, err
	}
	if err := os.CopyFS(node.dataDirectory, os.DirFS(original.dataDirectory)); err != nil {
		return node, err
	}
	node.Connection, err = driver.Connect(node.Address, c.ID)
	err = errors.Join(err, node.Start())
	node.SetRejoinClusterID(c.ID)
	return node, err
}

// StartProxy starts `wqkv proxy` on the base port.
func (c *Cluster) StartProxy() (*Process, error) {
	proxy := c.defineProcess("proxy", 0, "proxy", "--endpoints", strings.Join(c.ListEndpoints(), ","), "--cluster-id", c.ID)
	return proxy, proxy.Start()
}

// ListMembers returns a copy of the list of members.
func (c *Cluster) ListMembers() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.members)
}

// SetMembers records a change of membership.
func (c *Cluster) SetMembers(members []*Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = members
}

// ListEndpoints returns the members' addresses.
func (c *Cluster) ListEndpoints() (endpoints []string) {
	for _, node := range c.ListMembers() {
		endpoints = append(endpoints, node.Address)
	}
	return endpoints
}

// RunCommand runs a client command against this cluster, and returns its standard output, also after an error.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.Binary, arguments...)
	command.Env = []string{"GOMAXPROCS=2", "WQKV_ENDPOINTS=" + strings.Join(c.ListEndpoints(), ","), "WQKV_CLUSTER_ID=" + c.ID}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("wqkv %s: %w: %s %q", strings.Join(arguments, " "), err, output, stderr.Bytes()[max(0, stderr.Len()-1000):])
	}
	return output, nil
}

// RunJSONCommand is RunCommand with --json.
func RunJSONCommand[Output any](ctx context.Context, c *Cluster, arguments ...string) (output Output, err error) {
	encoded, err := c.RunCommand(ctx, append(arguments, "--json")...)
	if err == nil {
		err = json.Unmarshal(encoded, &output)
	}
	return output, err
}

// Close kills all processes and returns their earlier crashes. The logs stay, and so do the data directories of nodes without a Machine.
func (c *Cluster) Close() (crashes []string) {
	Stop(syscall.SIGKILL, c.processes...)
	for _, process := range c.processes {
		crashes = append(crashes, process.ListCrashes()...)
	}
	for _, node := range c.createdNodes {
		if node.Connection.ClientConn != nil {
			node.Connection.Close()
		}
		if node.Machine != nil {
			if err := node.Machine.Close(); err != nil {
				crashes = append(crashes, fmt.Sprintf("the machine of %s: %v", node.Name, err))
			}
		}
	}
	os.RemoveAll(c.runtimeDirectory)
	return crashes
}
