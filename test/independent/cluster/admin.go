package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	api "bunting.example/wqkv/api/wqkv/v1"
)

// WaitUntil repeats attempt until it succeeds, and otherwise returns its last error.
func WaitUntil(ctx context.Context, timeout time.Duration, attempt func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || ctx.Err() != nil {
			return fmt.Errorf("timeout after %v: %w", timeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// CallAdmin calls a method of the Admin service on this node.
func (n *Node) CallAdmin(ctx context.Context, method string, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if err := n.Connection.Call(ctx, "Admin/"+method, request, response); err != nil {
		return fmt.Errorf("%s on %s: %w", method, n.Name, err)
	}
	return nil
}

// SetFault replaces the injected faults of nodes.
func SetFault(ctx context.Context, nodes []*Node, fault *api.SetFaultRequest) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			return WaitUntil(ctx, 30*time.Second, func() error { return node.CallAdmin(ctx, "SetFault", fault, &api.SetFaultResponse{}) })
		})
	}
	return group.Wait()
}

// StartNodes starts the nodes that are stopped, and resumes those that are paused.
func StartNodes(nodes []*Node) (err error) {
	for _, node := range nodes {
		node.Signal(syscall.SIGCONT)
		err = errors.Join(err, node.Start())
	}
	return err
}

// KillNodes kills nodes at once.
func KillNodes(nodes []*Node) {
	var processes []*Process
	for _, node := range nodes {
		processes = append(processes, node.Process)
	}
	Stop(syscall.SIGKILL, processes...)
}

// KillAndWipeNodes leaves nodes stopped, without their data directories.
func KillAndWipeNodes(nodes []*Node) (err error) {
	KillNodes(nodes)
	for _, node := range nodes {
		err = errors.Join(err, node.WipeDisk())
	}
	return err
}

// PauseNodes pauses nodes until StartNodes.
func PauseNodes(nodes []*Node) {
	for _, node := range nodes {
		node.Signal(syscall.SIGSTOP)
	}
}

// ListNames returns the names of nodes.
func ListNames(nodes []*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// GetStatus returns the cluster status as the first member sees it.
func (c *Cluster) GetStatus(ctx context.Context) (*api.ClusterStatus, error) {
	return c.ListMembers()[0].GetClusterStatus(ctx)
}

// GetClusterStatus returns the cluster status as this node sees it.
func (n *Node) GetClusterStatus(ctx context.Context) (*api.ClusterStatus, error) {
	var status api.ClusterStatus
	return &status, n.CallAdmin(ctx, "GetClusterStatus", &api.GetClusterStatusRequest{}, &status)
}

var healthClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Heal ends all faults, and waits until every shard serves and every replica has recovered.
func (c *Cluster) Heal(ctx context.Context, timeout time.Duration) error {
	members := c.ListMembers()
	if err := errors.Join(StartNodes(members), SetFault(ctx, members, &api.SetFaultRequest{})); err != nil {
		return err
	}
	return WaitUntil(ctx, timeout, func() error {
		for _, node := range members {
			if err := node.CheckHealth("/startupz"); err != nil {
				return err
			}
		}
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		c.noteCells(status)
		for _, node := range status.Nodes {
			if node.StatusError != "" || node.RecoveringCount+node.LostStateCount+node.MissingCount+node.HaltedCount > 0 {
				return fmt.Errorf("node has not recovered: %v", node)
			}
		}
		if !status.AllShardsServing {
			return fmt.Errorf("shards %v are not serving", status.ShardsNotServing)
		}
		return nil
	})
}

// WaitUntilHealthy waits until a health check, such as /healthz, succeeds.
func (n *Node) WaitUntilHealthy(ctx context.Context, path string) error {
	return WaitUntil(ctx, time.Minute, func() error { return n.CheckHealth(path) })
}

// CheckHealth makes one request of a health check.
func (n *Node) CheckHealth(path string) error {
	response, err := healthClient.Get("http://" + n.Address + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s of %s: %s: %s", path, n.Name, response.Status, reason)
	}
	return nil
}
