package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

// listMarkerPaths returns the flush marker of each node by name. Deleting it is what a reboot does.
func (c *testCluster) listMarkerPaths() map[string]string {
	clusterMap, err := c.FetchMap(c.t.Context())
	requireNoError(c.t, err)
	paths := map[string]string{}
	for _, node := range c.Nodes {
		name := fmt.Sprintf("%016x-%016x.flush", clusterMap.ClusterID, uint64(placement.DeriveNodeID(node.ID)))
		paths[node.ID] = filepath.Join(os.Getenv(runtimeDirectoryVariable), name)
	}
	return paths
}

// waitForMetric waits until the node's metrics contain line.
func (c *testCluster) waitForMetric(node devcluster.Node, line string) {
	c.t.Helper()
	c.waitUntil(func(context.Context) error {
		if _, body := c.fetchPage(node, "/metrics"); !strings.Contains(body, "\n"+line) {
			return fmt.Errorf("the metrics of %s lack %s", node.ID, line)
		}
		return nil
	})
}

func (c *testCluster) fetchPage(node devcluster.Node, path string) (statusCode int, body string) {
	response, err := c.HTTPClient.Get(node.APIURL + path)
	requireNoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	return response.StatusCode, string(content)
}

// requireReadsRefused returns the last refusal.
func (c *testCluster) requireReadsRefused(key string, duration time.Duration, nodes ...devcluster.Node) (refusal error) {
	c.t.Helper()
	reader, err := client.New(c.t.Context(), client.Config{Endpoints: []string{nodes[0].APIURL}, Timeout: 3 * time.Second})
	requireNoError(c.t, err)
	defer reader.Close()
	for end := time.Now().Add(duration); time.Now().Before(end); {
		var entry client.Entry
		if entry, refusal = reader.Get(c.t.Context(), key); !errors.Is(refusal, client.ErrUnavailable) {
			c.t.Fatalf("read %+v, error %v; expected unavailable", entry, refusal)
		}
	}
	return refusal
}

// The two replicas that remember the write are paused for longer than the default recovery timeout.
func TestOneOldDiskLosesNoWrite(t *testing.T) {
	for name, isRebooted := range map[string]bool{"process restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 5)
			victim, current, behind := c.Nodes[0], c.Nodes[1:3], c.Nodes[3:]
			data, ctx, markerPaths := dataSet{"key", 20, 20}, t.Context(), c.listMarkerPaths()
			c.writeData(dataSet{"key", 20, 10})
			requireNoError(t, errors.Join(c.KillNodes(behind...), c.SignalNodes(syscall.SIGSTOP, victim)))
			image, err := harness.ReadDiskImage(victim.DataDirectory)
			requireNoError(t, errors.Join(err, c.SignalNodes(syscall.SIGCONT, victim)))
			c.writeData(data)
			requireNoError(t, errors.Join(c.SignalNodes(syscall.SIGSTOP, current...), c.KillNodes(victim), image.RestoreInPlace(victim.DataDirectory)))
			if isRebooted {
				requireNoError(t, os.Remove(markerPaths[victim.ID]))
			}
			requireNoError(t, c.RestartNodes(ctx, c.ListOtherNodes(current...)...))

			_ = c.requireReadsRefused(data.getKey(0), 12*time.Second, victim)
			requireNoError(t, c.SignalNodes(syscall.SIGCONT, current...))
			c.verifyData(data)
			requireNoError(t, errors.Join(c.WaitForRecovery(ctx), c.CompareDigests(ctx)))
		})
	}
}

// A container's own tmpfs is new at every start.
func TestMarkerLostWithoutRebootIsReported(t *testing.T) {
	c := startCluster(t, 5, 5)
	node, markerPath := c.Nodes[0], c.listMarkerPaths()["n1"]
	restartAfter := func(change func() error, expectedMetric string) {
		t.Helper()
		requireNoError(t, errors.Join(c.KillNodes(node), change(), c.RestartNodes(t.Context(), node)))
		c.waitForReadiness(node, http.StatusOK, "ok")
		c.waitForMetric(node, expectedMetric)
	}
	restartAfter(func() error { return os.Remove(markerPath) }, "wqkv_flush_marker_missing 1")
	restartAfter(func() error { return nil }, "wqkv_flush_marker_missing 0")
	restartAfter(func() error {
		return errors.Join(os.Remove(markerPath), os.WriteFile(filepath.Join(node.DataDirectory, "kernel-boot-id"), []byte("an earlier boot"), 0o600))
	}, "wqkv_flush_marker_missing 0")
}

func TestRestartBesideDeadVotersNeedsOperatorOnlyAfterReboot(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	survivors, data, ctx, markerPaths := c.Nodes[:3], dataSet{"key", 20, 20}, t.Context(), c.listMarkerPaths()
	c.writeData(data)
	// A running node replaces a marker that something has deleted.
	requireNoError(t, os.Remove(markerPaths["n1"]))
	c.waitUntil(func(context.Context) error { return unix.Access(markerPaths["n1"], unix.F_OK) })
	c.waitForMetric(c.Nodes[0], "wqkv_flush_marker_missing 0")
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(ctx, survivors...)))
	c.verifyData(data)
	c.writeData(data)

	requireNoError(t, c.KillNodes(survivors...))
	for _, node := range survivors {
		requireNoError(t, os.Remove(markerPaths[node.ID]))
	}
	requireNoError(t, c.RestartNodes(ctx, survivors...))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	refusal := c.requireReadsRefused(data.getKey(0), time.Second, survivors...).Error()
	status, _ := c.runBinary("status", "--endpoints", survivors[0].APIURL)
	for _, text := range []string{refusal, status} {
		if !strings.Contains(text, "n4, n5") || !strings.Contains(text, "wqkv recover trust-disks --rebooted") {
			t.Fatalf("expected the awaited voters and the override in: %s", text)
		}
	}
	requireNoError(t, c.runCommand("recover", "trust-disks"))
	c.verifyData(data)
	c.writeData(data)
}

func TestDeletedDataDirectoriesAcknowledgeNoWrite(t *testing.T) {
	c := startCluster(t, 5, 5)
	data := dataSet{"key", 20, 20}
	c.writeData(data)
	writer, err := client.New(t.Context(), client.Config{Endpoints: c.Endpoints, Timeout: 2 * time.Second})
	requireNoError(t, err)
	defer writer.Close()
	for _, node := range c.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	if _, err := writer.Put(t.Context(), client.PutRequest{Key: "lost", Value: []byte("1"), Overwrite: true}); err == nil {
		t.Fatal("a write was acknowledged after every data directory was deleted")
	}
	for _, node := range c.Nodes {
		c.waitForMetric(node, "wqkv_disk_failed 1")
		if statusCode, body := c.fetchPage(node, "/readyz"); statusCode == http.StatusOK {
			t.Fatalf("%s is ready: %s", node.ID, body)
		}
	}

	directory := filepath.Join(c.directory, "salvage")
	requireNoError(t, c.runCommand("backup", directory, "--salvage"))
	restored := c.startRestoreTarget(c.Nodes...)
	requireNoError(t, restored.runCommand("restore", directory))
	restored.verifyData(data)
}

// waitUntilFlushesStop waits for a second without a flush, which exceeds the delay of an idle shard's commit index.
func (c *testCluster) waitUntilFlushesStop(node devcluster.Node) {
	c.t.Helper()
	pattern := regexp.MustCompile(`\nwqkv_flushed_bytes_total .*`)
	c.waitUntil(func(context.Context) error {
		_, before := c.fetchPage(node, "/metrics")
		time.Sleep(time.Second)
		_, after := c.fetchPage(node, "/metrics")
		if line := pattern.FindString(after); line == "" || line != pattern.FindString(before) {
			return fmt.Errorf("%s went from %q to %q, expected no flush", node.ID, pattern.FindString(before), line)
		}
		return nil
	})
}

func TestIdleNodeNoticesDeletedDataDirectory(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, victim := dataSet{"key", 20, 20}, c.Nodes[0]
	c.writeData(data)
	c.waitUntilFlushesStop(victim)
	requireNoError(t, os.RemoveAll(victim.DataDirectory))
	c.waitForMetric(victim, "wqkv_disk_failed 1")
	c.writeData(data)
	requireNoError(t, errors.Join(c.RestartNodes(t.Context(), victim), c.WaitForRecovery(t.Context()), c.CompareDigests(t.Context())))
}

// exhaustDescriptors makes the node fail to open any file or socket until restoreLimit is called.
func (c *testCluster) exhaustDescriptors(node devcluster.Node) (restoreLimit func()) {
	var original unix.Rlimit
	requireNoError(c.t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, nil, &original))
	requireNoError(c.t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: original.Max}, nil))
	return func() { requireNoError(c.t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &original, nil)) }
}

func TestDescriptorShortageIsNoDiskFailure(t *testing.T) {
	c := startCluster(t, 5, 5)
	victim := c.Nodes[0]
	restoreLimit := c.exhaustDescriptors(victim)
	c.writeData(dataSet{"key", 500, 8000}) // more than the log segments that are prepared
	c.waitForLogText(victim.LogFile, "log flush is waiting to open a file")
	restoreLimit()
	requireNoError(t, errors.Join(c.WaitForRecovery(t.Context()), c.CompareDigests(t.Context())))
	c.waitForMetric(victim, "wqkv_disk_failed 0")
}

// The leader's peer connections and prepared log segment still work, but no client or relay can connect to it.
func TestLeaderWithoutDescriptorsHandsOver(t *testing.T) {
	c := startCluster(t, 5, 5)
	key, victim := c.findKey("key/", 1), c.findNode(c.getShard(1).Leader)
	restoreLimit := c.exhaustDescriptors(victim)
	// Further writes would fill the segment, and the node would hand over as a slow one.
	_, err := c.openClient().Put(t.Context(), client.PutRequest{Key: key, Value: []byte("1"), Overwrite: true})
	requireNoError(t, err)
	c.waitForLogText(victim.LogFile, "no free file descriptor")
	restoreLimit()
	c.waitForLogText(victim.LogFile, "the peers reach this node again")
}
