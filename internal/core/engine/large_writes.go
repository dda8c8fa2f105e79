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
	// minLargeQueueWeight takes 32 MiB at any rate. A wait is cheap, whereas a refused write is soon sent again.
	minLargeQueueWeight = 32 << 10
	// A queued write is refused once less than 1/minRemainingTimeDivisor of its caller's time is left, so that it does not end as unknown.
	minRemainingTimeDivisor = 4
	// One that has waited for 1/longWaitDivisor of that time raises the rate, which leaves a margin before the refusals.
	longWaitDivisor = 3
	// A small write that takes over maxTimedWriteDuration waits for something else than large writes, such as a stalled shard.
	maxTimedWriteDuration = 200 * time.Millisecond
)

type largeWrites struct {
	queue      admission.Queue[queuedRequest]
	pacer      admission.WritePacer
	window     admission.ByteWindow[Ticket]
	throughput admission.Throughput
	sampleAt   time.Duration
	// timedTicket is the small write whose latency pacer gets next, or 0. It has started at timedAt.
	timedTicket Ticket
	timedAt     time.Duration
}

func (l *largeWrites) getStartTime(now time.Duration) time.Duration {
	return max(l.window.GetStartTime(now), l.pacer.GetStartTime())
}

func (l *largeWrites) noteSmallWrite(ticket Ticket, now time.Duration) {
	l.pacer.NoteSmallWrite(now)
	if l.timedTicket == 0 || now-l.timedAt > maxTimedWriteDuration {
		l.timedTicket = ticket
		l.timedAt = now
	}
}

func (l *largeWrites) finishTimedWrite(result *command.Result, now time.Duration) {
	l.timedTicket = 0
	// A result without a wait is a repeated one, or a rejection that needed no entry.
	if result.Status.IsDefinite() && now > l.timedAt {
		l.pacer.AddSmallWriteLatency(now-l.timedAt, now)
	}
}

// routeRequest starts request, unless it is a large write that must wait.
func (e *Engine) routeRequest(request *Request) {
	kind := command.PeekKind(request.Body)
	e.noteRequestKind(kind)
	isLarge := kind == command.Put && len(request.Body) >= e.options.LargeWriteBytes
	if !isLarge && kind.IsWrite() {
		e.largeWrites.noteSmallWrite(request.Ticket, e.now.Monotonic)
	}
	if !isLarge || !e.isLeaderOf(request) {
		e.startRequest(request)
		return
	}
	large, now := &e.largeWrites, e.now.Monotonic
	queueLimit := min(max(large.throughput.GetWeight(admission.BurstDelay), minLargeQueueWeight), maxQueueWeight)
	switch {
	case large.queue.IsEmpty() && large.getStartTime(now) <= now:
		e.startLargeWrite(*request)
	case !large.queue.HasShare(request.Client, queueLimit):
		e.scratch.result = buildExhausted(command.RefusalQueueFull, command.QueueFullMessage)
		e.respond(request.Ticket, &e.scratch.result)
	default:
		queued := queuedRequest{Request: *request, weight: request.getWeight(), queuedAt: now}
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
		large.pacer.StartWrite(len(request.Body), now)
		request.Ticket = largeWriteBit | Ticket(large.window.StartWrite(request.Ticket, len(request.Body), now))
	}
	e.startRequest(&request)
}

// startLargeWrites fills the window. It has a bound per iteration of its own, so that small requests cannot starve the large ones.
func (e *Engine) startLargeWrites() {
	large, now := &e.largeWrites, e.now.Monotonic
	for startedWeight := 0; !large.queue.IsEmpty() && startedWeight < e.options.MaxIterationWeight && large.getStartTime(now) <= now; {
		queued, _ := large.queue.Pop(now)
		if queued.hasWaitedLong(now) {
			large.pacer.NoteLongWait()
		}
		if queued.Deadline != 0 && queued.Deadline-now < (queued.Deadline-queued.queuedAt)/minRemainingTimeDivisor {
			e.refuseForOverload(queued.Ticket)
			continue
		}
		startedWeight += queued.weight
		e.startLargeWrite(queued.Request)
	}
}

func (r *queuedRequest) hasWaitedLong(now time.Duration) bool {
	return r.Deadline != 0 && now-r.queuedAt > (r.Deadline-r.queuedAt)/longWaitDivisor
}

// limitToLargeWriteStart returns deadline, or the earlier time at which a queued write may start.
func (e *Engine) limitToLargeWriteStart(deadline time.Duration) time.Duration {
	if e.largeWrites.queue.IsEmpty() {
		return deadline
	}
	return min(deadline, e.largeWrites.getStartTime(e.now.Monotonic))
}

// finishLargeWrite returns the ticket that startLargeWrite has replaced.
func (e *Engine) finishLargeWrite(ticket Ticket, result *command.Result) Ticket {
	return e.largeWrites.window.FinishWrite(admission.WriteID(ticket&^largeWriteBit), result.Status.IsDefinite(), e.now.Monotonic)
}
