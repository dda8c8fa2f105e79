package node

import (
	"runtime"
	"time"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/poll"
)

// The targets are prefetched while 1/minUsedTargetDivisor of them are in use, and they fit in a part of a core's cache.
const (
	minUsedTargetDivisor = 8
	maxPrefetchedTargets = 8 << 10
)

// replyTarget says where the result of a request goes.
type replyTarget struct {
	responder responder
	id        uint64
	kind      command.Kind
	// isSampled means that keySampler waits for the result.
	isSampled bool
	// admittedAt is the time of the iteration that passed the request to the engine.
	admittedAt time.Duration
}

// responder receives results on the event loop. result is borrowed.
type responder interface {
	deliverResult(loop *eventLoop, target replyTarget, result *command.Result)
}

// eventLoop owns the engine and implements engine.Host. Only its goroutine uses its fields.
type eventLoop struct {
	node      *Node
	engine    *engine.Engine
	startTime time.Time
	stopped   chan struct{}
	// iterationTime is the monotonic time at the start of this iteration.
	iterationTime time.Duration
	// roundTime is the start of the latest iteration that admitted a client request.
	roundTime    time.Duration
	measurements Measurements
	keySampler   keySampler
	usage        loopUsage
	loopWait     loopWait
	processUsage processUsage
	machineUsage machineUsage
	pacing       engine.Pacing
	credits      *creditCarrier

	// targets is indexed by ticket minus one, so that no ticket is zero.
	targets     []replyTarget
	freeTickets []engine.Ticket
	// answeredSessions contains the sessions with responses from this iteration.
	answeredSessions []*session
}

func (l *eventLoop) readClock() engine.Time {
	now := time.Now()
	return engine.Time{Monotonic: now.Sub(l.startTime) + time.Nanosecond, UnixMs: now.UnixMilli()}
}

func (l *eventLoop) run() {
	defer close(l.stopped)
	// The runtime preempts this goroutine every 10 ms. Without a thread of its own, it then waits up to 4 ms for another.
	runtime.LockOSThread()
	l.loopWait.open()
	defer l.loopWait.close()
	var batch inputs
	for isRoundDue := true; l.node.inbox.exchangeInputs(&batch); {
		now := l.readClock()
		l.engine.SetTime(now)
		l.iterationTime = now.Monotonic
		l.applyInputs(&batch)
		l.prefetchTargets()
		if isRoundDue {
			l.node.inbox.requests.drainRequests(l.engine.PrefetchRequest, l.submitRequest)
		}
		deadline := l.engine.Flush()
		l.sendResponses()
		deadline = min(deadline, l.credits.runTimers())
		l.updatePacing()
		l.reportLoopWait()
		l.reportUsage()
		isRoundDue = l.waitForInputs(deadline)
	}
}

// waitForInputs returns when the next iteration should start, and reports whether it may admit client requests.
func (l *eventLoop) waitForInputs(deadline time.Duration) (isRoundDue bool) {
	poller := l.node.inbox.poller
	if l.engine.HasBacklog() {
		poller.ServeBriefly()
		return true
	}
	poll.Sleep(l.iterationTime + l.pacing.Iteration - time.Since(l.startTime))
	if delay := l.roundTime + l.pacing.Round - time.Since(l.startTime); delay > 0 && poller.WaitPrompt(delay) {
		if time.Since(l.startTime) < l.roundTime+l.pacing.Round {
			return false
		}
		deadline = 0
	}
	if !l.node.inbox.requests.isEmpty() {
		deadline = 0
	}
	poller.Wait(deadline - time.Since(l.startTime))
	return true
}

func (l *eventLoop) applyInputs(batch *inputs) {
	for _, call := range batch.calls {
		call(l.engine)
	}
	data := batch.frameBytes
	for _, frame := range batch.frames {
		if err := l.engine.ReceiveFrame(frame.from, data[:frame.size:frame.size]); err != nil {
			l.node.logPeerError("closing the connection after a malformed frame", l.node.getNodeName(frame.from), err)
			l.node.mesh.Disconnect(frame.from)
		}
		data = data[frame.size:]
	}
	l.credits.drainResults()
	l.node.traffic.peerReceived.addFrames(len(batch.frames), len(batch.frameBytes))
}

func (l *eventLoop) submitRequest(request *clientRequest, body []byte) {
	l.roundTime = l.iterationTime
	ticket := l.allocateTicket(&request.replyTarget)
	if !l.keySampler.Skip() {
		l.targets[ticket-1].isSampled = true
		l.keySampler.beginSample(ticket, request.shard, body)
	}
	var deadline time.Duration
	if request.timeout != 0 {
		deadline = l.iterationTime + request.timeout
	}
	l.engine.Submit(engine.Request{
		Ticket: ticket, Client: request.client, Shard: request.shard, KeyHash: request.keyHash, Deadline: deadline, Body: body,
	})
}

// prefetchTargets loads all targets if many are in use. A busy iteration evicts them, and then uses them in no order.
func (l *eventLoop) prefetchTargets() {
	usedCount := len(l.targets) - len(l.freeTickets)
	if len(l.targets) <= min(usedCount*minUsedTargetDivisor, maxPrefetchedTargets) {
		prefetch.Slice(l.targets)
	}
}

func (l *eventLoop) allocateTicket(target *replyTarget) engine.Ticket {
	var ticket engine.Ticket
	if last := len(l.freeTickets) - 1; last >= 0 {
		ticket, l.freeTickets = l.freeTickets[last], l.freeTickets[:last]
		l.targets[ticket-1] = *target
	} else {
		l.targets = append(l.targets, *target)
		ticket = engine.Ticket(len(l.targets))
	}
	l.targets[ticket-1].admittedAt = l.iterationTime
	return ticket
}

func (l *eventLoop) sendResponses() {
	for _, answered := range l.answeredSessions {
		answered.sendLoopResponses()
		answered.isAnswered = false
	}
	clear(l.answeredSessions)
	l.answeredSessions = l.answeredSessions[:0]
}

// Respond implements engine.Host.
func (l *eventLoop) Respond(ticket engine.Ticket, result *command.Result) {
	target := l.targets[ticket-1]
	l.targets[ticket-1] = replyTarget{}
	l.freeTickets = append(l.freeTickets, ticket)
	if target.isSampled {
		l.keySampler.endSample(ticket, target.kind, result.Status)
	}
	if result.Refusal == command.RefusalQueueFull {
		l.node.traffic.overloadRefusals.Add(1)
	} else {
		l.measurements.recordRequest(target.kind, result.Status, l.iterationTime-target.admittedAt)
	}
	target.responder.deliverResult(l, target, result)
}

// SendFrame implements engine.Host.
func (l *eventLoop) SendFrame(to quorum.NodeID, frame []byte) {
	if l.node.mesh.Send(to, frame) {
		l.node.traffic.peerSent.addFrames(1, len(frame))
	} else {
		l.node.traffic.droppedPeerFrames.Add(1)
	}
}
