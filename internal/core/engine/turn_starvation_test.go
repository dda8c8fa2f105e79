package engine_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// updater increments the key in a closed loop. Each Put reaches the leader turnDuration after its base was sent.
type updater struct {
	client                   engine.ClientID
	turnDuration, putAt      time.Duration
	turn, put                *scripted.Request
	appliedCount             int
	appliedAt, longestUpdate time.Duration
}

func (u *updater) runStep(c *cluster) {
	c.client, u.longestUpdate = u.client, max(u.longestUpdate, c.Now-u.appliedAt)
	switch {
	case u.put != nil:
		if u.put.IsAnswered {
			if u.put.Status == command.StatusOK {
				u.appliedCount, u.appliedAt = u.appliedCount+1, c.Now
			}
			u.turn, u.put, u.putAt = nil, nil, 0
		}
	case u.turn == nil:
		u.turn = c.submitTurn(command.TurnTry)
	case !u.turn.IsAnswered:
	case u.turn.Status == command.StatusRejected:
		u.turn = c.submitTurn(command.TurnWait)
	case u.putAt == 0:
		u.putAt = c.Now + u.turnDuration
	case c.Now >= u.putAt:
		balance, err := strconv.Atoi(string(u.turn.Value))
		if err != nil {
			c.T.Fatal(err)
		}
		u.put = c.Submit(1, c.buildUpdate(string(u.turn.Value), strconv.Itoa(balance+1)))
	}
}

// expectNoStarvation runs and returns an updater per element of turnDurations, and an Add per addInterval unless that is 0.
func expectNoStarvation(t *testing.T, addInterval time.Duration, turnDurations ...time.Duration) []*updater {
	const callTimeout = 5 * time.Second
	c := startCluster(t)
	c.Put(1, "0")
	var updaters []*updater
	for index, duration := range turnDurations {
		updaters = append(updaters, &updater{client: engine.ClientID(index), turnDuration: duration, appliedAt: c.Now})
	}
	var adds []*scripted.Request
	for endAt := c.Now + 2*callTimeout; c.Now < endAt; c.Advance(stepInterval) {
		for _, current := range updaters {
			current.runStep(c)
		}
		if addInterval > 0 && c.Now%addInterval == 0 {
			add := c.BuildWrite(command.Add)
			add.Delta, add.MaxBalance = 1, command.NoMaxBalance
			adds = append(adds, c.Submit(1, add))
		}
	}
	for _, add := range adds {
		c.ExpectStatus(add, command.StatusOK)
	}
	balance := len(adds)
	for index, current := range updaters {
		if current.longestUpdate >= callTimeout {
			t.Errorf("updater %d needs turns of %v, and committed nothing for %v", index, current.turnDuration, current.longestUpdate)
		}
		if balance += current.appliedCount; current.put != nil && c.WaitForResult(current.put).Status == command.StatusOK {
			balance++
		}
	}
	c.expectValue(strconv.Itoa(balance), 1)
	return updaters
}

func TestDistantUpdaterCommitsBesideNearOne(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) { expectNoStarvation(t, 0, duration, time.Millisecond) })
	}
}

func TestManyDistantUpdatersAllCommit(t *testing.T) {
	expectNoStarvation(t, 0, slices.Repeat([]time.Duration{30 * time.Millisecond}, 60)...)
}

func TestFastUpdatersWaitForOneOfManySlowTurns(t *testing.T) {
	for slowDuration, slowCount := range map[time.Duration]int{800 * time.Millisecond: 4, 300 * time.Millisecond: 10} {
		t.Run(slowDuration.String(), func(t *testing.T) {
			fastDurations := []time.Duration{time.Millisecond, time.Millisecond, 20 * time.Millisecond}
			updaters := expectNoStarvation(t, 0, append(slices.Repeat([]time.Duration{slowDuration}, slowCount), fastDurations...)...)
			for _, fast := range updaters[slowCount:] {
				if limit := 2 * slowDuration; fast.longestUpdate > limit {
					t.Errorf("an updater with turns of %v committed nothing for %v, expected at most %v", fast.turnDuration, fast.longestUpdate, limit)
				}
			}
		})
	}
}

func TestTurnIsExtendedOnlyForTheClientThatNeededIt(t *testing.T) {
	c := startCluster(t)
	c.Put(1, "0")
	slow := &updater{client: 1, turnDuration: 500 * time.Millisecond}
	for ; slow.appliedCount < 4; c.Advance(stepInterval) {
		slow.runStep(c)
	}
	c.client = 2
	c.expectBase(c.submitTurn(command.TurnTry), "4")
	next := c.submitTurn(command.TurnWait)
	if c.Advance(100 * time.Millisecond); !next.IsAnswered {
		t.Error("the abandoned turn of client 2 has lasted 100 ms, expected the minimum duration")
	}
}

func TestUpdatersCommitBesideAdds(t *testing.T) {
	for _, addInterval := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		for _, durations := range [][]time.Duration{{time.Millisecond}, {40 * time.Millisecond}, {time.Millisecond, time.Millisecond, 400 * time.Millisecond}} {
			t.Run(fmt.Sprint(addInterval, durations), func(t *testing.T) { expectNoStarvation(t, addInterval, durations...) })
		}
	}
}
