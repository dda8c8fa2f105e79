package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// benchmarkNode is an engine with no network and no disk. The embedded Host is nil: a healthy run calls only the methods below.
type benchmarkNode struct {
	engine.Host
	cluster       *benchmarkCluster
	id            quorum.NodeID
	engine        *engine.Engine
	frames        []frame
	frameBytes    []byte
	requests      []engine.Request
	bodies        []byte
	creditResults []engine.CreditResult
	isFlushing    bool
}

type benchmarkCluster struct {
	b          *testing.B
	now        time.Duration
	clusterMap *placement.Map
	nodes      []*benchmarkNode
	jobs       []*shard.ApplyJob
	// credits is a ring of the latest credits.
	credits     []benchmarkCredit
	creditCount int
}

func (c *benchmarkCluster) findNode(id quorum.NodeID) *benchmarkNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *benchmarkNode) bool { return n.id == id })]
}

func (n *benchmarkNode) SendFrame(to quorum.NodeID, data []byte) {
	receiver := n.cluster.findNode(to)
	receiver.frameBytes = append(receiver.frameBytes, data...)
	receiver.frames = append(receiver.frames, frame{from: n.id, data: receiver.frameBytes[len(receiver.frameBytes)-len(data):]})
}

func (n *benchmarkNode) Respond(ticket engine.Ticket, result *command.Result) {
	if !result.Status.IsDefinite() {
		n.cluster.b.Fatalf("a request ended as %v: %s", result.Status, result.Message)
	}
	if ticket >= firstCreditTicket {
		n.cluster.answerCredit(ticket, result)
	}
}

func (n *benchmarkNode) WriteBatch(uint64, []byte)     { n.isFlushing = true }
func (n *benchmarkNode) TruncateLog(uint64)            {}
func (n *benchmarkNode) MarkDiskUnverified()           {}
func (n *benchmarkNode) MarkDiskVerified()             {}
func (n *benchmarkNode) StartArchiveJob(*filesync.Job) {}
func (n *benchmarkNode) StartApplyJob(job *shard.ApplyJob) {
	n.cluster.jobs = append(n.cluster.jobs, job)
}

func (c *benchmarkCluster) getTime() engine.Time {
	return engine.Time{Monotonic: c.now, UnixMs: 1_800_000_000_000 + c.now.Milliseconds()}
}

func startBenchmarkCluster(b *testing.B, shardCount int) *benchmarkCluster {
	c, described := &benchmarkCluster{b: b, now: time.Second}, make([]placement.Node, 7)
	options := engine.DefaultOptions()
	options.MinLogBytes = 1 << 50
	for index := range described {
		described[index] = placement.Node{Name: fmt.Sprint("n", index), Address: fmt.Sprint("n", index, ":1"), InitBootID: uint64(index + 1)}
		n := &benchmarkNode{cluster: c, id: placement.DeriveNodeID(described[index].Name)}
		store, err := storage.Open(storage.Options{Directory: "/data", ClusterName: "test", NodeName: "node", FS: memfs.New()})
		if err != nil {
			b.Fatal(err)
		}
		restored, err := engine.Restore(store, 1, options.RetainedLogBudgetBytes)
		if err != nil {
			b.Fatal(err)
		}
		n.engine = engine.New(engine.Config{Self: n.id, BootID: uint64(index + 1), Options: options}, n, restored, c.getTime())
		c.nodes = append(c.nodes, n)
	}
	var err error
	if c.clusterMap, err = placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: shardCount, Settings: placement.Settings{HistoryRetention: time.Hour}}, described); err != nil {
		b.Fatal(err)
	}
	for _, n := range c.nodes {
		n.engine.SetMap(c.clusterMap)
	}
	for range 3000 {
		c.runIterations()
	}
	return c
}

// runIterations runs each event loop once.
func (c *benchmarkCluster) runIterations() {
	c.now += time.Millisecond
	for _, n := range c.nodes {
		n.engine.SetTime(c.getTime())
		if n.isFlushing {
			n.isFlushing = false
			n.engine.CompleteBatch(nil)
		}
		for _, arrived := range n.frames {
			if err := n.engine.ReceiveFrame(arrived.from, arrived.data); err != nil {
				c.b.Fatal(err)
			}
		}
		n.frames, n.frameBytes = n.frames[:0], n.frameBytes[:0]
		n.engine.CompleteCredits(n.creditResults)
		n.creditResults = n.creditResults[:0]
		n.submitRequests()
		n.engine.Flush()
	}
}

func (n *benchmarkNode) submitRequests() {
	for group := range slices.Chunk(n.requests, engine.PrefetchGroupSize) {
		for _, request := range group {
			n.engine.PrefetchRequest(request.Shard, command.PeekKind(request.Body).IsRead())
		}
		for _, request := range group {
			n.engine.Submit(request)
		}
	}
	n.requests, n.bodies = n.requests[:0], n.bodies[:0]
}

// BenchmarkEventLoops measures the engine's share of a saturated cluster's event loops, summed over
// seven nodes: four reads to one Add, 2,000 per iteration. Apply jobs run on another thread in a node, and are reported apart.
func BenchmarkEventLoops(b *testing.B) {
	for _, shardCount := range []int{14, 128, 1024} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) { measureEventLoops(b, startBenchmarkCluster(b, shardCount)) })
	}
}

func measureEventLoops(b *testing.B, c *benchmarkCluster) {
	const operationsPerIteration, keyCount = 2000, 100_000
	random := rand.New(rand.NewPCG(1, 2))
	var key []byte
	var jobDuration time.Duration
	for index := 0; b.Loop(); index++ {
		key = strconv.AppendInt(append(key[:0], "account/"...), random.Int64N(keyCount), 10)
		request := command.Command{Kind: command.Get, Key: key}
		if index%5 == 0 {
			request.Kind, request.Add.Create, request.Add.Delta, request.Add.MaxBalance = command.Add, true, 1, command.NoMaxBalance
			request.RequestID = command.BuildRequestID(c.getTime().UnixMs, 0, uint64(index))
		}
		c.queueRequest(1, &request)
		if index%operationsPerIteration == 0 {
			jobDuration += c.runIterationsAndJobs()
		}
	}
	b.ReportMetric(float64(jobDuration)/float64(b.N), "job-ns/op")
}
