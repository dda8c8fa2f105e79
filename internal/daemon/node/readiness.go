package node

import (
	"context"
	"errors"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
)

// maxUnansweredPolls is the timeout of the event loop's answer. Counting polls instead of time excludes a pause of the whole process.
const maxUnansweredPolls = 20

// WatchReadiness passes the reason why callers should avoid this node, or nil, to report, until ctx ends.
func (n *Node) WatchReadiness(ctx context.Context, report func(fault error)) {
	type verdicts struct {
		own   health.Verdict
		peers []health.Verdict
	}
	var judge health.ReadinessJudge
	startTime, answers, ticks := time.Now(), make(chan verdicts, 1), time.Tick(health.ReadinessPollInterval)
	for unansweredCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case answer := <-answers:
			unansweredCount = 0
			report(judge.Observe(answer.own, answer.peers, time.Since(startTime)))
		case <-ticks:
			if unansweredCount++; unansweredCount == 1 {
				n.inbox.pushCall(func(e *engine.Engine) {
					own, peers := e.GetVerdicts()
					answers <- verdicts{own, peers}
				})
			} else if unansweredCount >= maxUnansweredPolls {
				report(judge.NoteFault(errors.New("this node's event loop is stalled"), time.Since(startTime)))
			}
		}
	}
}
