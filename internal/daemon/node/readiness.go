package node

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxUnansweredPolls is the timeout of the event loop's answer. Counting polls instead of time excludes a pause of the whole process.
const maxUnansweredPolls = 20

// WatchReadiness passes the reason why callers should avoid this node, or nil, to report, until ctx ends.
// reportCellFault gets the judgement in which the peers that have exited count as unreachable too.
func (n *Node) WatchReadiness(ctx context.Context, report, reportCellFault func(fault error)) {
	type verdicts struct {
		own                 health.Verdict
		peers, runningPeers []health.Verdict
	}
	var judge, cellJudge health.ReadinessJudge
	startTime, answers, ticks := time.Now(), make(chan verdicts, 1), time.Tick(health.ReadinessPollInterval)
	for unansweredCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case answer := <-answers:
			unansweredCount = 0
			report(judge.Observe(answer.own, answer.runningPeers, time.Since(startTime)))
			reportCellFault(cellJudge.Observe(answer.own, answer.peers, time.Since(startTime)))
		case <-ticks:
			if unansweredCount++; unansweredCount == 1 {
				n.inbox.pushCall(func(e *engine.Engine) {
					own, peers := e.GetVerdicts()
					answers <- verdicts{own, peers, n.omitExitedPeers(e.GetPeerIDs(), peers)}
				})
			} else if unansweredCount >= maxUnansweredPolls {
				report(judge.NoteFault(errors.New("this node's event loop is stalled"), time.Since(startTime)))
			}
		}
	}
}

// omitExitedPeers returns the verdicts, which are indexed like ids, of the peers that may be running. An exited peer
// cannot be on the other side of a partition, so it is no reason to send callers to another node.
func (n *Node) omitExitedPeers(ids []quorum.NodeID, verdicts []health.Verdict) []health.Verdict {
	running := make([]health.Verdict, 0, len(verdicts))
	for index, verdict := range verdicts {
		if verdict.State != health.Down || !n.mesh.HasExited(ids[index]) {
			running = append(running, verdict)
		}
	}
	return running
}
