package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// expectNoTurn ends the open turn, and requires that the next one passes the abandoned callers and goes to remaining.
func (c *cluster) expectNoTurn(abandoned []*scripted.Request, remaining *scripted.Request) {
	c.T.Helper()
	c.submitTurn(command.TurnEnd)
	c.Advance(stepInterval)
	if !remaining.IsAnswered {
		c.T.Fatal("the caller behind the abandoned ones did not get the next turn")
	}
	c.expectBase(remaining, "0")
	for _, turn := range abandoned {
		c.ExpectStatus(turn, command.StatusExhausted)
	}
}

func TestCallerPastItsDeadlineGetsNoTurn(t *testing.T) {
	t.Parallel()
	c, _ := startTurns(t, 1)
	c.timeout = stepInterval
	abandoned := []*scripted.Request{c.submitTurn(command.TurnWait), c.submitTurn(command.TurnWait)}
	c.timeout = 0
	remaining := c.submitTurn(command.TurnWait)
	c.Advance(2 * stepInterval)
	c.expectNoTurn(abandoned, remaining)
}

func TestCallerOfAClosedConnectionGetsNoTurn(t *testing.T) {
	t.Parallel()
	c, _ := startTurns(t, 1)
	c.client = 1
	abandoned := []*scripted.Request{c.submitTurn(command.TurnWait), c.submitTurn(command.TurnWait)}
	c.client = 2
	remaining := c.submitTurn(command.TurnWait)
	c.nodes[1].engine.DropTurnWaiters(1)
	c.expectNoTurn(abandoned, remaining)
}
