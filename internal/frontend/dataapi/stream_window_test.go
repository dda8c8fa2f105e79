package dataapi

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/h2server"
)

// windowLoad is an open loop on one stream, in virtual time, with one message per millisecond.
type windowLoad struct {
	// A message has heavyCount operations on heavyShardCount shards, and then one on a shard that answers in a millisecond.
	heavyCount, heavyShardCount, operationBytes int
	// heavyLatency is zero for shards that never answer.
	heavyLatency, timeout time.Duration
}

type windowTotals struct {
	heavyAnswerCount, heavyRefusalCount, lightRefusalCount, peakQueuedBytes int
	// longestSendDelay is the time for which flow control kept a message at its caller.
	longestSendDelay time.Duration
}

func runWindowLoad(t *testing.T, load windowLoad) (totals windowTotals) {
	const messageCount, lightShard = 8000, 0
	w, encoded, endingShares := newStreamWindow(), make([]byte, load.operationBytes), map[int64][]windowShare{}
	handleOperation := func(share windowShare, operation *queuedOperation, now time.Time) {
		endsAt := operation.deadline
		switch isLight := len(operation.encoded) == 0; {
		case share.flow == nil && isLight:
			totals.lightRefusalCount++
			return
		case share.flow == nil:
			totals.heavyRefusalCount++
			return
		case isLight:
			endsAt = now.Add(time.Millisecond)
		case load.heavyLatency > 0:
			endsAt = now.Add(load.heavyLatency)
			totals.heavyAnswerCount++
		}
		endingShares[endsAt.UnixMilli()] = append(endingShares[endsAt.UnixMilli()], share)
	}
	batch := make([]dequeuedOperation, 0, 1<<14)
	for now, sentCount := time.UnixMilli(0), 0; sentCount < messageCount || len(w.flows) > 0; now = now.Add(time.Millisecond) {
		for _, share := range endingShares[now.UnixMilli()] {
			if share.flow.id.shard == lightShard || load.heavyLatency > 0 {
				w.noteAnswer(share.flow, 20)
			}
			w.addResult(share)
			w.releaseResults(1, share.sizeBytes)
		}
		if delete(endingShares, now.UnixMilli()); now.UnixMilli()%backlogCheckInterval.Milliseconds() == 0 {
			w.detectStalls(now)
		}
		for _, next := range w.dequeueOperations(batch, now) {
			handleOperation(next.share, &next.queuedOperation, now)
		}
		for ; sentCount < min(int(now.UnixMilli()), messageCount) && w.canReceive(load.timeout, now); sentCount++ {
			totals.longestSendDelay = max(totals.longestSendDelay, now.Sub(time.UnixMilli(int64(sentCount))))
			for index := range load.heavyCount + 1 {
				operation, id := queuedOperation{messageTiming: &messageTiming{now, now.Add(5 * time.Second), load.timeout, 0}}, flowID{shard: lightShard}
				if index < load.heavyCount {
					operation.encoded, id.shard = encoded, quorum.ShardID(1+(sentCount*load.heavyCount+index)%load.heavyShardCount)
				}
				switch flow := w.getFlow(id); {
				case w.canStart(flow):
					handleOperation(w.takeShare(flow, &operation, now), &operation, now)
				case w.admitToBacklog(flow, &operation):
					w.enqueueOperation(flow, operation)
				default:
					handleOperation(windowShare{}, &operation, now)
				}
			}
			totals.peakQueuedBytes = max(totals.peakQueuedBytes, w.responsive.queuedBytes+w.stalled.queuedBytes)
		}
	}
	if w.usedBytes != 0 || w.responsive != (flowUsage{}) || w.stalled != (flowUsage{}) || totals.peakQueuedBytes > 3*maxBacklogBytes {
		t.Errorf("the window ended as %+v, and had up to %d bytes queued", w, totals.peakQueuedBytes)
	}
	return totals
}

func TestStoppedShardsDelayAStreamOnlyBriefly(t *testing.T) {
	for name, load := range map[string]windowLoad{
		"one shard":    {heavyCount: 50, heavyShardCount: 1, operationBytes: 50},
		"with timeout": {heavyCount: 50, heavyShardCount: 1, operationBytes: 50, timeout: 5 * time.Second},
		"many shards":  {heavyCount: 50, heavyShardCount: 300, operationBytes: 50},
		"large values": {heavyCount: 1, heavyShardCount: 10, operationBytes: 32 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			if totals := runWindowLoad(t, load); totals.lightRefusalCount > 0 || totals.longestSendDelay > 5*stallTimeout/2 {
				t.Errorf("the totals are %+v; expected no refusal or long delay for the healthy shard", totals)
			}
		})
	}
}

// The window allows about 40,000 operations/s at a latency of 100 ms.
func TestOverloadedStreamRefusesOnlyMessagesWithATimeout(t *testing.T) {
	load := windowLoad{heavyCount: 100, heavyShardCount: 8, operationBytes: 50, heavyLatency: 100 * time.Millisecond}
	if totals := runWindowLoad(t, load); totals.heavyRefusalCount+totals.lightRefusalCount > 0 {
		t.Errorf("without a timeout the totals are %+v; expected flow control and no refusal", totals)
	}
	load.timeout = 5 * time.Second
	if totals := runWindowLoad(t, load); totals.lightRefusalCount > 0 || totals.longestSendDelay > load.timeout/burstDivisor || totals.heavyAnswerCount < 280_000 {
		t.Errorf("with a timeout the totals are %+v; expected full goodput, and an early refusal of the heavy shards' excess", totals)
	}
}

func TestLateStreamPassesFewOperationsToARefusingRouter(t *testing.T) {
	const operationCount = 10 * (shedsPerRefusal + 1)
	w, timing := newStreamWindow(), &messageTiming{timeout: time.Second, lateness: h2server.Late}
	startedCount := 0
	for range operationCount {
		if !w.shedOperation(timing, false) {
			startedCount++
			w.noteRefusal()
		}
	}
	if startedCount != 10 {
		t.Errorf("%d of %d operations were passed to the router, expected 10", startedCount, operationCount)
	}
	w.noteRefusal()
	if w.shedOperation(timing, true) || w.shedOperation(&messageTiming{timeout: time.Second}, false) {
		t.Error("a refusal by the router got a settling or a timely operation shed")
	}
}

func TestLateStreamShedsUntilItHasCaughtUp(t *testing.T) {
	w, now := newStreamWindow(), time.UnixMilli(0)
	isShed := func(lateness h2server.Lateness, isSettling bool) bool {
		return w.shedOperation(&messageTiming{arrivedAt: now, timeout: 5 * time.Second, lateness: lateness}, isSettling)
	}
	for w.usedBytes < minActiveBytes {
		if isShed(h2server.Late, false) || !isShed(h2server.Expired, false) {
			t.Fatalf("with %d bytes in progress, expected that only an expired operation is shed", w.usedBytes)
		}
		w.takeShare(w.getFlow(flowID{}), &queuedOperation{}, now)
	}
	for index, step := range []struct {
		lateness           h2server.Lateness
		isSettling, isShed bool
	}{
		{h2server.Timely, false, false}, {h2server.Late, false, true}, {h2server.Late, true, false}, {h2server.Expired, true, true}, {h2server.Timely, false, false},
	} {
		if isShed(step.lateness, step.isSettling) != step.isShed {
			t.Errorf("step %d did not match %+v", index, step)
		}
	}
}
