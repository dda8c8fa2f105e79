// Package devcluster runs a cluster on the loopback interface, with one process per node.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

// stopTimeout exceeds the longest graceful shutdown of a node with default settings.
const stopTimeout = 15 * time.Second

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	config Config
	layout layout
	lock   *flock.Flock
	// portReservation is nil unless Config.BasePort is AnyBasePort.
	portReservation io.Closer

	mutex     sync.Mutex
	processes []*process
	isStopped bool
}

// Description is the content of cluster.json.
type Description struct {
	ClusterName string `json:"cluster_name"`
	Nodes       []Node `json:"nodes"`
}

// Start creates or reopens the cluster in config.DataDirectory, and returns once all
// shards serve. ctx limits only that wait. After an error no node is left running.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	if config.DataDirectory == "" {
		return nil, errors.New("the data directory is required")
	}
	// Absolute paths let a node's command run from any working directory.
	if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return nil, err
	}
	if config.BinaryPath, err = exec.LookPath(config.BinaryPath); err != nil {
		return nil, err
	}
	if config.BinaryPath, err = filepath.Abs(config.BinaryPath); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, lock: flock.New(filepath.Join(config.DataDirectory, lockFileName))}
	if isLocked, err := c.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data directory: %w", err)
	} else if !isLocked {
		return nil, fmt.Errorf("data directory %s is locked by another running cluster", config.DataDirectory)
	}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) (err error) {
	if err := c.removeClusterFile(); err != nil {
		return err
	}
	if c.config.BasePort == AnyBasePort {
		if err := c.reservePorts(); err != nil {
			return err
		}
	}
	if c.layout, err = resolveLayout(c.config); err != nil {
		return err
	}
	nodes := c.layout.buildNodes(c.config)
	for _, node := range nodes {
		if err := checkAddress(node.GetAddress()); err != nil {
			return fmt.Errorf("node %s: %w", node.ID, err)
		}
	}
	if err := c.saveLayout(); err != nil {
		return err
	}
	c.reportProgress("starting %d nodes", len(nodes))
	for _, node := range nodes {
		started, err := startProcess(node, c.reportExit)
		if err != nil {
			return err
		}
		c.processes = append(c.processes, started)
	}
	if err := c.initializeCluster(ctx); err != nil {
		return err
	}
	return c.writeClusterFile()
}

// Describe returns the content of cluster.json.
func (c *Cluster) Describe() Description {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	description := Description{ClusterName: c.layout.ClusterName}
	for _, p := range c.processes {
		description.Nodes = append(description.Nodes, p.node)
	}
	return description
}

// ListEndpoints returns the URL of every node.
func (c *Cluster) ListEndpoints() []string {
	var endpoints []string
	for _, node := range c.Describe().Nodes {
		endpoints = append(endpoints, node.APIURL)
	}
	return endpoints
}

// SignalNode sends signal to a node. After SIGKILL it waits for the process to exit.
func (c *Cluster) SignalNode(id string, signal syscall.Signal) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, err := c.findProcess(id)
	if err != nil {
		return err
	}
	if err := c.processes[index].handle.Signal(signal); err != nil {
		return fmt.Errorf("signal node %s: %w", id, err)
	}
	if signal == syscall.SIGKILL {
		<-c.processes[index].exited
	}
	return nil
}

// RestartNode stops a node gracefully if it is running, and starts it again. It does not wait for the node to serve.
func (c *Cluster) RestartNode(id string) error {
	if err := c.replaceProcess(id); err != nil {
		return err
	}
	return c.writeClusterFile()
}

func (c *Cluster) replaceProcess(id string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, err := c.findProcess(id)
	if err != nil {
		return err
	}
	c.processes[index].stopProcess(stopTimeout)
	started, err := startProcess(c.processes[index].node, c.reportExit)
	if err == nil {
		c.processes[index] = started
	}
	return err
}

func (c *Cluster) findProcess(id string) (int, error) {
	index := slices.IndexFunc(c.processes, func(p *process) bool { return p.node.ID == id })
	if index < 0 || c.isStopped {
		return 0, fmt.Errorf("node %q is not part of a running local cluster", id)
	}
	return index, nil
}

// Stop ends the processes that c started and removes cluster.json. The data stays. A repeat does nothing.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	err := c.removeClusterFile()
	var group sync.WaitGroup
	for _, p := range c.processes {
		group.Go(func() { p.stopProcess(stopTimeout) })
	}
	group.Wait()
	if c.portReservation != nil {
		err = errors.Join(err, c.portReservation.Close())
	}
	return errors.Join(err, c.lock.Unlock())
}

func (c *Cluster) saveLayout() error {
	return writeJSONFile(filepath.Join(c.config.DataDirectory, layoutFileName), c.layout)
}

func (c *Cluster) writeClusterFile() error {
	return writeJSONFile(filepath.Join(c.config.DataDirectory, ClusterFileName), c.Describe())
}

func (c *Cluster) removeClusterFile() error {
	if err := os.Remove(filepath.Join(c.config.DataDirectory, ClusterFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	if c.config.OnProgress != nil {
		c.config.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

func (c *Cluster) reportExit(id string, state *os.ProcessState) {
	if c.config.OnNodeExit != nil {
		c.config.OnNodeExit(id, state)
	}
}
