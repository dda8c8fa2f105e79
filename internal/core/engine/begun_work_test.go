package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// submitFrom passes a command of client to node 1, which leads dataShard. A timeout of 0 means no deadline.
func (c *cluster) submitFrom(client engine.ClientID, timeout time.Duration, submitted command.Command) *scripted.Request {
	c.client, c.timeout = client, timeout
	defer func() { c.client, c.timeout = 0, 0 }()
	return c.SubmitToShard(1, dataShard, submitted)
}

// queueWrites submits writeCount writes from each of clientCount clients.
func (c *cluster) queueWrites(clientCount, writeCount int, timeout time.Duration) (writes []*scripted.Request) {
	for range writeCount {
		for client := range clientCount {
			writes = append(writes, c.submitFrom(engine.ClientID(client+1), timeout, c.BuildPut("queued")))
		}
	}
	return writes
}

// buildRejectedCredit returns a credit for a key that is no balance.
func buildRejectedCredit(sequence int) command.Command {
	credit := command.Command{Kind: command.Credit, Key: scripted.Key, Credit: command.CreditArguments{Amount: 1}}
	credit.Credit.Delivery.Sequence = uint64(sequence)
	return credit
}

func countAnswers(requests []*scripted.Request, status command.Status) (count int) {
	for _, request := range requests {
		if request.IsAnswered && request.Status == status {
			count++
		}
	}
	return count
}

func TestBegunWorkGetsMostOfEachIterationAmongManyClients(t *testing.T) {
	t.Parallel()
	const begunCount = 30
	builders := map[string]func(*cluster, int) command.Command{
		"credit": func(_ *cluster, index int) command.Command { return buildRejectedCredit(index) },
		"void": func(c *cluster, index int) command.Command {
			void := command.Command{Kind: command.Void, Key: scripted.Key}
			if err := void.SetIdempotencyKey(fmt.Sprint(index)); err != nil {
				c.T.Fatal(err)
			}
			return void
		},
	}
	for name, build := range builders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startQueueCluster(t)
			for index := range 3 * 64 {
				c.submitFrom(engine.ClientID(index%64), 0, command.Command{Kind: command.Get, Key: scripted.Key})
			}
			var begun []*scripted.Request
			for index := range begunCount {
				begun = append(begun, c.submitFrom(100, 0, build(c, index)))
			}
			leader := c.nodes[1]
			leader.step(nil)
			before := leader.engine.GetStatus().Counters
			leader.step(nil)
			after := leader.engine.GetStatus().Counters
			if writeCount, readCount := after.Writes-before.Writes, after.Reads-before.Reads; writeCount != 3 || readCount != 4 {
				t.Errorf("an iteration started %d requests of the begun work and %d new reads, expected 3 and 4", writeCount, readCount)
			}
			for index, request := range begun {
				if c.WaitForResult(request).Status == command.StatusExhausted {
					t.Fatalf("request %d of the begun work was refused", index)
				}
			}
		})
	}
}

func TestCreditIsNotRefusedForPendingRequests(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t, func(options *engine.Options) { options.MaxPendingRequests = 3 })
	for c.submitFrom(1, 0, c.BuildPut("pending")).Status != command.StatusExhausted {
		continue
	}
	for index := range 3 {
		if c.submitFrom(100, 0, buildRejectedCredit(index)).Status == command.StatusExhausted {
			t.Fatalf("credit %d was refused", index)
		}
	}
}

func TestQueueDelayIsBoundedWithManyClients(t *testing.T) {
	t.Parallel()
	const iterationDuration = 10 * time.Millisecond
	for timeout, maxDelay := range map[time.Duration]time.Duration{0: 300 * time.Millisecond, 160 * time.Millisecond: 40 * time.Millisecond} {
		c := startQueueCluster(t)
		writes := c.queueWrites(1000, 1, timeout)
		for range maxDelay/iterationDuration + 1 {
			c.Now += iterationDuration
			c.stepAll()
		}
		if c.nodes[1].engine.HasBacklog() {
			t.Fatalf("timeout %v: requests are queued after %v", timeout, maxDelay)
		}
		c.WaitUntil("all writes are answered", func() bool {
			return !slices.ContainsFunc(writes, func(write *scripted.Request) bool { return !write.IsAnswered })
		})
		appliedCount, refusedCount := countAnswers(writes, command.StatusOK), countAnswers(writes, command.StatusExhausted)
		if expected := writesPerIteration * int(maxDelay/iterationDuration); appliedCount < expected || appliedCount+refusedCount != len(writes) {
			t.Errorf("timeout %v: %d writes applied and %d refused, expected at least %d and the rest", timeout, appliedCount, refusedCount, expected)
		}
	}
}

func TestWriteThatWaitsPastItsDeadlineIsNotProposed(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	// A hold waits for the next iteration, whose time is known to follow its arrival.
	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.timeout = time.Millisecond
	late := c.submitByKey(1, hold)
	c.timeout = 0
	c.Now += 2 * time.Millisecond
	c.ExpectStatus(late, command.StatusExhausted)
	c.expectBalances(1, "100", "100")
}

func TestRequestAfterItsDeadlineIsNotStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.ExpectStatus(c.submitFrom(1, -time.Millisecond, command.Command{Kind: command.Get, Key: scripted.Key}), command.StatusExhausted)
	c.ExpectStatus(c.submitFrom(1, -time.Millisecond, buildRejectedCredit(0)), command.StatusRejected)
}

func TestProbesWeighAsReads(t *testing.T) {
	t.Parallel()
	c := startQueueCluster(t)
	for range 4 * writesPerIteration {
		c.submitFrom(1, 0, *command.BuildProbe())
	}
	if c.nodes[1].engine.HasBacklog() {
		t.Error("probes of the weight of one iteration are queued")
	}
}

func TestLateWritesLimitOnlyThoseWithAShortTimeout(t *testing.T) {
	t.Parallel()
	const timeout, writeCount = 150 * time.Millisecond, 100
	c := startCluster(t)
	for range 2 {
		late := c.queueWrites(1, writeCount, timeout)
		c.Now += timeout
		c.WaitForResult(late[0])
		c.Advance(time.Millisecond)
	}
	short, long := c.queueWrites(1, writeCount, timeout), c.queueWrites(1, writeCount, 5*time.Second)
	c.ExpectStatus(long[writeCount-1], command.StatusOK)
	if appliedCount := countAnswers(short, command.StatusOK); appliedCount < 32 || countAnswers(short, command.StatusExhausted) == 0 {
		t.Errorf("%d of %d writes with a short timeout were applied, expected at least 32 and refusals", appliedCount, writeCount)
	}
}
