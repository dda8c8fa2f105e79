package sim

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// TestRouterClassifiesWritesUnderLinkFaults concentrates on the faults that leave a write in doubt, so that few seeds catch the router's mutants.
func TestRouterClassifiesWritesUnderLinkFaults(t *testing.T) {
	names := []string{"client connections reset", "partial partition", "pause", "crash of one node", "disk stall", "message kind filtered", "graceful restart", "resource limit"}
	runDirectedSeeds(t, 40, func(c *cluster) {
		s := drawScenario(c.random)
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(names, f.name) })
		s.clientCount, s.routerCount, s.readPercent, s.requestInterval = 0, 3, 30, 10*millisecond
		s.faultDuration, s.faultInterval = 2*time.Second, 50*millisecond
		c.start(s)
		c.runFaultPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "router: write reported as never applied", "router: unknown write resent")
}

// The leader logs a write and answers unknown. Every later attempt is refused, and the entry commits after the call.
func TestWriteOfALeaderWithoutQuorumStaysUnknown(t *testing.T) {
	c := newCluster(1, nil)
	s := drawScenario(c.random)
	s.clientCount, s.routerCount, s.paymentInterval = 0, 0, 0
	if err := c.catchViolation(func() {
		c.start(s)
		client, target := c.newRouter(c.nodes[0], nil, time.Minute), c.keys[0]
		c.startRouterLivenessCheck(client, target, livenessCommands[quorum.Write])
		c.runFor(2 * time.Second)
		c.filters = []*messageFilter{{kind: replica.AppendReply, receivers: ^nodeSet(0)}}
		write, status := c.newOperation(target, livenessCommands[quorum.Write]), command.StatusOK
		c.callRouter(client, write, 10*time.Second, func(result *command.Result) { status = result.Status })
		c.runFor(10 * time.Second)
		c.filters = nil
		c.runConvergencePhase()
		if status != command.StatusUnknown || write.committedAt == 0 {
			failf("the write ended as %v with commit timestamp %d; expected unknown and committed", status, write.committedAt)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
