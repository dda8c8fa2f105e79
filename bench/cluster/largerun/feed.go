package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"bunting.example/wqkv/client"
)

const (
	// comparedKeyCount keys are read after the step, to find changes that are missing at the feed's end.
	comparedKeyCount  = 10_000
	maxViolationCount = 10
	// feedDrainTimeout bounds the wait for the last changes after the step's end.
	feedDrainTimeout = time.Minute
)

// keyState is a key after its last change in the feed.
type keyState struct {
	version uint64
	balance int64
}

// feedChecker finds gaps: each balance must be the key's previous one plus the delta.
type feedChecker struct {
	keys                     map[string]keyState
	changeCount, repeatCount int
	violations               []string
}

// addChange returns false for a repeat, which the feed may deliver.
func (c *feedChecker) addChange(change *client.Change) (isNew bool) {
	previous, isKnown := c.keys[change.Key]
	if isKnown && change.Version <= previous.version {
		c.repeatCount++
		return false
	}
	if isKnown && change.Balance != previous.balance+change.Delta {
		c.addViolation(fmt.Sprintf("change %+v does not follow %+v", *change, previous))
	}
	c.keys[change.Key] = keyState{change.Version, change.Balance}
	c.changeCount++
	return true
}

func (c *feedChecker) addViolation(text string) {
	if len(c.violations) < maxViolationCount {
		c.violations = append(c.violations, text)
	}
}

// compareWithStore requires that the writes to the keys have ended.
func (c *feedChecker) compareWithStore(ctx context.Context, store *client.Client) error {
	var keys []string
	for key := range maps.Keys(c.keys) {
		if len(keys) == comparedKeyCount {
			break
		}
		keys = append(keys, key)
	}
	entries, err := store.BatchGet(ctx, keys)
	for _, entry := range entries {
		balance, _ := entry.GetBalance()
		if balance != c.keys[entry.Key].balance {
			c.addViolation(fmt.Sprintf("%s has the balance %d, but its last change left %+v", entry.Key, balance, c.keys[entry.Key]))
		}
	}
	return err
}

// consumeFeed follows the step's keys until their writes have ended. Its delays include the error between the machines' clocks.
func (m *machine) consumeFeed(ctx context.Context, current *step, start time.Time, observed *observation) error {
	// A write that is sent at the end can commit until its timeout.
	writesEnd := current.getTime(start, current.countSeconds()).Add(operationTimeout)
	ctx, cancel := context.WithDeadline(ctx, writesEnd.Add(feedDrainTimeout))
	defer cancel()
	store, err := client.New(ctx, client.Config{Endpoints: m.listEndpoints(), TLS: m.tls})
	if err != nil {
		return err
	}
	defer store.Close()
	checker, delays := feedChecker{keys: map[string]keyState{}}, newPhaseDelays(current, start)
	request, resumeCount, lastChangeAt := client.WatchRequest{Prefix: current.KeySet + "/"}, 0, time.Now()
	defer func() {
		observed.Violations = checker.violations
		observed.Summary = fmt.Sprintf("%d changes of %d keys, %d repeats, resumed %d times; delay p50 / p99 / max in ms:%s",
			checker.changeCount, len(checker.keys), checker.repeatCount, resumeCount, delays)
	}()
	for ; ; resumeCount++ {
		for response, err := range store.Watch(ctx, request) {
			if ctx.Err() == nil && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted)) {
				break
			} else if err != nil {
				return err
			}
			now := time.Now()
			for index := range response.Changes {
				if checker.addChange(&response.Changes[index]) {
					delays.record(response.Changes[index].Time, now)
					lastChangeAt = now
				}
			}
			if response.Cursor != "" {
				request.Cursor = response.Cursor
			}
			if now.After(writesEnd) && now.Sub(lastChangeAt) > operationTimeout {
				return checker.compareWithStore(ctx, store)
			}
		}
	}
}

// phaseDelays has the delays of the changes, by the phase in which they were made.
type phaseDelays []phaseDelay

type phaseDelay struct {
	name     string
	from, to time.Time
	delaysMs *hdrhistogram.Histogram
}

func newPhaseDelays(current *step, start time.Time) (phases phaseDelays) {
	for _, window := range current.listWindows() {
		delaysMs := hdrhistogram.New(1, stepTimeout.Milliseconds(), 2)
		phases = append(phases, phaseDelay{window.Name, current.getTime(start, window.FromSecond), current.getTime(start, window.ToSecond), delaysMs})
	}
	return phases
}

func (d phaseDelays) record(changedAt, receivedAt time.Time) {
	for index := range d {
		if !changedAt.Before(d[index].from) && changedAt.Before(d[index].to) {
			_ = d[index].delaysMs.RecordValue(max(receivedAt.Sub(changedAt).Milliseconds(), 0)) // no step lasts stepTimeout
		}
	}
}

func (d phaseDelays) String() (text string) {
	for _, current := range d {
		text += fmt.Sprintf("\n    %-12s %d / %d / %d", current.name, current.delaysMs.ValueAtPercentile(50), current.delaysMs.ValueAtPercentile(99), current.delaysMs.Max())
	}
	return text
}
