package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// ServerArguments keep a test cluster small, and make it write checkpoints and truncate its log within seconds.
var ServerArguments = []string{"--max-procs", "2", "--min-log-size", "1MiB"}

// Local is a cluster of child processes.
type Local struct {
	*Remote
	*devcluster.Cluster
	Config devcluster.Config
	Nodes  []devcluster.Node

	mutex   sync.Mutex
	crashes error
}

// StartLocal creates or reopens a cluster and waits for it to serve.
func StartLocal(ctx context.Context, config devcluster.Config) (*Local, error) {
	local := &Local{Config: config}
	config.OnNodeExit = func(id string, state *os.ProcessState) {
		if state.ExitCode() > 0 {
			local.mutex.Lock()
			defer local.mutex.Unlock()
			local.crashes = errors.Join(local.crashes, fmt.Errorf("node %s crashed with %v; see %s.log", id, state, filepath.Join(config.DataDirectory, id)))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	var err error
	if local.Cluster, err = devcluster.Start(ctx, config); err != nil {
		return nil, err
	}
	local.Remote, local.Nodes = NewRemote(local.ListEndpoints(), nil), local.Describe().Nodes
	return local, nil
}

// Close kills the nodes, and reports those that had exited with an error.
func (l *Local) Close() error {
	_ = l.KillNodes(l.Nodes...) // some may have exited
	l.HTTPClient.CloseIdleConnections()
	err := l.Stop()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(err, l.crashes)
}

// SignalNodes sends signal to each node.
func (l *Local) SignalNodes(signal syscall.Signal, nodes ...devcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, l.SignalNode(node.ID, signal))
	}
	return err
}

// KillNodes is kill -9. It stops all nodes first, so that they fail at one moment.
func (l *Local) KillNodes(nodes ...devcluster.Node) error {
	return errors.Join(l.SignalNodes(syscall.SIGSTOP, nodes...), l.SignalNodes(syscall.SIGKILL, nodes...))
}

// RestartNodes starts each node again, after a graceful shutdown if it runs, and waits until all listen.
func (l *Local) RestartNodes(ctx context.Context, nodes ...devcluster.Node) error {
	for _, node := range nodes {
		if err := l.RestartNode(node.ID); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := l.WaitForListener(ctx, node.APIURL); err != nil {
			return fmt.Errorf("restart node %s: %w", node.ID, err)
		}
	}
	return nil
}

// WaitForListener waits until the node at endpoint answers.
func (r *Remote) WaitForListener(ctx context.Context, endpoint string) error {
	return WaitUntil(ctx, func(ctx context.Context) error {
		_, err := r.ConnectAdmin(endpoint).GetNodeInfo(ctx, connect.NewRequest(&wqkvv1.GetNodeInfoRequest{}))
		return err
	})
}

// SetFault replaces the injected faults of each node. An empty fault clears them.
func (l *Local) SetFault(ctx context.Context, fault *wqkvv1.SetFaultRequest, nodes ...devcluster.Node) error {
	for _, node := range nodes {
		if err := WaitUntil(ctx, func(ctx context.Context) error {
			_, err := l.ConnectAdmin(node.APIURL).SetFault(ctx, connect.NewRequest(fault))
			return err
		}); err != nil {
			return fmt.Errorf("set the fault of node %s: %w", node.ID, err)
		}
	}
	return nil
}

// ListOtherNodes returns the cluster's nodes that are not in excluded.
func (l *Local) ListOtherNodes(excluded ...devcluster.Node) []devcluster.Node {
	names := ListNames(excluded)
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(node devcluster.Node) bool { return slices.Contains(names, node.ID) })
}

// ListNames returns the name of each node.
func ListNames(nodes []devcluster.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.ID
	}
	return names
}
