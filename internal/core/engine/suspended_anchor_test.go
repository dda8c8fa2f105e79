package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// suspendMachines stops the processes of ids and their monotonic clocks for duration.
func (c *cluster) suspendMachines(duration time.Duration, ids ...quorum.NodeID) {
	c.crash(ids...)
	c.Advance(duration)
	for _, id := range ids {
		c.nodes[id].crashed = false
		c.nodes[id].suspendedTime += duration
	}
}

// Nodes 4 and 5 miss the suspension of the anchor, node 1, so their bounds on its clock are too high by more than the hold's timeout.
func TestBoundFromBeforeSuspensionExpiresNoLaterHold(t *testing.T) {
	t.Parallel()
	const suspension, timeout = 30 * time.Second, 25 * time.Second
	isolations := map[string]func(c *paymentCluster){
		"partition":         func(c *paymentCluster) { c.Partition(4, 5) },
		"one-way partition": func(c *paymentCluster) { c.intercept = func(sent frame) bool { return sent.from >= 4 && sent.to <= 3 } },
		"restart in partition": func(c *paymentCluster) {
			c.Partition(4, 5)
			c.restartProcess(4, 5)
		},
	}
	for isolationName, isolate := range isolations {
		for restartName, restarted := range map[string][]quorum.NodeID{"anchor restarts": {1}, "follower restarts": {3}, "majority restarts": {1, 2, 3}} {
			t.Run(isolationName+"/"+restartName, func(t *testing.T) {
				c := startWithHold(t, time.Hour)
				c.Advance(3 * time.Second)
				isolate(c)
				c.Advance(time.Second)
				c.suspendMachines(suspension, 1)
				c.Advance(3 * time.Second)
				c.ExpectStatus(c.submitByKey(c.WaitForLeader(1, 2, 3), c.buildHold("later", timeout)), command.StatusOK)
				c.crash(1, 2, 3)
				c.Advance(settleDelay)
				c.intercept = nil
				c.Heal()
				c.restartProcess(restarted...)
				leader := c.WaitForLeader(append(restarted, 4, 5)...)
				c.Advance(3 * time.Second)
				c.expectCapture(leader, "later")
			})
		}
	}
}

// Nodes 4 and 5 hear the anchor after its suspension, but it does not hear them, so their earlier bounds stay.
func TestUnconfirmedBoundIsNotInherited(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.Advance(3 * time.Second)
	c.intercept = func(sent frame) bool { return sent.from >= 4 && sent.to <= 3 }
	c.Advance(time.Second)
	c.suspendMachines(30*time.Second, 1)
	c.Advance(3 * time.Second)
	c.ExpectStatus(c.submitByKey(c.WaitForLeader(1, 2, 3), c.buildHold("later", 25*time.Second)), command.StatusOK)
	c.intercept = nil
	c.restartWithInheritedClocks(settleDelay, 4, 5)
	c.restartProcess(1, 2, 3)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(3 * time.Second)
	c.expectCapture(leader, "later")
}

// Nodes 4 and 5 never hear the anchor. They follow node 2, and count from the readings that it logs.
func TestLoggedReadingFromBeforeSuspensionExpiresNoLaterHold(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.handOver(1, 2)
	c.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{4, 5})
	c.restartProcess(4, 5)
	c.Advance(recoveryTimeout + 3*time.Second)
	c.suspendMachines(30*time.Second, 1, 2, 3)
	c.Advance(5 * time.Second)
	c.crash(3)
	c.ExpectStatus(c.submitByKey(c.WaitForLeader(2), c.buildHold("later", 25*time.Second)), command.StatusOK)
	c.Advance(settleDelay)
	c.crash(1, 2)
	c.restartProcess(3)
	leader := c.WaitForLeader(4, 5)
	c.Advance(3 * time.Second)
	c.expectCapture(leader, "later")
}

// The survivors' bounds are not used, so the wall time must prevent the late capture.
func TestNoHoldIsCapturedLateAfterPartitionAndOutage(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	c := startPaymentCluster(t)
	c.Partition(4, 5)
	c.Advance(3 * time.Second)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("long", time.Hour)), command.StatusOK)
	c.crash(1, 2, 3)
	c.Advance(timeout)
	c.Heal()
	c.restartProcess(1, 2, 3)
	for end := c.Now + recoveryTimeout + 2*time.Second; c.Now < end; c.Advance(20 * time.Millisecond) {
		for _, id := range allNodes {
			c.submitByKey(id, c.buildPayment(command.Capture, "a"))
		}
	}
	if len(c.credits) > 0 {
		t.Fatal("the hold was captured after its timeout")
	}
	c.expectCapture(c.WaitForLeader(allNodes...), "long")
}

func TestOutageCountsIfOneSurvivorHeardTheAnchor(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	c := startPaymentCluster(t)
	c.Partition(5)
	c.Advance(3 * time.Second)
	deadline := c.Now + timeout
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.crash(1, 2, 3)
	c.Advance(timeout / 2)
	c.Heal()
	c.restartProcess(1)
	c.expectExpiryAt(c.WaitForLeader(1, 4, 5), deadline)
}
