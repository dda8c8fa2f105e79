package test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
)

func formatPodAddress(ordinal int) string { return fmt.Sprintf("wqkv-%d.wqkv.wqkv.svc:7400", ordinal) }

// addDuring adds to a balance from the pod of client until step ends. Every command must succeed, and it returns their count.
func (c *podCluster) addDuring(client int, step func()) (count int) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	counts := make(chan int, 1)
	go func(target *pod) {
		successCount := 0
		for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, 300*time.Millisecond) {
			if output, err := c.runInPod(target, "add", "balance", "1", "--create", "--timeout", "60s"); err == nil {
				successCount++
			} else if c.t.Context().Err() == nil {
				c.t.Errorf("an add failed with %v: %s", err, output)
			}
		}
		counts <- successCount
	}(c.pods[client])
	step()
	cancel()
	return <-counts
}

// repeatNodeAdd repeats the command until it prints expected, since a new pod's name does not resolve at once.
func (c *podCluster) repeatNodeAdd(ordinal int, expected string) {
	c.t.Helper()
	c.waitForMatches(func() string {
		output, _ := c.runInPod(c.pods[0], "node", "add", formatPodAddress(ordinal))
		return output
	}, expected)
}

// The steps are those of docs/kubernetes.md, with six pods.
func TestKubernetesProcedures(t *testing.T) {
	const podCount = 6
	c := newPodCluster(t)
	if output, exitCode := c.runBinary("certs", "--dir", c.getPath("tls"), "--node", "node=wqkv-client.wqkv.svc,*.wqkv.wqkv.svc"); exitCode != 0 {
		t.Fatal(output)
	}
	requireNoError(t, os.Remove(c.getPath("tls", "ca.key")))
	initArguments := []string{"init", "--shards", "8"}
	for ordinal := range podCount {
		c.createPod(ordinal)
		initArguments = append(initArguments, formatPodAddress(ordinal))
	}
	getStatus := func() string {
		status, _ := c.runInPod(c.pods[0], "status")
		return status
	}
	// On a loaded machine a change of leader can outlast the wait of init, which then calls the loss of a zone unknown.
	c.requireOutput("All shards are serving", initArguments...)
	c.waitForMatches(getStatus, "Every shard survives the loss of any one zone")

	balance := c.addDuring(0, func() {
		// The marker has outlived the container, and fsGroup has made it writable for the group.
		c.waitForReadyPod(1)
		c.stopContainer(1, syscall.SIGKILL)
		c.startContainer(1)
		c.waitForReadyPod(1)
		if log := c.readLog(1); !strings.Contains(log, `"verified":true`) {
			t.Errorf("the restart of a container has counted as a reboot:\n%s", log)
		}
	})
	for ordinal := podCount - 1; ordinal >= 0; ordinal-- {
		balance += c.addDuring((ordinal+1)%podCount, func() {
			c.deletePod(ordinal, syscall.SIGTERM)
			c.createPod(ordinal)
			c.waitForReadyPod(ordinal)
		})
	}

	balance += c.addDuring(0, func() {
		c.createPod(podCount)
		c.repeatNodeAdd(podCount, "The nodes are added")
		c.requireOutput("The node is removed", "node", "remove", "wqkv-6")
		c.deletePod(podCount, syscall.SIGTERM)

		c.createPod(podCount) // with its retained volume
		c.waitForProbe(podCount, c.spec.Containers[0].ReadinessProbe, `(?s)removed.* 503$`)
		c.repeatNodeAdd(podCount, "has the data directory of a removed node")
		c.deletePod(podCount, syscall.SIGTERM)

		requireNoError(t, os.RemoveAll(c.getPath("wqkv-6")))
		c.createPod(podCount)
		c.repeatNodeAdd(podCount, "The nodes are added")
		c.waitForReadyPod(podCount)
	})

	// All pods are created again, which is a reboot of each, and one stays pending.
	for ordinal := range podCount + 1 {
		c.deletePod(ordinal, syscall.SIGKILL)
	}
	for ordinal := range podCount {
		c.createPod(ordinal)
	}
	c.waitForMatches(getStatus, `(?s)(healthy.*){6}shards wait for wqkv-6`)
	c.requireOutput("Trusted the disks", "recover", "trust-disks", "--rebooted", "--no-images", "--fenced", "wqkv-0,wqkv-1,wqkv-2,wqkv-3,wqkv-4,wqkv-5")
	c.waitForMatches(getStatus, `Shards not serving: +none`)
	if output, err := c.runInPod(c.pods[0], "get", "balance", "--raw"); output != fmt.Sprint(balance) {
		t.Errorf("the balance is %q, with error %v, expected %d", output, err, balance)
	}
}
