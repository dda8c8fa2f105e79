package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
)

// maxUnansweredPolls is the timeout of the event loop's answer. Counting polls instead of time excludes a pause of the whole process.
const maxUnansweredPolls = 20

// WatchReadiness passes the reason why callers should avoid this node, or nil, to report, until ctx ends.
// reportCellFault gets the judgement in which a silent majority of the peers always counts.
func (n *Node) WatchReadiness(ctx context.Context, report, reportCellFault func(fault error)) {
	type verdicts struct {
		own                 health.Verdict
		peers, countedPeers []health.Verdict
	}
	var judge, cellJudge health.ReadinessJudge
	startTime, answers, ticks := time.Now(), make(chan verdicts, 1), time.Tick(health.ReadinessPollInterval)
	for unansweredCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case answer := <-answers:
			unansweredCount = 0
			report(judge.Observe(answer.own, answer.countedPeers, time.Since(startTime)))
			reportCellFault(cellJudge.Observe(answer.own, answer.peers, time.Since(startTime)))
		case <-ticks:
			if unansweredCount++; unansweredCount == 1 {
				n.inbox.pushCall(func(e *engine.Engine) {
					own, peers := e.GetVerdicts()
					answers <- verdicts{own, peers, omitSilentMajority(e, peers)}
				})
			} else if unansweredCount >= maxUnansweredPolls {
				report(judge.NoteFault(errors.New("this node's event loop is stalled"), time.Since(startTime)))
			}
		}
	}
}

// omitSilentMajority returns peers without the silent ones, if they are most of the cell and a shard has a quorum without them.
// Whether they are dead or beyond a partition, only the nodes of this side can then serve that shard.
func omitSilentMajority(e *engine.Engine, peers []health.Verdict) []health.Verdict {
	if !health.AreMostDown(peers) {
		return peers
	}
	reachableCount, _ := e.CountShardsByQuorum()
	if reachableCount == 0 {
		return peers
	}
	return slices.DeleteFunc(slices.Clone(peers), health.Verdict.IsSilent)
}

// IsInPartialOutage reports that some of this node's data shards lack a reachable quorum, and that others have one.
func (n *Node) IsInPartialOutage(ctx context.Context) (bool, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) (bool, error) {
		reachableCount, unreachableCount := e.CountShardsByQuorum()
		return reachableCount > 0 && unreachableCount > 0, nil
	})
}
