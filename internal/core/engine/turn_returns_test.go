package engine_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const initialReturnBalance = 1_000_000

// startReturnCluster returns a cluster whose payments are from the key of an updater.
func startReturnCluster(t *testing.T) *paymentCluster {
	c := &paymentCluster{cluster: createCluster(t), from: scripted.Key, to: []byte("missing")}
	c.clusterMap.IdempotencyRetention = idempotencyRetention
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.Put(1, strconv.Itoa(initialReturnBalance))
	return c
}

// refuseCredits answers the credits in flight as their destination would.
func (c *paymentCluster) refuseCredits() {
	for _, credit := range c.credits {
		credit.complete(command.Result{Status: command.StatusRejected, Reason: command.ReasonDestinationNotFound})
	}
	c.credits = nil
}

// runPayments runs updaters beside a payment every 2 ms, and returns the payments. They are holds unless holdTimeout is 0.
func (c *paymentCluster) runPayments(duration, holdTimeout time.Duration, updaters ...*updater) (payments []*scripted.Request) {
	for endAt := c.Now + duration; c.Now < endAt; c.Advance(stepInterval) {
		for _, current := range updaters {
			current.runStep(c.cluster)
		}
		if c.Now%(10*time.Millisecond) == 0 { // the refusals would arrive in the next turn
			c.refuseCredits()
		}
		if c.Now%(2*time.Millisecond) == 0 {
			// Different timeouts spread the expiries of the holds that one turn has delayed.
			payment := c.buildHold(fmt.Sprint(c.Now), holdTimeout*time.Duration(8+len(payments)%8)/8)
			payments = append(payments, c.submitByKey(1, payment))
		}
	}
	return payments
}

func (c *paymentCluster) waitForReturns(leader quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil("all money has returned", func() bool {
		c.refuseCredits()
		stats := c.getStatus(leader).Store.Payments
		return stats.HoldCount+stats.TransitCount == 0
	})
}

func TestUpdatersCommitBesideReturns(t *testing.T) {
	const callTimeout = 5 * time.Second
	for _, holdTimeout := range []time.Duration{0, 500 * time.Millisecond} {
		for _, durations := range [][]time.Duration{{100 * time.Millisecond}, {time.Millisecond, 400 * time.Millisecond}} {
			t.Run(fmt.Sprint(holdTimeout, durations), func(t *testing.T) {
				c := startReturnCluster(t)
				var updaters []*updater
				for _, duration := range durations {
					updaters = append(updaters, &updater{turnDuration: duration, appliedAt: c.Now})
				}
				payments := c.runPayments(callTimeout+time.Second, holdTimeout, updaters...)
				c.Advance(time.Second)
				c.waitForReturns(1)
				expectedStatus, balance := command.StatusOK, initialReturnBalance
				if holdTimeout == 0 {
					expectedStatus = command.StatusRejected
				}
				for _, payment := range payments {
					c.ExpectStatus(payment, expectedStatus)
				}
				for index, current := range updaters {
					if current.longestUpdate >= callTimeout/2 {
						t.Errorf("updater %d needs turns of %v, and committed nothing for %v", index, current.turnDuration, current.longestUpdate)
					}
					if balance += current.appliedCount; current.put != nil && c.WaitForResult(current.put).Status == command.StatusOK {
						balance++
					}
				}
				c.expectValue(strconv.Itoa(balance), 1)
			})
		}
	}
}

// More holds expire during each turn than one tick releases.
func TestLongTurnsDelayExpiryByOneTurn(t *testing.T) {
	const turnDuration, maxLag = 800 * time.Millisecond, 1100 * time.Millisecond
	c := startReturnCluster(t)
	updaters := []*updater{{turnDuration: turnDuration}, {turnDuration: turnDuration}}
	otherHold := c.buildHold("other", 6*time.Second)
	otherHold.Key = []byte("other")
	put := c.BuildPut("100")
	put.Key = otherHold.Key
	c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, otherHold), command.StatusOK)
	for endAt := c.Now + 6100*time.Millisecond; c.Now < endAt; {
		c.runPayments(50*time.Millisecond, 300*time.Millisecond, updaters...)
		if lag := c.getStatus(1).ExpiryLag; lag > maxLag {
			t.Fatalf("a hold has been due for %v, expected at most %v", lag, maxLag)
		}
	}
	if balance := c.readBalance(1, otherHold.Key); balance != "100" {
		t.Fatalf("the key without turns has %s after its hold's timeout, expected 100", balance)
	}
	if updaters[0].appliedCount == 0 || updaters[1].appliedCount == 0 {
		t.Fatalf("the updaters committed %d and %d times, expected both to commit", updaters[0].appliedCount, updaters[1].appliedCount)
	}
}

func TestNextLeaderProposesDeferredReleases(t *testing.T) {
	c := startReturnCluster(t)
	slow := &updater{turnDuration: 400 * time.Millisecond}
	endAt := c.Now + 10*time.Second
	for slow.appliedCount < 2 || slow.putAt == 0 || slow.put != nil || slow.putAt-c.Now > 100*time.Millisecond {
		c.runPayments(10*time.Millisecond, 100*time.Millisecond, slow)
		if c.Now > endAt {
			t.Fatalf("the updater committed %d times, expected 2", slow.appliedCount)
		}
	}
	if c.getStatus(1).Store.Payments.HoldCount == 0 {
		t.Fatal("no Release is deferred late in a turn")
	}
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.waitForReturns(leader)
	c.expectValue(strconv.Itoa(initialReturnBalance+slow.appliedCount), leader)
}

// A Refund that waited for a turn would hold the floor of its link, and so stop the transfers of other keys.
func TestRefundDoesNotWaitForTurn(t *testing.T) {
	c := startReturnCluster(t)
	slow := &updater{turnDuration: 800 * time.Millisecond}
	c.runPayments(4*time.Second, 0, slow)
	slow.longestUpdate = 0
	// The destination is silent, so the next turns start with its credits unanswered.
	c.submitByKey(1, c.buildHold("unanswered", 0))
	for endAt := c.Now + 4*time.Second; c.Now < endAt; c.Advance(stepInterval) {
		slow.runStep(c.cluster)
	}
	if slow.longestUpdate > 1200*time.Millisecond {
		t.Errorf("an Update of 800 ms took %v beside a silent destination, expected at most 1.2 s", slow.longestUpdate)
	}
	startedAt := c.Now
	c.waitForReturns(1)
	if duration := c.Now - startedAt; duration > 200*time.Millisecond {
		t.Errorf("the refunds took %v, expected at most 200 ms", duration)
	}
}
