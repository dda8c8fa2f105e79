package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestReadThatStartsAsPeersFallSilentGetsItsWholeRound(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[2].lateNodes = nodeIDs{1, 3, 4, 5}
	c.nodes[2].isUnsettled = true
	replies := c.drop(filter{kind: replica.ReadReply})
	read := c.Submit(2, scripted.BuildGet())
	c.expectPending(read, 800*time.Millisecond)
	replies.release()
	c.ExpectStatus(read, command.StatusOK)
}
