package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// saveMachine returns a function that rolls back a stopped node's files and flush marker. It keeps the inodes, as the rollback of a block device does.
func (c *testCluster) saveMachine(node devcluster.Node, markerPath string) (restore func()) {
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*"))
		requireNoError(c.t, err)
		return append(paths, markerPath)
	}
	contents := map[string][]byte{}
	for _, path := range listFiles() {
		content, err := os.ReadFile(path)
		requireNoError(c.t, err)
		contents[path] = content
	}
	return func() {
		for _, path := range listFiles() {
			if _, isSaved := contents[path]; !isSaved {
				requireNoError(c.t, os.Remove(path))
			}
		}
		for path, content := range contents {
			requireNoError(c.t, os.WriteFile(path, content, 0o600))
		}
	}
}

// n2 and n3 run without their markers, as on second machines, while the disk of n5 is stalled. The operator's word for n5 is true.
func TestTrustOfStalledVoterAdmitsNoOldDisks(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	ctx := t.Context()
	moved := c.Nodes[1:3]
	stalled := c.Nodes[4]
	markerPaths := c.listMarkerPaths()
	c.writeData(dataSet{"key", 20, 10})
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{DiskDelay: durationpb.New(time.Minute)}, stalled))
	requireNoError(t, c.KillNodes(moved...))
	var restores []func()
	for _, node := range moved {
		restores = append(restores, c.saveMachine(node, markerPaths[node.ID]))
		requireNoError(t, os.Remove(markerPaths[node.ID]))
	}
	requireNoError(t, c.RestartNodes(ctx, moved...))
	latest := dataSet{"key", 20, 20}
	c.writeData(latest)

	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), os.Remove(markerPaths[stalled.ID]), c.RestartNodes(ctx, stalled)))
	err := c.runCommand("recover", "trust-disks", "--fenced", stalled.ID, "--no-images")
	if err == nil || !strings.Contains(err.Error(), "1 of 5 nodes answered") {
		t.Errorf("trust-disks returned %v, expected a refusal since one node is no quorum", err)
	}
	for _, restore := range restores {
		restore()
	}
	requireNoError(t, c.RestartNodes(ctx, moved...))
	_ = c.requireReadsRefused(latest.getKey(0), 5*time.Second, stalled)
	requireNoError(t, c.RestartNodes(ctx, c.Nodes[0], c.Nodes[3]))
	c.verifyData(latest)
}

// The witnesses of n3's shutdown record are n1 and n2.
func TestPlannedRebootBesideDeadVoters(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	ctx := t.Context()
	witnesses, rebooted, dead := c.Nodes[:2], c.Nodes[2], c.Nodes[3:]
	markerPaths := c.listMarkerPaths()
	requireNoError(t, c.KillNodes(dead...))
	shutDown := func(data dataSet) {
		c.waitForMetric(rebooted, "wqkv_replicas_recovering 0")
		for _, node := range dead {
			c.waitForMetric(rebooted, fmt.Sprintf("wqkv_peer_health{peer=%q} 2", node.ID))
		}
		c.writeData(data)       // its flushes include the shutdown intents
		time.Sleep(time.Second) // after the recovery timeout, the dead nodes differ from a witness that is merely late
		requireNoError(t, c.SignalNodes(syscall.SIGTERM, rebooted))
		c.waitUntil(func(context.Context) error {
			if err := c.SignalNodes(0, rebooted); err == nil {
				return fmt.Errorf("node %s still runs", rebooted.ID)
			}
			return nil
		})
		requireNoError(t, os.Remove(markerPaths[rebooted.ID]))
	}
	first := dataSet{"key", 20, 10}
	shutDown(first)
	requireNoError(t, c.RestartNodes(ctx, rebooted))
	c.verifyData(first)

	second := dataSet{"key", 20, 20}
	shutDown(second)
	requireNoError(t, errors.Join(c.KillNodes(witnesses...), c.RestartNodes(ctx, c.Nodes[2:]...)))
	err := c.runCommand("recover", "trust-disks", "--rebooted")
	if err == nil || !strings.Contains(err.Error(), "n3 stopped beside dead nodes") || !strings.Contains(err.Error(), "--no-images") {
		t.Fatalf("trust-disks returned %v, expected a failure that names n3 and --no-images", err)
	}
	_ = c.requireReadsRefused(second.getKey(0), 3*time.Second, rebooted)
	requireNoError(t, c.runCommand("recover", "trust-disks", "--rebooted", "--no-images"))
	c.verifyData(second)
}

// The protocol version cannot rise while nodes are dead, so the command must work below it.
func TestTrustWorksDuringUpgrade(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	survivors := c.Nodes[:3]
	data := dataSet{"key", 20, 20}
	markerPaths := c.listMarkerPaths()
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes...))
	startWith := func(path string, nodes ...devcluster.Node) {
		requireNoError(t, errors.Join(os.Remove(c.installedPath), os.Symlink(path, c.installedPath), c.RestartNodes(t.Context(), nodes...)))
	}
	for _, node := range survivors {
		requireNoError(t, os.Remove(markerPaths[node.ID]))
	}
	startWith(c.releasedPath, survivors[2])
	startWith(binaryPath, survivors[:2]...)
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"}`)
	_ = c.requireReadsRefused(data.getKey(0), time.Second, survivors...)

	requireNoError(t, c.runCommand("recover", "trust-disks", "--fenced", "n1,n2,n3"))
	c.verifyData(data)
	c.writeData(data)
	c.waitForProtocolVersion(previousRelease.version, survivors...)
}
