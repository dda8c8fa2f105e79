package core

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestShardsWithoutQuorumCauseFewProbes(t *testing.T) {
	const outageDuration, maxProbeCount = 3 * time.Second, 1000
	c := newLargeCluster(t)
	c.runLoad(2000, 20, time.Second)
	endAt, probeCount := c.now+outageDuration, 0
	for _, link := range c.links {
		answer := link.answer
		link.answer = func(request *command.SessionRequest) *command.Result {
			if request.ID == BuildProbeID(request.Shard) {
				probeCount++
			}
			members := c.clusterMap.Shards[request.Shard].Members
			if request.Shard%10 == 0 && c.now < endAt && slices.Contains(members, link.conn.session.id) {
				return new(buildNoQuorumResult(members))
			}
			return answer(request)
		}
	}
	c.runLoad(2000, 20, outageDuration)
	c.getPercentile(50)
	if probeCount == 0 || probeCount > maxProbeCount {
		t.Errorf("the router sent %d probes; expected 1 to %d", probeCount, maxProbeCount)
	}
}

// newMixedModel has a leader that is down, two strong followers and three weak ones.
func newMixedModel(t *testing.T) (m *shardModel, weakLinks []*fakeLink) {
	m = newShardModel(t, 6)
	for index, capacity := range []int{7, 7, 7, 1, 1, 1} {
		m.clusterMap.FindNode(m.replicas[index]).Capacity = capacity
	}
	weakLinks = slices.Clone(m.links[3:])
	m.disconnect(m.replicas[0])
	return m, weakLinks
}

func TestFailoverSendsNoCopyToWeakMembers(t *testing.T) {
	m, weakLinks := newMixedModel(t)
	status := command.StatusUnknown
	m.core.Submit(testShard, buildRequest(command.Add), Options{Timeout: time.Second}, m.now, func(result *command.Result) { status = result.Status })
	m.runFor(fallbackDelay / 2)
	m.replicas = m.replicas[1:]
	m.runFor(fallbackDelay / 4)
	for _, link := range weakLinks {
		if link.requestCount != 0 || status != command.StatusOK {
			t.Errorf("a weak member got %d requests, and the write gave %s; expected 0 and ok", link.requestCount, status)
		}
	}
}

func TestWriteFindsWeakLeader(t *testing.T) {
	for name, testCase := range map[string]struct {
		timeout time.Duration
		prepare func(m *shardModel, strong []quorum.NodeID)
	}{
		"strong members name it":  {50 * time.Millisecond, func(*shardModel, []quorum.NodeID) {}},
		"strong members are down": {50 * time.Millisecond, func(m *shardModel, strong []quorum.NodeID) { m.disconnect(strong...) }},
		"strong members know no leader": {2 * fallbackDelay, func(m *shardModel, strong []quorum.NodeID) {
			for _, id := range strong {
				m.overrides[id] = answerWith(command.Result{Status: command.StatusRedirect, Members: m.listIntended()})
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := newMixedModel(t)
			testCase.prepare(m, m.replicas[1:3])
			m.replicas = slices.Concat(m.replicas[3:], m.replicas[:3])
			m.expectStatus(buildRequest(command.Add), testCase.timeout, command.StatusOK)
		})
	}
}

func TestWriteLeavesRelayThatIsCutOffFromTheLeader(t *testing.T) {
	m := newShardModel(t, 6)
	m.disconnect(m.replicas[0])
	var firstRelay quorum.NodeID
	for _, id := range m.replicas[1:] {
		m.overrides[id] = func(request *command.SessionRequest) *command.Result {
			if request.Flags&command.SessionRelay == 0 {
				return &command.Result{Status: command.StatusRedirect, Leader: m.replicas[0]}
			}
			if firstRelay == 0 {
				firstRelay = id
				return nil
			}
			return &command.Result{}
		}
	}
	m.expectStatus(buildRequest(command.Add), 2*relayDelay+relayRetryDelay, command.StatusOK)
}
