package core

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// shardModel makes every node of a fixture answer for testShard as a real node does.
type shardModel struct {
	*fixture
	// replicas has the leader first.
	replicas    []quorum.NodeID
	unreachable []quorum.NodeID
	// overrides replace the answers of single nodes.
	overrides map[quorum.NodeID]func(*command.SessionRequest) *command.Result
}

func newShardModel(t *testing.T, nodeCount int) *shardModel {
	m := &shardModel{fixture: newFixtureWithNodes(t, nodeCount), overrides: map[quorum.NodeID]func(*command.SessionRequest) *command.Result{}}
	m.replicas = m.listIntended()
	for _, link := range m.links {
		link.answer = m.buildAnswer(link.conn.session.id)
	}
	m.dialLink = func(id quorum.NodeID) *fakeLink {
		if slices.Contains(m.unreachable, id) {
			return nil
		}
		return &fakeLink{latency: time.Millisecond, answer: m.buildAnswer(id)}
	}
	return m
}

func (m *shardModel) listIntended() []quorum.NodeID { return m.clusterMap.Shards[testShard].Members }

// listOutsiders returns the nodes that the map does not name for testShard.
func (m *shardModel) listOutsiders() (ids []quorum.NodeID) {
	for _, node := range m.clusterMap.Nodes {
		if !slices.Contains(m.listIntended(), node.ID) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (m *shardModel) buildAnswer(id quorum.NodeID) func(*command.SessionRequest) *command.Result {
	return func(request *command.SessionRequest) *command.Result {
		switch {
		case m.overrides[id] != nil:
			return m.overrides[id](request)
		case id == m.replicas[0] || request.Flags&command.SessionRelay != 0:
			return &command.Result{}
		case !slices.Contains(m.replicas, id):
			return &command.Result{Status: command.StatusRedirect, Members: m.listIntended()}
		case command.PeekKind(request.Body).IsRead():
			return &command.Result{Leader: m.replicas[0]}
		}
		return &command.Result{Status: command.StatusRedirect, Leader: m.replicas[0], Members: m.replicas}
	}
}

// disconnect closes the connections to ids, and fails their dials.
func (m *shardModel) disconnect(ids ...quorum.NodeID) {
	m.unreachable = append(m.unreachable, ids...)
	m.links = slices.DeleteFunc(m.links, func(link *fakeLink) bool {
		isClosed := slices.Contains(ids, link.conn.session.id)
		if isClosed {
			link.conn.NoteClosed(m.now)
		}
		return isClosed
	})
}

func buildRequest(kind command.Kind) *command.Command {
	request := &command.Command{Kind: kind, Key: []byte("key")}
	if kind == command.Add {
		request.Add.Delta, request.Add.MaxBalance, request.RequestID = 1, command.NoMaxBalance, command.NewRequestID()
	}
	return request
}

// expectStatus runs request to its end.
func (f *fixture) expectStatus(request *command.Command, timeout time.Duration, expected command.Status) {
	f.t.Helper()
	var final *command.Result
	f.core.Submit(testShard, request, Options{Timeout: timeout, CanRelay: true}, f.now, func(result *command.Result) { final = new(*result) })
	for final == nil {
		f.runFor(stepDuration)
	}
	if final.Status != expected {
		f.t.Fatalf("%s ended with status %s (%s); expected %s", request.Kind, final.Status, final.Message, expected)
	}
}

func (f *fixture) countRequests() (total int) {
	for _, link := range f.links {
		total += link.requestCount
	}
	return total
}

func buildNoQuorumResult(members []quorum.NodeID) command.Result {
	return command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalNoQuorum, Message: "no quorum", Members: members}
}
