package engine

// All shards of a node share one log, and one connection to each peer, so a small write waits for the bytes that precede it.
// A leader therefore keeps only a few large writes uncommitted. The others wait here, where small ones pass them.
// journal/large-writes.md has the measurements.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// largeWriteBit marks a ticket that is the ID of a write in largeWrites.window.
	largeWriteBit Ticket = 1 << 62
	// minLargeQueueWeight takes a burst of 8 MiB at a node that has been idle.
	minLargeQueueWeight = 8 << 10
)

type largeWrites struct {
	queue      admission.Queue[queuedRequest]
	window     admission.ByteWindow[Ticket]
	throughput admission.Throughput
	sampleAt   time.Duration
}

// routeRequest starts request, unless it is a large write that must wait.
func (e *Engine) routeRequest(request *Request) {
	kind := command.PeekKind(request.Body)
	e.noteRequestKind(kind)
	isLarge := kind == command.Put && len(request.Body) >= e.options.LargeWriteBytes
	if !isLarge && kind.IsWrite() {
		e.largeWrites.window.NoteSmallWrite(e.now.Monotonic)
	}
	if !isLarge || !e.isLeaderOf(request) {
		e.startRequest(request)
		return
	}
	large, now := &e.largeWrites, e.now.Monotonic
	queueLimit := min(max(large.throughput.GetWeight(admission.BurstDelay), minLargeQueueWeight), maxQueueWeight)
	switch {
	case large.queue.IsEmpty() && large.window.GetStartTime(now) <= now:
		e.startLargeWrite(*request)
	case !large.queue.HasShare(request.Client, queueLimit):
		e.scratch.result = buildExhausted(command.RefusalQueueFull, command.QueueFullMessage)
		e.respond(request.Ticket, &e.scratch.result)
	default:
		queued := queuedRequest{Request: *request, queuedAt: now}
		queued.Body = slices.Clone(request.Body)
		large.queue.Push(request.Client, queued, admission.GetWeight(len(queued.Body)), now)
	}
}

func (e *Engine) isLeaderOf(request *Request) bool {
	target := e.findShard(request.Shard)
	return target != nil && target.IsLeader()
}

func (e *Engine) startLargeWrite(request Request) {
	large, now := &e.largeWrites, e.now.Monotonic
	if isDue(&large.sampleAt, now, tickInterval) {
		large.window.AddBaseLatency(e.monitor.EstimateBaseLatency(), now)
	}
	// After a change of leader the write is redirected, or waits for the election, and uses no part of the log.
	if e.isLeaderOf(&request) {
		large.throughput.AddCompletion(admission.GetWeight(len(request.Body)), now)
		request.Ticket = largeWriteBit | Ticket(large.window.StartWrite(request.Ticket, len(request.Body), now))
	}
	e.startRequest(&request)
}

// startLargeWrites fills the window. It has a bound per iteration of its own, so that small requests cannot starve the large ones.
func (e *Engine) startLargeWrites() {
	large, now := &e.largeWrites, e.now.Monotonic
	for startedWeight := 0; !large.queue.IsEmpty() && startedWeight < e.options.MaxIterationWeight && large.window.GetStartTime(now) <= now; {
		queued, _ := large.queue.Pop(now)
		if queued.exceedsTimeoutShare(now) {
			e.refuseForOverload(queued.Ticket)
			continue
		}
		startedWeight += queued.getWeight()
		e.startLargeWrite(queued.Request)
	}
}

// limitToLargeWriteStart returns deadline, or the earlier time at which a queued write may start.
func (e *Engine) limitToLargeWriteStart(deadline time.Duration) time.Duration {
	if e.largeWrites.queue.IsEmpty() {
		return deadline
	}
	return min(deadline, e.largeWrites.window.GetStartTime(e.now.Monotonic))
}

// finishLargeWrite returns the ticket that startLargeWrite has replaced.
func (e *Engine) finishLargeWrite(ticket Ticket, result *command.Result) Ticket {
	return e.largeWrites.window.FinishWrite(admission.WriteID(ticket&^largeWriteBit), result.Status.IsDefinite(), e.now.Monotonic)
}
