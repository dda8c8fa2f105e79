package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

func (c *testCluster) waitForLogText(path, text string) {
	c.t.Helper()
	c.waitUntil(func(context.Context) error {
		content, err := os.ReadFile(path)
		if err == nil && !strings.Contains(string(content), text) {
			err = fmt.Errorf("%s does not contain %q", path, text)
		}
		return err
	})
}

// writeUntilCheckpointed rewrites data until each node has a checkpoint.
func (c *testCluster) writeUntilCheckpointed(data dataSet) {
	c.waitUntil(func(context.Context) error {
		c.writeData(data)
		for _, node := range c.Nodes {
			if paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "checkpoint-*")); len(paths) == 0 {
				return fmt.Errorf("node %s has no checkpoint", node.ID)
			}
		}
		return nil
	})
}

func TestCorruptFilesAreRepairedFromPeers(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, ctx := dataSet{"key", 400, 2000}, t.Context()
	for _, pattern := range []string{"checkpoint-*", "log-*", "manifest", "cluster-map", "*"} {
		c.writeUntilCheckpointed(data)
		victims := c.Nodes[:2]
		requireNoError(t, c.KillNodes(victims...))
		for _, victim := range victims {
			requireNoError(t, harness.CorruptFiles(victim.DataDirectory, pattern))
		}
		requireNoError(t, c.RestartNodes(ctx, victims...))
		c.verifyData(data)
		if err := errors.Join(c.WaitForRecovery(ctx), c.CompareDigests(ctx)); err != nil {
			t.Fatalf("after corruption of %s: %v", pattern, err)
		}
	}
}

// Two replicas missed a write, a third forgot it, and the two that have it are dead.
func TestOldDiskDoesNotCompleteAQuorum(t *testing.T) {
	for name, restore := range map[string]func(harness.DiskImage, string) error{
		"empty":    func(_ harness.DiskImage, directory string) error { return os.RemoveAll(directory) },
		"copy":     harness.DiskImage.RestoreAsCopy,
		"snapshot": harness.DiskImage.RestoreInPlace,
	} {
		t.Run(name, func(t *testing.T) {
			// No peer that runs has seen the forgotten flush, so only waiting for every voter covers a snapshot.
			recoveryTimeout := map[bool]string{true: "off", false: "200ms"}[name == "snapshot"]
			c := startCluster(t, 5, 5, "--reweighting", "off", "--recovery-timeout", recoveryTimeout)
			victim, current, behind := c.Nodes[0], c.Nodes[1:3], c.Nodes[3:]
			data, ctx := dataSet{"key", 20, 20}, t.Context()
			requireNoError(t, c.KillNodes(victim))
			image, err := harness.ReadDiskImage(victim.DataDirectory)
			requireNoError(t, errors.Join(err, c.RestartNodes(ctx, victim), c.WaitForRecovery(ctx)))
			c.isolateNodes(behind...)
			c.writeData(data)
			requireNoError(t, c.KillNodes(c.Nodes[:3]...))
			requireNoError(t, errors.Join(restore(image, victim.DataDirectory), c.RestartNodes(ctx, victim)))
			requireNoError(t, c.SetFault(ctx, noFault, behind...))

			readContext, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			for reader := c.openClient(); readContext.Err() == nil; {
				if entry, err := reader.Get(readContext, data.getKey(0)); !errors.Is(err, client.ErrUnavailable) {
					t.Fatalf("read %+v, error %v; expected unavailable", entry, err)
				}
			}
			requireNoError(t, c.RestartNodes(ctx, current...))
			c.verifyData(data)
			requireNoError(t, c.CompareDigests(ctx))
		})
	}
}

// clearLostState starts nodes whose directories were all copied, and requires a refusal that names the remedy.
func (c *testCluster) clearLostState(nodes []devcluster.Node) {
	for _, node := range nodes {
		c.startProcess(node)
	}
	// A copy that rejoins by itself closes its port while it replays its log.
	c.waitUntil(func(context.Context) error { return c.runCommand(append([]string{"node", "add"}, c.Endpoints...)...) })
	reader := c.openClient()
	c.waitUntil(func(ctx context.Context) error {
		entry, err := reader.Get(ctx, "any")
		if err == nil {
			c.t.Fatalf("read %+v while every replica has lost state", entry)
		} else if errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "wqkv recover clear-lost-state") {
			return nil
		}
		return err
	})
	requireNoError(c.t, c.runCommand("recover", "clear-lost-state", "--all"))
	requireNoError(c.t, c.WaitForRecovery(c.t.Context()))
}

func TestAllDirectoriesMovedByCopy(t *testing.T) {
	c := startCluster(t, 6, 6)
	data := dataSet{"key", 300, 2000}
	c.writeUntilCheckpointed(data)
	requireNoError(t, c.Stop())
	for index, node := range c.Nodes {
		moved := node.DataDirectory + "-moved"
		requireNoError(t, errors.Join(os.CopyFS(moved, os.DirFS(node.DataDirectory)), os.RemoveAll(node.DataDirectory)))
		c.Nodes[index].Command = append(node.Command, "--data-dir", moved)
	}
	c.clearLostState(c.Nodes)
	c.verifyData(data)
	c.writeData(dataSet{"after", 20, 20})
	requireNoError(t, c.CompareDigests(t.Context()))
}
