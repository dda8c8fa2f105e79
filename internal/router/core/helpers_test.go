package core

import (
	"fmt"
	"slices"
	"sort"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	testShard = 1
	// stepDuration is the resolution of the fixture's clock.
	stepDuration = 100 * time.Microsecond
)

// fakeLink is a node that answers each request after latency.
type fakeLink struct {
	conn    *Connection
	latency time.Duration
	// drawLatency, if set, replaces latency. A response may then overtake earlier ones.
	drawLatency func(request *command.SessionRequest, result *command.Result) time.Duration
	// answer returns the result of a request other than a ping, or nil to leave it unanswered.
	answer                  func(request *command.SessionRequest) *command.Result
	responses               []delayedResponse
	requestCount, pingCount int
	hasPendingRequests      bool
}

type delayedResponse struct {
	dueAt time.Duration
	frame []byte
}

func (link *fakeLink) NotePendingRequests() { link.hasPendingRequests = true }
func (*fakeLink) CountQueuedBytes() int     { return 0 }
func (*fakeLink) Close()                    {}

// fixture is a Core in virtual time, connected to the members of testShard.
type fixture struct {
	t          *testing.T
	core       *Core
	clusterMap *placement.Map
	now        time.Duration
	nextTickAt time.Duration
	links      []*fakeLink // in the order of the members, the initial leader first
	// dialLink, if set, returns the link that a dial of a node opens, or nil if the dial fails. Otherwise dials never end.
	dialLink func(quorum.NodeID) *fakeLink
	dials    []*Session
}

func (f *fixture) GetMap() *placement.Map     { return f.clusterMap }
func (f *fixture) StartDial(session *Session) { f.dials = append(f.dials, session) }
func (f *fixture) NoteStaleMap()              {}
func (f *fixture) ResumeTicks()               { f.nextTickAt = f.now }

func newFixture(t *testing.T) *fixture { return newFixtureWithNodes(t, 6) }

func newFixtureWithNodes(t *testing.T, nodeCount int) *fixture {
	return newFixtureWithShards(t, nodeCount, 1)
}

func newFixtureWithShards(t *testing.T, nodeCount, shardCount int) *fixture {
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprintf("n%d", index), Address: fmt.Sprintf("n%d:1", index)}
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: shardCount}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, clusterMap: clusterMap, now: MinTime}
	f.core = New(Config{MaxInFlight: 1 << 16, IdleTimeout: time.Hour}, f)
	for _, id := range clusterMap.Shards[testShard].Members {
		link := &fakeLink{latency: time.Millisecond, answer: answerWith(command.Result{Status: command.StatusNotFound})}
		link.conn = f.core.GetSession(id).Open(link, f.now)
		f.links = append(f.links, link)
	}
	f.runFor(2 * baselineInterval)
	return f
}

func answerWith(result command.Result) func(*command.SessionRequest) *command.Result {
	return func(*command.SessionRequest) *command.Result { return &result }
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += stepDuration {
		if f.now >= f.nextTickAt {
			f.nextTickAt = f.now + f.core.Tick(f.now)
		}
		for _, link := range f.links {
			f.exchangeFrames(link)
		}
		f.finishDials()
	}
}

func (f *fixture) finishDials() {
	for ; f.dialLink != nil && len(f.dials) > 0; f.dials = f.dials[1:] {
		if link := f.dialLink(f.dials[0].id); link == nil {
			f.dials[0].FailDial(syscall.ECONNREFUSED, false, f.now)
		} else {
			link.conn, f.links = f.dials[0].Open(link, f.now), append(f.links, link)
		}
	}
}

func (f *fixture) exchangeFrames(link *fakeLink) {
	for ; len(link.responses) > 0 && link.responses[0].dueAt <= f.now; link.responses = link.responses[1:] {
		if err := link.conn.ReceiveFrame(link.responses[0].frame, f.now); err != nil {
			f.t.Fatal(err)
		}
	}
	if !link.hasPendingRequests {
		return
	}
	link.hasPendingRequests = false
	var request command.SessionRequest
	for reader := codec.NewReader(link.conn.TakeFrame(nil, f.now)); reader.Len() > 0; {
		if err := request.Decode(&reader); err != nil {
			f.t.Fatal(err)
		}
		result := &command.Result{}
		if request.Flags&command.SessionPing != 0 {
			link.pingCount++
		} else {
			link.requestCount++
			result = link.answer(&request)
		}
		if result != nil {
			link.addResponse(&request, result, f.now)
		}
	}
}

func (link *fakeLink) addResponse(request *command.SessionRequest, result *command.Result, now time.Duration) {
	added, index := delayedResponse{now + link.latency, command.AppendSessionResponse(nil, request.ID, result)}, len(link.responses)
	if link.drawLatency != nil {
		added.dueAt = now + link.drawLatency(request, result)
		index = sort.Search(index, func(later int) bool { return link.responses[later].dueAt > added.dueAt })
	}
	link.responses = slices.Insert(link.responses, index, added)
}

// expectNotFound runs one read to its end and checks its status.
func (f *fixture) expectNotFound() {
	f.t.Helper()
	isDone := false
	request := command.Command{Kind: command.Get, Key: []byte("key")}
	f.core.Submit(testShard, &request, Options{Timeout: 10 * time.Second}, f.now, func(result *command.Result) {
		if isDone = true; result.Status != command.StatusNotFound {
			f.t.Errorf("the read ended with status %s (%s); expected not_found", result.Status, result.Message)
		}
	})
	for !isDone {
		f.runFor(stepDuration)
	}
}
