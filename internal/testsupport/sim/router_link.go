package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/core"
)

const (
	retransmissionTimeout = 200 * millisecond
	// relayTimeout is that of package node.
	relayTimeout = 2 * time.Second
)

var errDialFailed = errors.New("simulated dial failure")

// routerLink is a TCP connection from a router to one process, and implements core.Link. Loss and
// partitions delay its frames in order. Requests that were sent before it closed may still arrive.
type routerLink struct {
	router *routerHost
	server *process
	conn   *core.Connection
	// Each queue has a scheduled delivery for its first frame.
	requests, responses []streamFrame
	isClosed            bool
}

type streamFrame struct {
	arrivalAt time.Duration
	deliver   func()
}

func (c *cluster) isBlocked(from, to *node) bool {
	return from != to && c.links[from.index][to.index].blockCount > 0
}

// sendInOrder calls deliver once the frames before it in queue have arrived and the link is not blocked.
func (c *cluster) sendInOrder(queue *[]streamFrame, from, to *node, deliver func()) {
	delay := c.drawFrameDelay(from)
	if c.drawPercent(c.lossPercent) {
		delay += retransmissionTimeout
	}
	if *queue = append(*queue, streamFrame{c.now + delay, deliver}); len(*queue) > 1 {
		return
	}
	var deliverFirst func()
	deliverFirst = func() {
		if c.isBlocked(from, to) {
			c.schedule(c.drawDuration(retransmissionTimeout), deliverFirst)
			return
		}
		first := (*queue)[0]
		if *queue = (*queue)[1:]; len(*queue) > 0 {
			c.schedule(max((*queue)[0].arrivalAt-c.now, 0), deliverFirst)
		}
		first.deliver()
	}
	c.schedule(delay, deliverFirst)
}

// GetVersion implements core.Link.

// CountQueuedBytes implements core.Link.
func (*routerLink) CountQueuedBytes() int { return 0 }

// NotePendingRequests implements core.Link.
func (l *routerLink) NotePendingRequests() {
	r, c := l.router, l.router.cluster
	r.schedule(c.drawDuration(c.wakeLatency), func() {
		r.schedule(l.conn.ReserveFrame(r.readClock()), func() {
			if frame := l.conn.TakeFrame(nil, r.readClock()); len(frame) > 0 && !l.isClosed {
				c.hashEvent(frame)
				c.sendInOrder(&l.requests, r.home, l.server.node, func() { l.receiveRequests(frame) })
			}
		})
	})
}

// Close implements core.Link.
func (l *routerLink) Close() {
	if r, c := l.router, l.router.cluster; !l.isClosed {
		l.isClosed = true
		for index := c.random.IntN(len(l.requests) + 1); index < len(l.requests); index++ {
			l.requests[index].deliver = func() {}
		}
		r.schedule(0, func() { l.conn.NoteClosed(r.readClock()) })
	}
}

// receiveRequests does the work of a node's session.
func (l *routerLink) receiveRequests(frame []byte) {
	p, c := l.server, l.router.cluster
	if !p.isAlive() {
		// A machine that lost power resets the connection only once it is back.
		c.schedule(c.drawDuration(pick(c.random, c.networkLatency, time.Second)), l.Close)
		return
	}
	p.otherWork += c.costs.routerFrame
	for reader := codec.NewReader(frame); reader.Len() > 0; {
		var request command.SessionRequest
		requireNoError("decode a request", request.Decode(&reader))
		respond := func(result *command.Result) { l.sendResponse(request.ID, result) }
		if request.Flags&command.SessionPing != 0 {
			p.post(func() { respond(p.buildPingResult()) })
			continue
		}
		if l.router.owner == nil {
			c.clientRequestCount++
		} else {
			c.nodeRequestCount++
		}
		if command.PeekKind(request.Body) == command.Scan && request.ID == core.BuildProbeID(request.Shard) {
			probe := &operation{key: &key{shard: c.shards[request.Shard]}, command: command.Command{Kind: command.Scan}, body: request.Body}
			p.submit(&attempt{operation: probe, client: l.router.id, onAnswer: respond, isRouteProbe: true})
			continue
		}
		sent := c.findRoutedOperation(request.Shard, request.Body)
		if c.trace != nil {
			respond = l.traceRequest(&request, sent, respond)
		}
		timeout := time.Duration(request.TimeoutMs) * millisecond
		if request.Flags&command.SessionRelay != 0 {
			p.post(func() { p.relay(sent, timeout, respond) })
		} else {
			p.submit(&attempt{operation: sent, client: l.router.id, onAnswer: respond, timeout: timeout})
		}
	}
}

func (p *process) buildPingResult() *command.Result {
	if p.clusterMap == nil {
		return &command.Result{}
	}
	return &command.Result{MapVersion: p.clusterMap.Version}
}

// relay passes a write to the embedded router of p.
func (p *process) relay(sent *operation, timeout time.Duration, respond core.Callback) {
	p.cluster.count("router: write relayed")
	p.getEmbeddedRouter().submit(sent.key.shard.id, &sent.command, min(cmp.Or(timeout, relayTimeout), relayTimeout), respond)
}

func (p *process) getEmbeddedRouter() *routerHost {
	if p.router == nil {
		p.router = p.cluster.newRouter(p.node, p, time.Minute)
	}
	return p.router
}

func (l *routerLink) sendResponse(id uint64, result *command.Result) {
	r, frame := l.router, command.AppendSessionResponse(nil, id, result)
	l.server.emit(func() {
		r.cluster.sendInOrder(&l.responses, l.server.node, r.home, func() {
			r.schedule(0, func() {
				if !l.isClosed {
					requireNoError("receive a response", l.conn.ReceiveFrame(frame, r.readClock()))
				}
			})
		})
	})
}

// resetRouterLinks closes the routers' connections to some nodes, as a proxy or a firewall can.
func (c *cluster) resetRouterLinks() {
	victims := c.drawVictims()
	for _, reset := range slices.Clone(c.routerLinks) {
		if victims.has(reset.server.node) {
			reset.Close()
		}
	}
}
