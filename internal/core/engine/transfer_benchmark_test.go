package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// firstCreditTicket follows the ticket of all clients' requests.
const firstCreditTicket = 2

type benchmarkCredit struct {
	source      *benchmarkNode
	destination quorum.ShardID
	delivery    command.Delivery
}

// queueRequest passes request to its shard's leader in the next iteration.
func (c *benchmarkCluster) queueRequest(ticket engine.Ticket, request *command.Command) {
	keyHash := command.HashKey(request.Key)
	id := c.clusterMap.FindShard(keyHash)
	leader := c.findNode(c.clusterMap.Shards[id].Members[0])
	start := len(leader.bodies)
	leader.bodies = request.AppendForCluster(leader.bodies, c.clusterMap.CountDataShards())
	leader.requests = append(leader.requests, engine.Request{Ticket: ticket, Shard: id, KeyHash: keyHash, Body: leader.bodies[start:]})
}

func (n *benchmarkNode) SendCredit(destination quorum.ShardID, credit *command.Command) {
	c := n.cluster
	c.credits[c.creditCount%len(c.credits)] = benchmarkCredit{n, destination, credit.Credit.Delivery}
	c.queueRequest(engine.Ticket(firstCreditTicket+c.creditCount), credit)
	c.creditCount++
}

func (c *benchmarkCluster) answerCredit(ticket engine.Ticket, result *command.Result) {
	sent := &c.credits[int(ticket-firstCreditTicket)%len(c.credits)]
	sent.source.creditResults = append(sent.source.creditResults, shard.BuildCreditResult(sent.destination, sent.delivery, result))
}

// runIterationsAndJobs returns the time of the apply jobs, which is not in the benchmark's.
func (c *benchmarkCluster) runIterationsAndJobs() time.Duration {
	c.runIterations()
	c.b.StopTimer()
	defer c.b.StartTimer()
	startedAt := time.Now()
	for _, job := range c.jobs {
		job.Run()
	}
	c.jobs = c.jobs[:0]
	return time.Since(startedAt)
}

// BenchmarkTransferLoops is BenchmarkEventLoops for 400,000 transfers/s with idempotency keys. It builds no archive file.
func BenchmarkTransferLoops(b *testing.B) {
	for _, shardCount := range []int{128, 1024} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) { measureTransfers(b, startBenchmarkCluster(b, shardCount)) })
	}
}

func measureTransfers(b *testing.B, c *benchmarkCluster) {
	const transfersPerIteration, keyCount = 400, 500_000
	c.credits = make([]benchmarkCredit, 1<<14)
	random := rand.New(rand.NewPCG(1, 2))
	accounts := make([][]byte, keyCount)
	identify := func(write *command.Command) {
		write.Flags |= command.FlagIdempotencyKey
		write.RequestID = command.BuildRequestID(0, 0, random.Uint64())
		write.FirstSentMs = c.getTime().UnixMs
	}
	for number := range accounts {
		accounts[number] = kvtest.FormatAccountKey(number)
		put := command.Command{Kind: command.Put, Key: accounts[number], Value: []byte("5000000"), RequestID: command.BuildRequestID(c.getTime().UnixMs, 0, 1)}
		c.queueRequest(1, &put)
		if number%1000 == 0 || number == keyCount-1 {
			c.runIterationsAndJobs()
		}
	}
	var jobDuration time.Duration
	for index := 1; b.Loop(); index++ {
		transfer := command.Command{Kind: command.Transfer, Key: accounts[random.IntN(keyCount)]}
		transfer.Transfer = command.TransferArguments{Destination: accounts[random.IntN(keyCount)], Amount: 1}
		identify(&transfer)
		c.queueRequest(1, &transfer)
		if index%transfersPerIteration == 0 {
			jobDuration += c.runIterationsAndJobs()
		}
	}
	b.ReportMetric(float64(jobDuration)/float64(b.N), "job-ns/op")
}
