package node

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/fault"
)

// runTransfers moves 1 from the first account to each of the others, some of which have another leader.
func (c *testCluster) runTransfers(afterSetup func()) {
	const payeeCount = 20
	for index := range payeeCount + 1 {
		add := buildAdd(buildKey(index))
		add.Add.Delta = payeeCount
		_, err := runCommand(c.t, c.client, add)
		requireNoError(c.t, err)
	}
	afterSetup()
	for index := 1; index <= payeeCount; index++ {
		transfer := &command.Command{Kind: command.Transfer, Key: buildKey(0), RequestID: command.NewRequestID()}
		transfer.Transfer = command.TransferArguments{Destination: buildKey(index), Amount: 1}
		waitUntil(c.t, "the transfer is applied", func() bool {
			result, err := runCommand(c.t, c.client, transfer)
			return err == nil && result.Status == command.StatusOK
		})
		result, err := runCommand(c.t, c.client, buildGet(buildKey(index)))
		if err != nil || string(result.Value) != fmt.Sprint(payeeCount+1) {
			c.t.Fatalf("payee %d has %q and the error %v, expected %d", index, result.Value, err, payeeCount+1)
		}
	}
}

func TestCreditsWithinCellNeedNoRouter(t *testing.T) {
	c := startCluster(t)
	c.runTransfers(func() {
		for _, n := range c.nodes {
			n.Router().Close()
		}
	})
}

func TestCreditPassesCutBetweenLeaders(t *testing.T) {
	c := startCluster(t)
	c.runTransfers(func() {
		source, others := c.findLeader(buildKey(0))
		c.setFaults(source, fault.Settings{DropTo: []quorum.NodeID{others[0].id, others[1].id}})
	})
}
