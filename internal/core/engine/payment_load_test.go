package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// startBackloggedCluster returns a cluster with the open hold "open", and backlogCount Prepares in flight.
// One more Prepare has been answered, with isCongested as its mark.
func startBackloggedCluster(t *testing.T, backlogCount int, isCongested bool) *paymentCluster {
	c := startAccountCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("open", time.Hour)), command.StatusOK)
	var prepare sentStep
	for index := range backlogCount + 1 {
		transfer := c.buildPayment(command.Transfer, fmt.Sprint(index))
		transfer.Transfer.Amount = 1
		c.submitByKey(1, transfer)
		prepare = c.takeStep(command.Prepare)
	}
	prepare.complete(command.Result{Status: command.StatusRejected, Reason: command.ReasonDestinationNotFound, IsCongested: isCongested})
	return c
}

func (c *paymentCluster) expectOverloadRefusal(write command.Command) {
	c.T.Helper()
	result := c.ExpectStatus(c.submitByKey(1, write), command.StatusExhausted)
	if result.Refusal != command.RefusalQueueFull || len(c.steps) != 0 {
		c.T.Fatalf("the result is %+v after %d further steps, expected queue_full after none", result, len(c.steps))
	}
}

func TestBacklogOfStepsRefusesNewWorkBeforeCaptures(t *testing.T) {
	t.Parallel()
	c := startBackloggedCluster(t, 12, true)
	c.expectOverloadRefusal(c.buildPayment(command.Transfer, "new"))
	c.expectOverloadRefusal(c.buildHold("new", time.Hour))
	c.ExpectStatus(c.submitByKey(1, c.buildHold("open", time.Hour)), command.StatusOK)
	c.submitByKey(1, c.buildPayment(command.Capture, "open"))
	c.takeStep(command.Prepare)
}

func TestLongBacklogOfStepsRefusesCaptureAndNoVoid(t *testing.T) {
	t.Parallel()
	c := startBackloggedCluster(t, 40, true)
	c.expectOverloadRefusal(c.buildPayment(command.Capture, "open"))
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "open")), command.StatusOK)
}

func TestSlowStepsWithoutMarksRefuseNothing(t *testing.T) {
	t.Parallel()
	c := startBackloggedCluster(t, 40, false)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("new", time.Hour)), command.StatusOK)
	c.submitByKey(1, c.buildPayment(command.Transfer, "other"))
	c.takeStep(command.Prepare)
}

func TestPaymentsWeighAsTheWritesThatTheyCause(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		legCount, writeCount int
		holdTimeoutMs        int64
	}{{1, 1, 0}, {1, 3, 1000}, {2, 5, 0}} {
		c := startQueueCluster(t)
		transfer := c.BuildWrite(command.Transfer)
		transfer.Transfer.HoldTimeoutMs = test.holdTimeoutMs
		legs := slices.Repeat([]command.Leg{{From: []byte("from"), To: []byte("to"), Amount: 1}}, test.legCount)
		if err := transfer.SetLegs(legs); err != nil {
			t.Fatal(err)
		}
		startedCount := -1
		for ; !c.nodes[1].engine.HasBacklog(); startedCount++ {
			c.submitFrom(1, 0, transfer)
		}
		expected := (writesPerIteration + test.writeCount - 1) / test.writeCount
		if startedCount != expected {
			t.Errorf("%+v: one iteration has started %d payments, expected %d", test, startedCount, expected)
		}
	}
}
