package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// decidingLeader is a leader whose ledger has the decisions of payments from one payer.
type decidingLeader struct {
	*leader
	cluster       *kvtest.Cluster
	decisionCount int
}

func startDecidingLeader(t *testing.T) *decidingLeader {
	c := kvtest.NewCluster(t, 1, map[string]int64{"payer": 1 << 20, "shop": 0, "fees": 0})
	c.CreateAccount("payer", "USD", command.RuleChanges{})
	c.SetDefaultAsset("USD")
	l := &decidingLeader{leader: startLeader(), cluster: c}
	l.ledger = c.Shards[0].GetPayments().GetLedger()
	return l
}

func (l *decidingLeader) addDecisions(payee string, count int) {
	for range count {
		l.decisionCount++
		voted, _ := l.cluster.CollectVotes(kvtest.BuildPayment(fmt.Sprint(l.decisionCount), 0, kvtest.BuildLeg("payer", payee, 1)))
		l.cluster.ExpectOutcome(voted, "applied")
	}
}

// silenceShop leaves count decisions whose Finishes are queued for a silent shard, and one Finish in flight to it.
func (l *decidingLeader) silenceShop(count int) {
	l.addDecisions("shop", 1)
	l.advanceTime(2 * silenceTimeout)
	l.addDecisions("shop", count)
	l.Tick(1)
}

func (l *decidingLeader) hasStepTo(key string) bool {
	destination := l.FindShard(command.HashKey([]byte(key)))
	return slices.ContainsFunc(l.steps, func(sent sentStep) bool { return sent.kind == command.Finish && sent.Destination == destination })
}

func TestTickDecodesNoFinishForSilentShard(t *testing.T) {
	const queuedCount = 2000
	l := startDecidingLeader(t)
	l.silenceShop(queuedCount)
	for _, finish := range l.cluster.ListFinishes() {
		l.cluster.Execute(finish) // the postings are in this ledger too, and would cause inquiries
	}
	l.routedCount = 0
	l.advanceTime(time.Second)
	if l.routedCount != 0 || l.countFinishes() != 1 {
		t.Fatalf("the ticks have routed %d keys and sent %d Finishes, expected 0 and 1", l.routedCount, l.countFinishes())
	}
	// The shard returns, and fails each Finish once.
	hasFailed := map[command.AttemptID]bool{}
	for answeredCount := 0; answeredCount < len(l.steps); answeredCount++ {
		result := command.Result{Status: command.StatusRejected}
		if hasFailed[l.steps[answeredCount].ID] {
			result.Status = command.StatusOK
		}
		hasFailed[l.steps[answeredCount].ID] = true
		l.answerStep(answeredCount, result)
		if answeredCount == len(l.steps)-1 {
			l.advanceTime(20 * time.Millisecond)
		}
	}
	if len(l.settled) != queuedCount+1 {
		t.Fatalf("%d decisions are settled, expected %d", len(l.settled), queuedCount+1)
	}
}

func TestBacklogOfOneDestinationDelaysNoOther(t *testing.T) {
	l := startDecidingLeader(t)
	l.addDecisions("shop", 1000)
	l.addDecisions("fees", 1)
	l.addDecisions("shop", 1000)
	l.Tick(1)
	if !l.hasStepTo("fees") {
		t.Fatal("the first tick has sent no Finish to fees")
	}
}

func TestSettlementOfEarlierLeaderHidesNoNewDecision(t *testing.T) {
	l := startDecidingLeader(t)
	l.silenceShop(3)
	l.cluster.FinishDecisions(false)
	l.MarkInheritedDecisions()
	l.addDecisions("fees", 1)
	l.Tick(1)
	if !l.hasStepTo("fees") {
		t.Fatal("the tick has sent no Finish to fees")
	}
}
