//go:build ignore

// Command marked_slow_reads drives a router core in virtual time, and prints the statuses of its reads as JSON.
// One key gets 1,000 reads/s. Its replicas mark their results as congested for --marks, and then answer after 1.6 s for 2.5 s.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router/core"
)

const (
	shard                       = 1
	healthyLatency, slowLatency = 30 * time.Millisecond, 1600 * time.Millisecond
)

// model implements core.Host and core.Link. It polls every connection in each step.
type model struct {
	clusterMap   *placement.Map
	router       *core.Core
	connections  []*core.Connection
	now          time.Duration
	deliveries   map[time.Duration][]func() error
	statusCounts map[string]int
}

func (m *model) GetMap() *placement.Map { return m.clusterMap }
func (*model) StartDial(*core.Session)  {}
func (*model) NoteStaleMap()            {}
func (*model) ResumeTicks()             {}
func (*model) NotePendingRequests()     {}
func (*model) CountQueuedBytes() int    { return 0 }
func (*model) Close()                   {}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (m *model) answerRequests(conn *core.Connection, latency time.Duration, isMarked bool) {
	for reader := codec.NewReader(conn.TakeFrame(nil, m.now)); reader.Len() > 0; {
		var request command.SessionRequest
		requireNoError(request.Decode(&reader))
		dueAt := m.now + latency
		if request.Flags&command.SessionPing != 0 {
			dueAt = m.now + time.Millisecond
		}
		frame := command.AppendSessionResponse(nil, request.ID, &command.Result{IsCongested: isMarked})
		m.deliveries[dueAt] = append(m.deliveries[dueAt], func() error { return conn.ReceiveFrame(frame, dueAt) })
	}
}

func (m *model) runLoad(duration, latency time.Duration, isMarked bool) {
	for endAt := m.now + duration; m.now < endAt; m.now += time.Millisecond {
		for _, deliver := range m.deliveries[m.now] {
			requireNoError(deliver())
		}
		m.router.Tick(m.now)
		m.router.Submit(shard, &command.Command{Kind: command.Get, Key: []byte("popular")}, core.Options{Timeout: 5 * time.Second}, m.now,
			func(result *command.Result) { m.statusCounts[result.Status.String()]++ })
		for _, conn := range m.connections {
			m.answerRequests(conn, latency, isMarked)
		}
	}
}

func main() {
	markDuration := flag.Duration("marks", 0, "time for which results are marked before the shard turns slow")
	flag.Parse()
	var nodes []placement.Node
	for index := range 6 {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", index), Address: fmt.Sprintf("n%d:1", index)})
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: 1}, nodes)
	requireNoError(err)
	m := &model{clusterMap: clusterMap, now: core.MinTime, deliveries: map[time.Duration][]func() error{}, statusCounts: map[string]int{}}
	m.router = core.New(core.Config{MaxInFlight: 1 << 17, IdleTimeout: time.Hour}, m)
	for _, id := range clusterMap.Shards[shard].Members {
		m.connections = append(m.connections, m.router.GetSession(id).Open(m, m.now))
	}
	m.runLoad(time.Second, healthyLatency, false)
	m.runLoad(*markDuration, healthyLatency, true)
	m.runLoad(2500*time.Millisecond, slowLatency, false)
	m.runLoad(6*time.Second, healthyLatency, false)
	requireNoError(json.NewEncoder(os.Stdout).Encode(m.statusCounts))
}
