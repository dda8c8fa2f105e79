package core

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// countAttempts runs reads at the given interval for duration, and returns how many requests each member got.
func (f *fixture) countAttempts(interval, duration time.Duration) (counts []int) {
	for _, link := range f.links {
		link.requestCount = 0
	}
	for end := f.now + duration; f.now < end; f.runFor(interval) {
		f.core.Submit(testShard, &command.Command{Kind: command.Get, Key: []byte("key")}, Options{Timeout: time.Second}, f.now, func(*command.Result) {})
	}
	for _, link := range f.links {
		counts = append(counts, link.requestCount)
	}
	return counts
}

func TestHotShardIsReadFromItsMembersByCapacity(t *testing.T) {
	f := newFixture(t)
	f.clusterMap.FindNode(f.links[1].conn.session.id).Capacity = 5
	if counts := f.countAttempts(50*time.Millisecond, 2*time.Second); counts[0] != 40 {
		t.Fatalf("at 20 reads/s the members got %v; expected all 40 at the leader", counts)
	}
	f.countAttempts(time.Millisecond, 2*readRateInterval)
	counts := f.countAttempts(time.Millisecond, time.Second)
	for index, count := range counts {
		if expected := 100 * f.clusterMap.FindNode(f.links[index].conn.session.id).Capacity; count < expected/2 || count > 2*expected {
			t.Errorf("at 1,000 reads/s member %d got %d of %v; expected about %d", index, count, counts, expected)
		}
	}
	f.links[1].latency = 2 * time.Millisecond
	if slowed := f.countAttempts(time.Millisecond, time.Second); slowed[1] > counts[1]*2/3 {
		t.Errorf("the slowed member 1 got %d reads, and %d before; expected at most two thirds", slowed[1], counts[1])
	}
}

func TestWeakMembersShareOnlyAVeryHotShard(t *testing.T) {
	f := newFixture(t)
	for index, capacity := range []int{7, 7, 7, 3, 3, 3} {
		f.clusterMap.FindNode(f.links[index].conn.session.id).Capacity = capacity
	}
	f.countAttempts(10*time.Millisecond, 2*readRateInterval)
	if counts := f.countAttempts(10*time.Millisecond, time.Second); slices.Min(counts[:3]) < 10 || slices.Max(counts[3:]) > 0 {
		t.Errorf("at 100 reads/s the members got %v; expected about 33 at each strong member and none at the others", counts)
	}
	f.countAttempts(time.Millisecond, 2*readRateInterval)
	if counts := f.countAttempts(time.Millisecond, time.Second); slices.Min(counts) < 50 {
		t.Errorf("at 1,000 reads/s the members got %v; expected about 100 at each weak member", counts)
	}
}

func TestReadsAvoidALeaderThatStallsRepeatedly(t *testing.T) {
	const interval = 50 * time.Millisecond
	f := newFixture(t)
	f.expectNotFound()
	leader, successor := f.links[0], f.links[1]
	f.core.partitions[testShard].routes[0].successor = successor.conn.session
	for range 2 {
		leader.latency = 50 * time.Millisecond
		f.expectNotFound()
		leader.latency = time.Millisecond
		f.countAttempts(interval, minSlowDuration+4*interval)
	}
	if counts := f.countAttempts(interval, 2*interval); !leader.conn.session.isHealthy() || counts[1] != 2 {
		t.Errorf("between stalls the members got %v; expected a healthy leader and 2 reads at the successor", counts)
	}
	f.countAttempts(interval, 2*stallDecayTime)
	if counts := f.countAttempts(interval, 2*interval); counts[0] != 2 {
		t.Errorf("after the stalls the members got %v; expected 2 reads at the leader", counts)
	}
}
