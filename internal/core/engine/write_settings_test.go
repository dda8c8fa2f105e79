package engine_test

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// changeSettings gives the next map to the nodes with ids. The others keep the one that they have.
func (c *paymentCluster) changeSettings(change func(*placement.Settings), ids ...quorum.NodeID) {
	next := *c.clusterMap
	next.Version++
	change(&next.Settings)
	c.clusterMap = &next
	c.sendMap(ids...)
}

func (c *paymentCluster) expectFirstSendRefusal(leader quorum.NodeID, write command.Command) {
	c.T.Helper()
	result := c.ExpectStatus(c.submitByKey(leader, write), command.StatusInvalid)
	if !strings.Contains(result.Message, "first_sent_at is required") {
		c.T.Fatalf("the refusal is %q, expected one that names first_sent_at", result.Message)
	}
}

func TestReadOnlyRefusesOnlyNewWrites(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	add := c.buildKeyedIncrement("add")
	first := c.ExpectStatus(c.submitByKey(1, add), command.StatusOK)
	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)

	c.changeSettings(func(settings *placement.Settings) { settings.IsReadOnly = true }, allNodes...)
	for _, kind := range []command.Kind{command.Put, command.Delete, command.Add, command.Transfer} {
		result := c.ExpectStatus(c.submitByKey(1, c.buildPayment(kind, "new")), command.StatusUnavailable)
		if result.Refusal != command.RefusalReadOnly {
			t.Errorf("a new %v got the refusal %v, expected read_only", kind, result.Refusal)
		}
	}
	if resent := c.ExpectStatus(c.submitByKey(1, add), command.StatusOK); resent.Version != first.Version {
		t.Errorf("the resend got version %d, expected %d", resent.Version, first.Version)
	}
	c.finishDelivery(c.buildPayment(command.Capture, "hold"), 1)
	c.expectReason(c.submitByKey(1, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
	c.expectBalances(3, "71", "130")

	c.changeSettings(func(settings *placement.Settings) { settings.IsReadOnly = false }, allNodes...)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("new")), command.StatusOK)
}

func TestRequiredFirstSendRefusesOnlyNewUndatedWrites(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("earlier")), command.StatusOK)
	hold := c.buildPayment(command.Transfer, "hold")
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.Advance(time.Second)

	c.changeSettings(func(settings *placement.Settings) { settings.RequiresFirstSend = true }, allNodes...)
	write := c.buildKeyedIncrement("new")
	c.expectFirstSendRefusal(1, write)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("earlier")), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "hold")), command.StatusOK)
	withRequestID := write
	withRequestID.Flags &^= command.FlagIdempotencyKey
	withRequestID.RequestID = command.BuildRequestID(c.getUnixMs(), 0, 1)
	withRequestID.Add.Delta = 0
	c.ExpectStatus(c.submitByKey(1, withRequestID), command.StatusOK)
	write.FirstSentMs = c.getUnixMs()
	if result := c.ExpectStatus(c.submitByKey(1, write), command.StatusOK); result.Balance != 102 {
		t.Errorf("the balance is %d after two writes, expected 102", result.Balance)
	}
}

func TestLeaderWithOlderMapAppliesNoForgottenWriteAgain(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5, freezeEachRecord)
	c.changeSettings(func(settings *placement.Settings) {
		settings.IdempotencyRetention = placement.UnlimitedRetention
		settings.RequestRetention = time.Hour
	}, allNodes...)
	undated := c.buildKeyedIncrement("undated")
	dated := c.buildDatedIncrement("dated")
	identified := c.buildAddToSource(10)
	for _, write := range []command.Command{undated, dated, identified} {
		c.ExpectStatus(c.submitByKey(1, write), command.StatusOK)
	}

	c.changeSettings(func(settings *placement.Settings) {
		settings.IdempotencyRetention = 10 * time.Second
		settings.RequestRetention = 10 * time.Second
		settings.RequiresFirstSend = true
	}, 1)
	c.waitForIdempotencyExpiry()
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.expectFirstSendRefusal(leader, undated)
	c.ExpectStatus(c.submitByKey(leader, dated), command.StatusExpired)
	c.ExpectStatus(c.submitByKey(leader, identified), command.StatusExpired)
	if balance := c.readBalance(leader, c.from); balance != "112" {
		t.Errorf("the balance is %s after three writes, expected 112", balance)
	}
}
