package sim

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	injection "bunting.example/wqkv/internal/daemon/fault"
)

func (c *cluster) startHold(timeout time.Duration) *payment {
	amount := int64(len(c.payments) + 1)
	started := &payment{to: c.keys[1], startTime: c.now}
	started.operation = c.newCheckedOperation(c.keys[0], command.Command{
		Kind: command.Transfer, RequestID: command.BuildRequestID(c.readClientClockMs(), 1, uint64(amount)),
		Transfer: command.TransferArguments{
			Destination:   started.to.name,
			Amount:        amount,
			MinBalance:    -1e9,
			HoldTimeoutMs: timeout.Milliseconds(),
		},
	}, started.checkTransferAnswer)
	c.payments, c.paymentsByID[started.command.RequestID] = append(c.payments, started), started
	c.sendWithRetries(started.operation, pick(c.random, c.nodes...))
	return started
}

func (c *cluster) handOverToAnyNode() {
	if p := c.findLeader(c.keys[0].shard); p != nil {
		target := pick(c.random, c.nodes...).id
		p.post(func() { _ = p.engine.InspectReplica(c.keys[0].shard.id).HandOverTo(target) }) // a refusal only skips one change
	}
}

// restartInTurn restarts one node after another, each once the previous one has recovered.
func (c *cluster) restartInTurn(index int, mode stopMode) {
	p := c.nodes[index%len(c.nodes)].process
	if mode == cleanShutdown {
		p.post(p.engine.BeginShutdown)
	}
	c.schedule(150*millisecond, func() {
		p.stop(mode)
		c.schedule(100*millisecond, p.boot)
		c.schedule(time.Second, func() { c.restartInTurn(index+1, mode) })
	})
}

func TestLeaderChangesDelayNoExpiry(t *testing.T) {
	const longTimeout = 5 * time.Minute
	for name, inject := range map[string]func(*cluster){
		"handovers":         func(c *cluster) { c.repeatWhileInjecting(30*millisecond, c.handOverToAnyNode) },
		"graceful restarts": func(c *cluster) { c.restartInTurn(0, cleanShutdown) },
		"power losses":      func(c *cluster) { c.restartInTurn(0, powerLoss) },
		"stalls": func(c *cluster) {
			for _, n := range c.nodes {
				n.startStalls(injection.StallPattern{Percent: 10, Duration: injection.DurationRange{Min: 100 * millisecond, Max: time.Second}})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(1, nil)
			err := c.catchViolation(func() {
				s := buildProductionScenario(5, 5, 1)
				s.keyCount, s.networkLatency = 2, 4*millisecond
				c.start(s)
				c.startLivenessCheck(c.keys[0], quorum.Write, ^nodeSet(0)) // it creates the account
				c.runFor(time.Second)
				long := c.startHold(longTimeout)
				c.runFor(time.Second)
				c.isInjecting = true
				inject(c)
				// Short holds make every leader log the clock, so that a loss per change adds up.
				c.repeatWhileInjecting(2*time.Second, func() { c.startHold(2 * time.Second) })
				c.hasClockJumped = true
				c.repeatWhileInjecting(5*time.Second, func() { pick(c.random, c.nodes...).clockOffsetMs = pick[int64](c.random, -20_000, 20_000) })
				c.repeatWhileInjecting(100*millisecond, c.checkExpiryLag)
				c.runUntil(2*longTimeout, func() string {
					if long.phase != phaseExpired {
						return "the long hold has not expired"
					}
					return ""
				})
				termCount := len(c.keys[0].shard.leaders)
				if t.Logf("the hold expired %v late, after %d leaders", c.now-long.heldAt-longTimeout, termCount); termCount < 10 {
					t.Errorf("the shard had %d leaders, expected at least 10", termCount)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
