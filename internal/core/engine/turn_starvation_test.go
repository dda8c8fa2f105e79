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
	turnDuration, putAt      time.Duration
	turn, put                *scripted.Request
	appliedCount             int
	appliedAt, longestUpdate time.Duration
}

func (u *updater) runStep(c *cluster) {
	u.longestUpdate = max(u.longestUpdate, c.Now-u.appliedAt)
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

// expectNoStarvation runs an updater per element of turnDurations, and an Add per addInterval unless that is 0.
func expectNoStarvation(t *testing.T, addInterval time.Duration, turnDurations ...time.Duration) {
	const callTimeout = 5 * time.Second
	c := startCluster(t)
	c.Put(1, "0")
	var updaters []*updater
	for _, duration := range turnDurations {
		updaters = append(updaters, &updater{turnDuration: duration, appliedAt: c.Now})
	}
	var adds []*scripted.Request
	for endAt := c.Now + 2*callTimeout; c.Now < endAt; c.Advance(stepInterval) {
		for _, current := range updaters {
			current.runStep(c)
		}
		if addInterval > 0 && c.Now%addInterval == 0 {
			add := c.BuildWrite(command.Add)
			add.Add.Delta, add.Add.MaxBalance = 1, command.NoMaxBalance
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
}

func TestDistantUpdaterCommitsBesideNearOne(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) { expectNoStarvation(t, 0, duration, time.Millisecond) })
	}
}

func TestManyDistantUpdatersAllCommit(t *testing.T) {
	t.Parallel()
	expectNoStarvation(t, 0, slices.Repeat([]time.Duration{30 * time.Millisecond}, 60)...)
}

func TestNewSlowClientCommitsInItsFirstTurn(t *testing.T) {
	t.Parallel()
	const turnDuration = 100 * time.Millisecond
	c := startCluster(t)
	c.Put(1, "0")
	// The fast updater takes over each turn that expires.
	fast := &updater{turnDuration: time.Millisecond}
	for client := engine.ClientID(1); client < 50; client++ {
		for slow := (&updater{turnDuration: turnDuration}); slow.appliedCount == 0; c.Advance(stepInterval) {
			if client > 1 && slow.put != nil && slow.put.IsAnswered && slow.put.Status != command.StatusOK {
				t.Fatalf("the first Put of client %d has status %v, expected OK", client, slow.put.Status)
			}
			c.client = client
			slow.runStep(c)
			c.client = 0
			fast.runStep(c)
		}
	}
}

func TestUpdatersCommitBesideAdds(t *testing.T) {
	t.Parallel()
	for _, addInterval := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
		for _, durations := range [][]time.Duration{{time.Millisecond}, {40 * time.Millisecond}, {time.Millisecond, time.Millisecond, 400 * time.Millisecond}} {
			t.Run(fmt.Sprint(addInterval, durations), func(t *testing.T) { expectNoStarvation(t, addInterval, durations...) })
		}
	}
}

func TestFastUpdaterWaitsForOneSlowTurn(t *testing.T) {
	t.Parallel()
	const slowCount, slowDuration = 10, 400 * time.Millisecond
	c := startCluster(t)
	c.Put(1, "0")
	updaters := []*updater{{turnDuration: time.Millisecond, appliedAt: c.Now}}
	for range slowCount {
		updaters = append(updaters, &updater{turnDuration: slowDuration, appliedAt: c.Now})
	}
	for endAt := c.Now + 12*time.Second; c.Now < endAt; c.Advance(stepInterval) {
		for index, current := range updaters {
			c.client = engine.ClientID(index + 1)
			current.runStep(c)
		}
	}
	if longest := updaters[0].longestUpdate; longest > 3*slowDuration {
		t.Errorf("the fast updater committed nothing for %v, expected at most %v", longest, 3*slowDuration)
	}
	for index, slow := range updaters[1:] {
		if slow.appliedCount < 2 {
			t.Errorf("the slow updater %d committed %d times, expected at least 2", index, slow.appliedCount)
		}
	}
}
