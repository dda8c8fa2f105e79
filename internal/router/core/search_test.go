package core

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestSearchFindsShardOnNodesThatTheMapDoesNotName(t *testing.T) {
	for name, testCase := range map[string]struct {
		timeout time.Duration
		prepare func(*shardModel)
	}{
		"dead members":             {time.Second, func(m *shardModel) { m.disconnect(m.listIntended()...) }},
		"members without replicas": {time.Second, func(*shardModel) {}},
		"silent members": {time.Second, func(m *shardModel) {
			for _, link := range m.links {
				link.latency = time.Hour
			}
		}},
		"a removed replica that refuses": {refusedSearchDelay + time.Second, func(m *shardModel) {
			m.disconnect(m.listIntended()[1:]...)
			m.overrides[m.listIntended()[0]] = answerWith(buildNoQuorumResult(m.listIntended()))
		}},
	} {
		for _, kind := range []command.Kind{command.Get, command.Add} {
			for _, nodeCount := range []int{12, 200} {
				t.Run(fmt.Sprintf("%s, %s, %d nodes", name, kind, nodeCount), func(t *testing.T) {
					m := newShardModel(t, nodeCount)
					outsiders := m.listOutsiders()
					m.replicas = outsiders[len(outsiders)-5:]
					testCase.prepare(m)
					m.expectStatus(buildRequest(kind), testCase.timeout, command.StatusOK)
					for range 20 {
						m.expectStatus(buildRequest(kind), 20*time.Millisecond, command.StatusOK)
					}
				})
			}
		}
	}
}

func TestRouteKeepsFoundReplicasAcrossMapVersions(t *testing.T) {
	m := newShardModel(t, 12)
	m.replicas = m.listOutsiders()[:5]
	m.disconnect(m.listIntended()...)
	m.expectStatus(buildRequest(command.Add), time.Second, command.StatusOK)
	m.clusterMap = m.clusterMap.RaiseProtocolVersion(m.clusterMap.ProtocolVersion)
	m.disconnect(m.replicas[0])
	m.replicas = m.replicas[1:]
	m.expectStatus(buildRequest(command.Add), fallbackDelay/2, command.StatusOK)
}

func TestSearchContinuesAcrossCallsWithShortTimeouts(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond} {
		m := newShardModel(t, 12)
		m.replicas = m.listOutsiders()[:5]
		m.disconnect(m.listIntended()...)
		for range 10 {
			m.core.Submit(testShard, buildRequest(command.Get), Options{Timeout: timeout}, m.now, func(*command.Result) {})
			m.runFor(200 * time.Millisecond)
		}
		m.expectStatus(buildRequest(command.Get), timeout, command.StatusOK)
	}
}

func TestSearchForDeadShardIsBoundedAndLeavesNoWriteInDoubt(t *testing.T) {
	const nodeCount, maxPassCount = 40, 10
	m := newShardModel(t, nodeCount)
	m.disconnect(m.listIntended()...)
	for _, id := range m.listOutsiders() {
		m.overrides[id] = func(*command.SessionRequest) *command.Result { return nil }
	}
	m.expectStatus(buildRequest(command.Add), 30*time.Second, command.StatusUnavailable)
	if count := m.countRequests(); count == 0 || count > maxPassCount*nodeCount {
		t.Fatalf("the router sent %d probes; expected 1 to %d", count, maxPassCount*nodeCount)
	}
}

func TestSlowShardCausesNoSearch(t *testing.T) {
	m := newShardModel(t, 12)
	for _, link := range m.links {
		link.latency = 800 * time.Millisecond
		link.conn.readLatency.Store(link.latency)
	}
	m.expectStatus(buildRequest(command.Get), 5*time.Second, command.StatusOK)
	m.expectStatus(buildRequest(command.Add), 5*time.Second, command.StatusOK)
	if len(m.links) != len(m.replicas) {
		t.Fatalf("the router has %d connections; expected %d", len(m.links), len(m.replicas))
	}
}

func TestSearchBesideLiveMembersStaysInTheCell(t *testing.T) {
	m := newShardModel(t, 200)
	m.disconnect(m.listIntended()[:4]...)
	for _, id := range m.listIntended()[4:] {
		m.overrides[id] = answerWith(buildNoQuorumResult(m.listIntended()))
	}
	m.core.Submit(testShard, buildRequest(command.Add), Options{Timeout: time.Minute}, m.now, func(*command.Result) {})
	m.runFor(otherCellSearchDelay - 100*time.Millisecond)
	for _, link := range m.links {
		node := m.clusterMap.FindNode(link.conn.session.id)
		if node.Cell != findShardCell(m.clusterMap, testShard) {
			t.Fatalf("the router is connected to cell %d; expected only the shard's before %v", node.Cell, otherCellSearchDelay)
		}
	}
	outsiders := m.listOutsiders()
	m.replicas = outsiders[len(outsiders)-5:]
	m.expectStatus(buildRequest(command.Get), 5*time.Second, command.StatusOK)
}

func TestUnusedSlowNodeIsPingedRarely(t *testing.T) {
	m := newShardModel(t, 12)
	slow := m.links[len(m.links)-1]
	slow.latency = 300 * time.Millisecond
	slow.conn.readLatency.Store(slow.latency)
	sendRequests := func(duration time.Duration) {
		for end := m.now + duration; m.now < end; m.runFor(50 * time.Millisecond) {
			m.expectStatus(buildRequest(command.Add), time.Second, command.StatusOK)
			m.expectStatus(buildRequest(command.Get), time.Second, command.StatusOK)
		}
	}
	sendRequests(10 * time.Second)
	slow.pingCount = 0
	sendRequests(4 * maxUnusedPingInterval)
	if slow.pingCount < 1 || slow.pingCount > 4 {
		t.Fatalf("the slow node got %d pings in %v; expected 1 to 4", slow.pingCount, 4*maxUnusedPingInterval)
	}
	slow.latency = time.Millisecond
	sendRequests(maxUnusedPingInterval + time.Second)
	if state := slow.conn.getHealth(); state != healthy {
		t.Fatalf("the recovered node has health %d; expected healthy", state)
	}
}
