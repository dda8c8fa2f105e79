package core

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// largeCluster is a router beside 300 nodes, so that most connections and routes have one operation at a time.
// Its latencies are log-normal, with the medians and tails of small virtual machines.
type largeCluster struct {
	*fixture
	random *rand.Rand
	// getQueueDelay returns the median time for which a node leaves its sockets unread.
	getQueueDelay func(quorum.NodeID) time.Duration
	// replacedAt is when the successors replace the leaders for which isReplaced is true.
	replacedAt time.Duration
	isReplaced func(quorum.NodeID) bool
	// latencies has those of the latest load.
	latencies *[]time.Duration
	// timeout bounds each operation, and none may fail.
	timeout time.Duration
}

func newLargeCluster(t *testing.T) *largeCluster {
	nodes := make([]placement.Node, 300)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprintf("n%d", index), Address: fmt.Sprintf("n%d:1", index)}
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", Settings: placement.Settings{CellSize: 9}}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	c := &largeCluster{fixture: &fixture{t: t, clusterMap: clusterMap, now: MinTime}, random: rand.New(rand.NewPCG(1, 1)), replacedAt: math.MaxInt64, timeout: 5 * time.Second}
	c.getQueueDelay = func(quorum.NodeID) time.Duration { return 0 }
	c.core = New(Config{MaxInFlight: 1 << 16, IdleTimeout: time.Hour}, c.fixture)
	for index := range clusterMap.Nodes {
		link := c.newLink(clusterMap.Nodes[index].ID)
		link.conn = c.core.GetSession(clusterMap.Nodes[index].ID).Open(link, c.now)
		c.links = append(c.links, link)
	}
	return c
}

func (c *largeCluster) drawDuration(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*c.random.NormFloat64()))
}

func (c *largeCluster) newLink(id quorum.NodeID) *fakeLink {
	return &fakeLink{
		answer: func(request *command.SessionRequest) *command.Result {
			members := c.clusterMap.Shards[request.Shard].Members
			leader, successor := members[0], members[1]
			if c.now >= c.replacedAt && c.isReplaced(leader) {
				remaining := slices.DeleteFunc(slices.Clone(members), c.isReplaced)
				leader, successor = remaining[0], remaining[len(remaining)-1]
			}
			switch {
			case !slices.Contains(members, id):
				return &command.Result{Status: command.StatusRedirect, Members: members}
			case id == leader || request.Flags&command.SessionRelay != 0 || command.PeekKind(request.Body).IsRead():
				return &command.Result{Leader: leader, Successor: successor}
			}
			return &command.Result{Status: command.StatusRedirect, Leader: leader, Successor: successor}
		},
		drawLatency: func(request *command.SessionRequest, result *command.Result) time.Duration {
			latency := c.drawDuration(3400*time.Microsecond, 0.9) + c.drawDuration(c.getQueueDelay(id), 0.7)
			switch {
			case request.Flags&command.SessionPing != 0 || result.Status == command.StatusRedirect:
				return latency
			case request.Flags&command.SessionRelay != 0:
				latency += c.drawDuration(c.getQueueDelay(result.Leader), 0.7)
			case command.PeekKind(request.Body).IsRead():
				return latency + c.drawDuration(8*time.Millisecond, 0.6)
			}
			return latency + c.drawDuration(10*time.Millisecond, 0.6)
		},
	}
}

// runLoad returns the requests and the pings per operation, and keeps the latencies of the operations.
func (c *largeCluster) runLoad(rate, writePercent int, duration time.Duration) (requestRatio, pingRatio float64) {
	for _, link := range c.links {
		link.requestCount, link.pingCount = 0, 0
	}
	startedAt, count, latencies := c.now, 0, new([]time.Duration)
	c.latencies = latencies
	for ; c.now < startedAt+duration; c.runFor(stepDuration) {
		for ; count < int(float64(rate)*(c.now-startedAt).Seconds()); count++ {
			request, submittedAt := buildRequest(command.Get), c.now
			if c.random.IntN(100) < writePercent {
				request = buildRequest(command.Add)
			}
			shard := quorum.ShardID(1 + c.random.IntN(c.clusterMap.CountDataShards()))
			c.core.Submit(shard, request, Options{Timeout: c.timeout, CanRelay: true}, c.now, func(result *command.Result) {
				if result.Status != command.StatusOK {
					c.t.Errorf("an operation ended with status %s (%s); expected ok", result.Status, result.Message)
				}
				*latencies = append(*latencies, c.now-submittedAt)
			})
		}
	}
	for _, link := range c.links {
		requestRatio += float64(link.requestCount) / float64(count)
		pingRatio += float64(link.pingCount) / float64(count)
	}
	return requestRatio, pingRatio
}

// getPercentile waits for the latest load's operations.
func (c *largeCluster) getPercentile(percent float64) time.Duration {
	for c.core.CountInFlight() > 0 {
		c.runFor(time.Millisecond)
	}
	slices.Sort(*c.latencies)
	return (*c.latencies)[int(float64(len(*c.latencies))*percent/100)]
}

func TestLargeClusterGetsFewMessagesPerOperation(t *testing.T) {
	for _, test := range []struct {
		name               string
		rate, writePercent int
		// One node in slowDivisor has a queue of queueDelay.
		slowDivisor int
		queueDelay  time.Duration
		maxRatio    float64
	}{
		{"wallet", 7500, 20, 1, 0, 1.15},
		{"credits", 500, 100, 1, 0, 1.25},
		{"credits beside saturated nodes", 500, 100, 3, 400 * time.Millisecond, 3},
		{"credits beside nodes that queue for seconds", 500, 100, 3, 2 * time.Second, 5},
		{"credits while all nodes queue for seconds", 500, 100, 1, 2 * time.Second, 5},
		{"credits in a saturated cluster", 500, 100, 1, 200 * time.Millisecond, 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newLargeCluster(t)
			if test.queueDelay > time.Second {
				c.timeout = time.Minute
			}
			c.runLoad(test.rate, test.writePercent, 3*time.Second)
			c.getQueueDelay = func(id quorum.NodeID) time.Duration {
				if int(id)%test.slowDivisor == 0 {
					return test.queueDelay
				}
				return 0
			}
			c.runLoad(test.rate, test.writePercent, 4*time.Second)
			requestRatio, pingRatio := c.runLoad(test.rate, test.writePercent, 3*time.Second)
			t.Logf("%.2f requests and %.2f pings per operation; p50 %v, p99 %v, p99.9 %v", requestRatio, pingRatio, c.getPercentile(50), c.getPercentile(99), c.getPercentile(99.9))
			if requestRatio+pingRatio > test.maxRatio {
				t.Errorf("an operation took %.2f requests and %.2f pings; expected %.2f in all at most", requestRatio, pingRatio, test.maxRatio)
			}
		})
	}
}

func TestWritesFindNewLeadersOfASeventhOfALargeCluster(t *testing.T) {
	for _, rate := range []int{500, 1500} {
		c := newLargeCluster(t)
		c.runLoad(rate, 100, 3*time.Second)
		c.replacedAt, c.isReplaced = c.now+30*time.Millisecond, func(id quorum.NodeID) bool { return id%7 == 0 }
		c.getQueueDelay = func(id quorum.NodeID) time.Duration {
			if c.isReplaced(id) {
				return 10 * time.Second
			}
			return 0
		}
		requestRatio, pingRatio := c.runLoad(rate, 100, 2*time.Second)
		t.Logf("%.2f requests and %.2f pings per operation; p50 %v, p90 %v, p99 %v, p99.9 %v", requestRatio, pingRatio, c.getPercentile(50), c.getPercentile(90), c.getPercentile(99), c.getPercentile(99.9))
		if p99 := c.getPercentile(99); p99 > 150*time.Millisecond {
			t.Errorf("the p99 at %d writes/s is %v; expected 150ms at most", rate, p99)
		}
	}
}
