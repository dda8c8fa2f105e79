package payments

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/cluster"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// waitForPayments waits until count further payments have started.
func (w *workload) waitForPayments(count int) {
	countPayments := func() (started int) {
		w.updateRecord(func() { started = len(w.record.Payments) })
		return started
	}
	expected := countPayments() + count
	w.waitUntil(func() error {
		if started := countPayments(); started < expected && !w.t.Failed() {
			return fmt.Errorf("%d payments have started, expected %d", started, expected)
		}
		return nil
	})
}

func (w *workload) killMinority() {
	cluster.KillNodes(w.PickMinority())
	w.waitForPayments(100)
}

func (w *workload) killAll() { cluster.KillNodes(w.ListMembers()) }

func (w *workload) wipeMinority() { w.requireNoError(cluster.KillAndWipeNodes(w.PickMinority())) }

// repeatPauses pauses for about as long as a takeover needs, and sometimes for longer than an attempt lasts.
func (w *workload) repeatPauses() {
	for range 15 {
		nodes := w.PickMinority()
		cluster.PauseNodes(nodes)
		time.Sleep(rand.N(pickRandom(150*time.Millisecond, 150*time.Millisecond, 2*time.Second)))
		w.requireNoError(cluster.StartNodes(nodes))
		time.Sleep(rand.N(200 * time.Millisecond))
	}
}

// dropRandomLinks leaves some shards without a quorum while others serve.
func (w *workload) dropRandomLinks() {
	for range 4 {
		w.requireNoError(w.DropRandomLinks(w.t.Context(), cluster.NewRandom()))
		time.Sleep(1500 * time.Millisecond)
	}
}

// killBeyondMinority stops the shards that have a majority on the killed nodes.
func (w *workload) killBeyondMinority() {
	cluster.KillNodes(w.PickFromEachCell((w.ReplicaCount + 1) / 2))
	time.Sleep(6 * time.Second)
}

func (w *workload) delayMessages() {
	w.setFault(w.ListMembers(), &api.SetFaultRequest{LateMessagePercent: 5, LateFlushPercent: 5, LossPercent: 1})
	w.setFault(w.PickFromEachCell(1), &api.SetFaultRequest{NetworkDelay: durationpb.New(800 * time.Millisecond)})
	time.Sleep(5 * time.Second)
}

func (w *workload) setFault(nodes []*cluster.Node, fault *api.SetFaultRequest) {
	w.requireNoError(cluster.SetFault(w.t.Context(), nodes, fault))
}

func (w *workload) toggleReadOnly() {
	w.runCommand("settings", "set", "read_only=true")
	time.Sleep(2 * time.Second)
	w.runCommand("settings", "set", "read_only=false")
}

func (w *workload) replaceNode() {
	members, added := w.ShuffleMembers(), w.startEmptyNode()
	members[0].AllowExit()
	w.runCommand("node", "replace", members[0].Name, added.Address)
	w.SetMembers(append(members[1:len(members):len(members)], added))
	cluster.KillNodes(members[:1])
}

func (w *workload) restartGracefully() {
	cluster.Stop(syscall.SIGTERM, w.ShuffleMembers()[0].Process)
}

// verifyUnderFaults heals the cluster after each fault. It takes a backup at once, while the fault's payments are still in flight.
func (w *workload) verifyUnderFaults(faults []func(), restoredShardCounts ...int) {
	var backups []backup
	w.heal() // It also tells the cells apart.
	w.startProxy()
	w.runClients(func() {
		w.waitForPayments(50)
		w.startFeeds()
		for _, inject := range faults {
			w.waitForPayments(200)
			inject()
			w.heal()
			backups = append(backups, w.takeBackup())
		}
	})
	w.verify()
	w.killAll()
	for _, shardCount := range restoredShardCounts {
		w.verifyRestore(pickRandom(backups...), shardCount)
	}
}

func startDefaultWorkload(t *testing.T, replicaCount, spareNodeCount, shardCount int) *workload {
	c := startCluster(t, "cluster", buildCheckout, cluster.Config{NodeCount: replicaCount + spareNodeCount, ReplicaCount: replicaCount, ShardCount: shardCount})
	c.runCommand("settings", "set", "default_asset="+defaultAsset)
	return startWorkload(c)
}

func TestKillsAndRestore(t *testing.T) {
	w := startDefaultWorkload(t, 5, 0, 4)
	w.verifyUnderFaults([]func(){w.killMinority, w.killAll}, 3)
}

func runWithEveryReplicaCount(t *testing.T, test func(t *testing.T, replicaCount int)) {
	if !*isFullRun {
		t.Skip("needs -full")
	}
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) { test(t, replicaCount) })
	}
}

func TestEveryFault(t *testing.T) {
	runWithEveryReplicaCount(t, func(t *testing.T, replicaCount int) {
		nodeCount := cmp.Or(*fullRunNodeCount, replicaCount+2)
		w := startDefaultWorkload(t, replicaCount, nodeCount-replicaCount, max(12, nodeCount))
		w.verifyUnderFaults([]func(){
			w.delayRebuilds, w.killMinority, w.repeatPauses, w.dropRandomLinks, w.killAll, w.killBeyondMinority, w.delayMessages,
			w.toggleReadOnly, w.wipeMinority, w.replaceNode, w.restartGracefully, w.dropRandomLinks,
		}, 1, 7, 12)
	})
}

func (w *workload) setRetention(retention time.Duration) {
	w.record.Retention = retention
	w.runCommand("settings", "set", fmt.Sprint("idempotency_retention=", retention), fmt.Sprint("request_retention=", retention), "--confirm")
}

// Some shards are down for longer than the retentions, while the others serve and forget.
func TestOutagesBeyondRetention(t *testing.T) {
	runWithEveryReplicaCount(t, func(t *testing.T, replicaCount int) {
		w := startDefaultWorkload(t, replicaCount, 3, 12)
		w.setRetention(3 * time.Second)
		killForLonger := func() {
			w.killBeyondMinority()
			time.Sleep(2 * w.record.Retention)
		}
		w.verifyUnderFaults([]func(){killForLonger, w.repeatPauses, killForLonger, w.dropRandomLinks, w.killAll, killForLonger})
		if w.countAnswers()["failed_precondition"] == 0 {
			t.Error("no resend was refused, expected those after the retention to be")
		}
	})
}
