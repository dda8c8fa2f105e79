package shard

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const unusedDestination quorum.ShardID = 5000

func (e *Env) answerCredit(id quorum.ShardID, result command.Result) {
	e.noteCreditSend(id)
	e.NoteCreditResult(new(BuildCreditResult(id, command.Delivery{}, &result)))
}

// isTransitFull reports whether a debit for the shard id must wait for earlier credits. deadline is its caller's, or 0.
func (e *Env) isTransitFull(id quorum.ShardID, deadline time.Duration) bool {
	return e.exceedsTransitDelay(id, e.getTransitDelay(deadline))
}

// buildLoadedEnv returns a node that completes 100 credits per interval, and has creditCount in flight to each of destinationCount shards.
func buildLoadedEnv(destinationCount, creditCount int, isCongested bool) *Env {
	env := &Env{}
	env.Now = time.Hour
	for index := range 100 {
		env.answerCredit(quorum.ShardID(index%destinationCount), command.Result{IsCongested: isCongested})
	}
	for index := range destinationCount * creditCount {
		env.noteCreditSend(quorum.ShardID(index % destinationCount))
	}
	return env
}

func TestTransitIsBoundedAcrossAllDestinations(t *testing.T) {
	for name, test := range map[string]struct {
		env                *Env
		timeout            time.Duration
		isUsedFull, isFull bool
	}{
		"one marked credit for each of many shards": {buildLoadedEnv(2400, 1, true), time.Hour, true, true},
		"marked credits within the bound":           {buildLoadedEnv(150, 1, true), time.Hour, false, false},
		"the same for a short timeout":              {buildLoadedEnv(150, 1, true), 150 * time.Millisecond, true, true},
		"one hot shard":                             {buildLoadedEnv(1, 2400, true), time.Hour, true, false},
		"slow or dead shards":                       {buildLoadedEnv(20, 2000, false), time.Hour, false, false},
		"2.4 s of credits for a slow shard":         {buildLoadedEnv(1, 2400, false), time.Hour, false, false},
		"a flood before the first mark":             {buildLoadedEnv(1, 4000, false), time.Hour, true, false},
	} {
		deadline := test.env.Now + test.timeout
		if used, unused := test.env.isTransitFull(0, deadline), test.env.isTransitFull(unusedDestination, deadline); used != test.isUsedFull || unused != test.isFull {
			t.Errorf("%s: isTransitFull is %t for a used shard and %t for another, expected %t and %t", name, used, unused, test.isUsedFull, test.isFull)
		}
	}
}

func TestOldMarksRefuseNoDebit(t *testing.T) {
	env := buildLoadedEnv(100, 100, true)
	env.Now += 2 * linkStallTimeout
	if env.isTransitFull(0, 0) {
		t.Error("debits are refused as an overload 2 s after the last answer")
	}
	env.answerCredit(0, command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull})
	if !env.isTransitFull(0, 0) {
		t.Error("debits are admitted after the destination has refused a credit for overload")
	}
}

func TestManyCreditsInFlightSpreadTheVisitsOfDeliveries(t *testing.T) {
	for creditCount, expected := range map[int]int{deliveriesPerTick - 1: 20, 3 * deliveriesPerTick: 5, 100 * deliveriesPerTick: 2} {
		leader := newShard(&Env{CreditsInFlight: creditCount})
		visitCount := 0
		for range 20 {
			leader.deliveries.reservedCounts = map[uint64]int{}
			leader.tickDeliveries(leader.machine.getStore())
			if leader.deliveries.reservedCounts == nil {
				visitCount++
			}
		}
		if visitCount != expected {
			t.Errorf("with %d credits in flight, %d of 20 ticks visited the deliveries, expected %d", creditCount, visitCount, expected)
		}
	}
}
