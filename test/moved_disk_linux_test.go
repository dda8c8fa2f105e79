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

	"github.com/gofrs/flock"
)

func TestMovedDiskIsTrustedOnlyOnceEarlierMachineIsFenced(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	survivors, data, markerPath := c.Nodes[:3], dataSet{"key", 20, 20}, c.listMarkerPaths()["n1"]
	hostsPath := filepath.Join(survivors[0].DataDirectory, "hosts")
	c.writeData(data)
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), os.Remove(markerPath),
		os.WriteFile(hostsPath, []byte(`[{"hostname": "first-machine", "machine_id": "1", "kernel_boot_id": "2"}]`), 0o600), c.RestartNodes(t.Context(), survivors...)))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	// A restart on the second machine does not forget the first.
	requireNoError(t, errors.Join(c.KillNodes(survivors[0]), c.RestartNodes(t.Context(), survivors[0])))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	if err := c.runCommand("recover", "trust-disks", "--fenced", "n2"); err == nil || !strings.Contains(err.Error(), "first-machine") || !strings.Contains(err.Error(), "--fenced n1") {
		t.Fatalf("trust-disks returned %v, expected a refusal that names the earlier machine and the flag", err)
	}
	if err := c.runCommand("recover", "trust-disks", "--fenced", "n1"); err == nil || !strings.Contains(err.Error(), "--no-images") {
		t.Fatalf("trust-disks --fenced n1 returned %v, expected a refusal that names --no-images", err)
	}
	requireNoError(t, c.runCommand("recover", "clear-lost-state", "n1"))
	_ = c.requireReadsRefused(data.getKey(0), 2*time.Second, survivors...)
	requireNoError(t, c.runCommand("recover", "trust-disks", "--fenced", "n1", "--no-images"))
	c.verifyData(data)
	c.waitUntil(func(context.Context) error {
		if listed, _ := os.ReadFile(hostsPath); len(listed) == 0 || strings.Contains(string(listed), "first-machine") {
			return fmt.Errorf("%s contains %q, expected only the current host", hostsPath, listed)
		}
		return nil
	})
}

func TestDirectoryWithoutHostsIsTrustedOnlyIfVerifiedOrFenced(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	survivors, data, markerPath := c.Nodes[:3], dataSet{"key", 20, 20}, c.listMarkerPaths()["n1"]
	c.writeData(data)
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), os.Remove(markerPath)))
	for _, node := range survivors {
		requireNoError(t, os.Remove(filepath.Join(node.DataDirectory, "hosts"))) // as earlier releases leave it
	}
	requireNoError(t, c.RestartNodes(t.Context(), survivors...))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	if err := c.runCommand("recover", "trust-disks"); err == nil || !strings.Contains(err.Error(), "--fenced n1") {
		t.Fatalf("trust-disks returned %v, expected a refusal by n1", err)
	}
	requireNoError(t, c.runCommand("recover", "trust-disks", "--fenced", "n1", "--no-images"))
	c.verifyData(data)
}

func TestTrustRemovesMarkerInEarlierRuntimeDirectory(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	survivors, data, markerPath := c.Nodes[:3], dataSet{"key", 20, 20}, c.listMarkerPaths()["n1"]
	hostsPath, earlierPath := filepath.Join(survivors[0].DataDirectory, "hosts"), filepath.Join(t.TempDir(), filepath.Base(markerPath))
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes...))
	listed, err := os.ReadFile(hostsPath)
	edited := strings.ReplaceAll(string(listed), filepath.Dir(markerPath), filepath.Dir(earlierPath))
	earlierProcess := flock.New(earlierPath)
	requireNoError(t, errors.Join(err, earlierProcess.Lock(), os.Remove(markerPath), os.WriteFile(hostsPath, []byte(edited), 0o600), c.RestartNodes(t.Context(), survivors...)))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	if err := c.runCommand("recover", "trust-disks"); err == nil || !strings.Contains(err.Error(), earlierPath) {
		t.Fatalf("trust-disks returned %v, expected a refusal that names the locked marker", err)
	}
	requireNoError(t, errors.Join(earlierProcess.Unlock(), c.runCommand("recover", "trust-disks")))
	if _, err := os.Stat(earlierPath); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("stat of the earlier marker returned %v, expected it to be removed", err)
	}
	c.verifyData(data)
}

// A clone with every identifier of its original has this list of hosts too.
func TestRebootedDiskIsTrustedOnlyOnceOperatorRulesOutClone(t *testing.T) {
	c := startCluster(t, 5, 5, "--recovery-timeout", "1s", "--reweighting", "off")
	survivors, data, markerPaths := c.Nodes[:3], dataSet{"key", 20, 20}, c.listMarkerPaths()
	c.writeData(data)
	requireNoError(t, c.KillNodes(c.Nodes...))
	for _, node := range survivors {
		hostsPath := filepath.Join(node.DataDirectory, "hosts")
		listed, err := os.ReadFile(hostsPath)
		edited := strings.ReplaceAll(string(listed), `"kernel_boot_id":"`, `"kernel_boot_id":"earlier-`)
		if node.ID == "n3" {
			edited = strings.ReplaceAll(edited, `"hostname":"`, `"hostname":"other-`)
		}
		requireNoError(t, errors.Join(err, os.Remove(markerPaths[node.ID]), os.WriteFile(hostsPath, []byte(edited), 0o600)))
	}
	requireNoError(t, c.RestartNodes(t.Context(), survivors...))
	c.waitForMetric(survivors[0], `wqkv_shards_awaiting_voter{voter="n4"} 9`)
	err := c.runCommand("recover", "trust-disks")
	if err == nil || !strings.Contains(err.Error(), "3 of the nodes refused") || strings.Count(err.Error(), "--rebooted") > 1 {
		t.Fatalf("trust-disks returned %v, expected a refusal by all 3 nodes, with each message once", err)
	}
	_ = c.requireReadsRefused(data.getKey(0), time.Second, survivors...)
	fencedNodes := "n3"
	if !strings.Contains(err.Error(), "--rebooted") { // this machine lacks an identifier, so every reboot looks like a move
		fencedNodes = "n1,n2,n3"
	}
	if err := c.runCommand("recover", "trust-disks", "--rebooted"); err == nil || !strings.Contains(err.Error(), "--fenced n3") {
		t.Fatalf("trust-disks --rebooted returned %v, expected a refusal by n3, which has moved", err)
	}
	requireNoError(t, c.runCommand("recover", "trust-disks", "--rebooted", "--fenced", fencedNodes, "--no-images"))
	c.verifyData(data)
}
