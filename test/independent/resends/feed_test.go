package resends

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// mirror is a consumer that keeps every balance. It starts again with a snapshot whenever its cursor is refused.
type mirror struct {
	cluster *testCluster
	request *api.WatchRequest

	mutex sync.Mutex
	// latest has each key's last change since the snapshot began.
	latest                    map[string]*api.Change
	changeCount, refusalCount int
}

// applyResponse stops at the first change that does not continue its key's balance.
func (m *mirror) applyResponse(response *api.WatchResponse) (isConsistent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range response.Changes {
		previous := m.latest[change.Key]
		if previous != nil && change.Version <= previous.Version {
			continue
		}
		if previous != nil && previous.GetBalance()+change.Delta != change.GetBalance() {
			m.cluster.t.Errorf("the feed has %v after %v", change, previous)
			return false
		}
		m.latest[change.Key] = change
		m.changeCount++
	}
	if response.Cursor != "" {
		m.request = &api.WatchRequest{Cursor: response.Cursor}
	}
	return true
}

func (m *mirror) restart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latest = map[string]*api.Change{}
	m.request = &api.WatchRequest{WithSnapshot: true}
}

// consumeFeed pauses for up to maxPause between its streams.
func (m *mirror) consumeFeed(ctx context.Context, maxPause time.Duration) {
	for ; ctx.Err() == nil && !m.cluster.t.Failed(); time.Sleep(rand.N(maxPause)) {
		streamContext, cancel := context.WithTimeout(ctx, rand.N(3*time.Second))
		err := m.cluster.ShuffleMembers()[0].Connection.Watch(streamContext, m.request, m.applyResponse)
		cancel()
		if errors.Is(err, driver.ErrWatchRefused) {
			m.refusalCount++
			m.restart()
		}
	}
}

// compareBalances requires that no client writes.
func (m *mirror) compareBalances(l *ledger) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := range l.balances {
		if m.latest[key].GetBalance() != l.balances[key] {
			return fmt.Errorf("the feed ends with %v for %s, expected the balance %d", m.latest[key], key, l.balances[key])
		}
	}
	return nil
}

// A feed has no silent gap while history expires, or is turned off and on.
func TestFeedAcrossRetentionChanges(t *testing.T) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		c := startCluster(t, newConfig(t, "cluster", replicaCount))
		l := c.openLedger("payments")
		ctx, cancel := context.WithCancel(t.Context())
		var consumers sync.WaitGroup
		defer consumers.Wait()
		defer cancel()
		var mirrors []*mirror
		for _, maxPause := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
			m := &mirror{cluster: c}
			m.restart()
			mirrors = append(mirrors, m)
			consumers.Go(func() { m.consumeFeed(ctx, maxPause) })
		}
		for _, retention := range []string{"1s", "2s", "24h"} {
			l.runUnderLoad(func() {
				c.runCommand("settings", "set", "history_retention="+retention, "--confirm")
				l.writePayments(500)
				time.Sleep(3 * time.Second)
				cluster.KillNodes(c.PickMinority())
				c.runCommand("settings", "set", "history_retention=off", "--confirm")
				l.writePayments(rand.N(50))
				c.runCommand("settings", "set", "history_retention="+retention)
				c.heal()
				time.Sleep(3 * time.Second)
				cluster.KillNodes(c.ListMembers())
				c.heal()
				l.writePayments(500)
			})
			l.verify()
			for _, m := range mirrors {
				c.waitUntil(func() error { return m.compareBalances(l) })
			}
		}
		cancel()
		consumers.Wait()
		for _, m := range mirrors {
			t.Logf("a consumer applied %d changes, and was refused %d times", m.changeCount, m.refusalCount)
			if m.refusalCount == 0 {
				t.Error("a consumer was never refused, although history was off")
			}
		}
	})
}
