package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *cluster) submitTurn(step command.TurnStep) *scripted.Request {
	return c.Submit(1, command.Command{Kind: command.Turn, Key: scripted.Key, Turn: command.TurnArguments{Step: step}})
}

func (c *cluster) expectBase(turn *scripted.Request, expected string) {
	c.T.Helper()
	if base := c.ExpectStatus(turn, command.StatusOK); string(base.Value) != expected {
		c.T.Fatalf("the base is %q; expected %q", base.Value, expected)
	}
}

func (c *cluster) buildUpdate(base, value string) command.Command {
	put := c.BuildPut(value)
	put.SetBase([]byte(base), true)
	return put
}

// startTurns returns count callers that wait at node 1, in a cluster whose key has the value 0.
func startTurns(t *testing.T, count int) (c *cluster, turns []*scripted.Request) {
	c = startCluster(t)
	c.Put(1, "0")
	c.expectBase(c.submitTurn(command.TurnTry), "0")
	c.ExpectStatus(c.submitTurn(command.TurnTry), command.StatusRejected)
	for range count {
		turns = append(turns, c.submitTurn(command.TurnWait))
	}
	c.Advance(3 * stepInterval)
	if turns[0].IsAnswered {
		t.Fatal("a caller was answered during another's turn")
	}
	c.submitTurn(command.TurnEnd)
	c.Advance(stepInterval)
	if !turns[0].IsAnswered {
		t.Fatal("the end of a turn did not start the next")
	}
	return c, turns
}

func TestTurnsContinueFromUncommittedPutsInArrivalOrder(t *testing.T) {
	t.Parallel()
	c, turns := startTurns(t, 3)
	c.intercept = func(frame) bool { return true }
	values, puts := []string{"0", "1", "2", "3"}, []*scripted.Request{}
	for index, turn := range turns {
		c.expectBase(turn, values[index])
		puts = append(puts, c.Submit(1, c.buildUpdate(values[index], values[index+1])))
	}
	if puts[0].IsAnswered {
		t.Fatal("the first Put was answered with no frame delivered")
	}
	c.intercept = nil
	for _, put := range puts {
		c.ExpectStatus(put, command.StatusOK)
	}
	c.expectValue("3", 1)
}

func TestAbandonedTurnTimesOutAndItsLatePutDisturbsNoOther(t *testing.T) {
	t.Parallel()
	c, turns := startTurns(t, 4)
	c.expectBase(turns[1], "0")
	first := c.Submit(1, c.buildUpdate("0", "1"))
	c.expectBase(turns[2], "1")
	late := c.Submit(1, c.buildUpdate("0", "late"))
	second := c.Submit(1, c.buildUpdate("1", "2"))
	c.expectBase(turns[3], "2")
	c.ExpectStatus(first, command.StatusOK)
	c.ExpectStatus(late, command.StatusRejected)
	c.ExpectStatus(second, command.StatusOK)
}

func TestTurnsRecoverFromAWriteOutOfTurn(t *testing.T) {
	t.Parallel()
	c, turns := startTurns(t, 3)
	c.Submit(1, c.BuildPut("other"))
	first := c.Submit(1, c.buildUpdate("0", "1"))
	c.expectBase(turns[1], "1")
	c.ExpectStatus(first, command.StatusRejected)
	c.Submit(1, c.buildUpdate("1", "2"))
	c.expectBase(turns[2], "other")
}

// The first Put is lost with its leader, and another write gets its index.
func TestUpdateFromAValueThatIsNeverCommittedIsRejected(t *testing.T) {
	t.Parallel()
	c, turns := startTurns(t, 2)
	c.Partition(1)
	c.Submit(1, c.buildUpdate("0", "1"))
	c.expectBase(turns[1], "1")
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.Put(leader, "other")
	c.ExpectStatus(c.Submit(leader, c.buildUpdate("1", "2")), command.StatusRejected)
	c.expectValue("other", leader)
}

func TestEndOfATurnIsALinearizableRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "old")
	c.Partition(1)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	c.expectBase(c.submitTurn(command.TurnTry), "old")
	end := c.submitTurn(command.TurnEnd)
	if c.Advance(3 * time.Second); end.Status.IsDefinite() {
		t.Fatalf("the isolated node answered %v %q; expected a refusal", end.Status, end.Value)
	}
}
