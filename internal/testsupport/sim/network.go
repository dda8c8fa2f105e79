package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/replica"
)

// network is weaker than TCP: it also duplicates and reorders frames, and delivers them across restarts.
type network struct {
	// links is indexed by sender, then receiver.
	links [][]link
	networkFaults
	freeFrames []*frame
	inspector  engine.FrameInspector
	// lastMessageAt is when a frame last contained more than a heartbeat; it is kept only if isWatchingIdleness.
	lastMessageAt      time.Duration
	isWatchingIdleness bool
}

type networkFaults struct {
	lossPercent, duplicatePercent, longDelayPercent int
	reorderWindow                                   time.Duration
	filters                                         []*messageFilter
}

type link struct {
	// blockCount counts the partitions that cut the link.
	blockCount int
	// hasLostFrame makes the next delivery a connection reset, which is how TCP reports a loss.
	hasLostFrame  bool
	lastArrivalAt time.Duration
	// delay applies to this direction only.
	delay time.Duration
}

// messageFilter drops or delays the frames to some nodes that contain a message of one kind.
type messageFilter struct {
	kind      replica.MessageKind
	receivers nodeSet
	// needsPayload lets the messages without a payload pass.
	needsPayload bool
	// releaseAt is zero to drop the frames.
	releaseAt time.Duration
}

func (f *messageFilter) matches(message replica.Message) bool {
	return message.Kind == f.kind && (!f.needsPayload || len(message.Payload) > 0)
}

type frame struct {
	from, to *node
	data     []byte
}

func (w *network) createLinks(nodeCount int) {
	for range nodeCount {
		w.links = append(w.links, make([]link, nodeCount))
	}
}

// isConnected reports whether a request and its response can pass between two nodes.
func (c *cluster) isConnected(a, b *node) bool {
	return a.process != nil && b.process != nil && c.links[a.index][b.index].blockCount+c.links[b.index][a.index].blockCount == 0
}

func (c *cluster) drawFrameDelay(from *node) time.Duration {
	delay := from.sendDelay + c.drawTailDelay(from) + c.networkLatency/2 + c.drawDuration(c.networkLatency/2+c.reorderWindow)
	if c.drawPercent(c.longDelayPercent) {
		delay += c.drawDuration(1500 * millisecond)
	}
	return delay
}

func (c *cluster) sendFrame(from, to *node, data []byte) {
	c.hashEvent(data)
	route, arrivalAt := &c.links[from.index][to.index], c.now+c.drawFrameDelay(from)+c.reserveLink(from, to, len(data))
	if c.reorderWindow == 0 && c.longDelayPercent == 0 {
		arrivalAt = max(arrivalAt, route.lastArrivalAt)
		route.lastArrivalAt = arrivalAt
	}
	isLost := route.blockCount > 0 || c.drawPercent(c.lossPercent)
	if len(c.filters) > 0 || c.isWatchingIdleness || c.trace != nil {
		messages := c.inspector.DecodeMessages(data)
		for _, filter := range c.filters {
			if filter.receivers.has(to) && slices.ContainsFunc(messages, filter.matches) {
				isLost, arrivalAt = isLost || filter.releaseAt == 0, max(arrivalAt, filter.releaseAt)
			}
		}
		if len(messages) > 0 && c.isWatchingIdleness {
			c.lastMessageAt = c.now
		}
		c.traceMessages(from, to, messages, isLost, arrivalAt)
	}
	if isLost {
		route.hasLostFrame = true
		return
	}
	c.queueFrame(from, to, data, arrivalAt)
	if c.drawPercent(c.duplicatePercent) {
		c.queueFrame(from, to, data, arrivalAt+c.drawDuration(pick(c.random, 5*millisecond, time.Second)))
	}
}

func (c *cluster) queueFrame(from, to *node, data []byte, arrivalAt time.Duration) {
	var queued *frame
	if last := len(c.freeFrames) - 1; last >= 0 {
		queued, c.freeFrames = c.freeFrames[last], c.freeFrames[:last]
	} else {
		queued = &frame{}
	}
	*queued = frame{from, to, append(queued.data[:0], data...)}
	c.queue.push(event{at: arrivalAt, frame: queued})
}

func (c *cluster) deliverFrame(arrived *frame) {
	from, receiver := arrived.from, arrived.to.process
	route := &c.links[from.index][arrived.to.index]
	if receiver == nil || route.blockCount > 0 {
		route.hasLostFrame = true
		c.freeFrames = append(c.freeFrames, arrived)
		return
	}
	if route.hasLostFrame {
		route.hasLostFrame = false
		receiver.post(func() { receiver.engine.NoteConnectionReset(from.id) })
		if sender := from.process; sender != nil {
			sender.post(func() { sender.engine.NoteConnectionReset(receiver.id) })
		}
	}
	receiver.recordVotes(arrived)
	receiver.frames = append(receiver.frames, arrived)
	receiver.wake()
}

// changeBlockCounts adds delta to the links from every sender to every receiver.
func (c *cluster) changeBlockCounts(senders, receivers nodeSet, delta int) {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if senders.has(from) && receivers.has(to) {
				c.links[from.index][to.index].blockCount += delta
			}
		}
	}
}
