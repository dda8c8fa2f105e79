package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestLeadersReadDoesNotWaitForALaterWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{kind: replica.ReadReply})
	c.drop(filter{kind: replica.AppendReply})
	read := c.Submit(1, scripted.BuildGet())
	c.Submit(1, c.BuildPut("new"))
	replies.release()
	if result := c.ExpectStatus(read, command.StatusOK); string(result.Value) != "old" {
		t.Errorf("the read gave %q, expected \"old\"", result.Value)
	}
}

// Node 2 receives a committed write only after the read, and then becomes the leader without knowing of that commit.
func TestReadFromBeforeTheLeadershipWaitsForEveryWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{kind: replica.Append, from: nodeIDs{1}, to: nodeIDs{2}})
	c.Put(1, "new")
	c.crash(1)
	replies := c.drop(filter{kind: replica.ReadReply})
	read := c.Submit(2, scripted.BuildGet())
	for _, sent := range appends.intercepted {
		sent.Commit = 0
	}
	appends.release()
	acknowledgements := c.drop(filter{kind: replica.AppendReply})
	c.winElection(2)
	replies.release()
	acknowledgements.release()
	c.expectValueOrRefusal("new", read)
}
