package replica

import (
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// maxDeferredReplies bounds the replies that wait for a stalled disk. Senders retransmit.
const maxDeferredReplies = 1024

type deferredReply struct {
	batch   uint64
	to      quorum.NodeID
	message Message
}

// replyQueue contains the replies that wait for a flush, in the order of their batches.
type replyQueue []deferredReply

// add keeps at most one Payload in the queue, which bounds its memory.
func (q *replyQueue) add(reply deferredReply) {
	if len(reply.message.Payload) > 0 && slices.ContainsFunc(*q, func(queued deferredReply) bool { return len(queued.message.Payload) > 0 }) {
		reply.message.Payload = nil
	}
	if count := len(*q); count > 0 && reply.covers(&(*q)[count-1]) {
		last := &(*q)[count-1].message
		reply.message.Urgent = reply.message.Urgent || last.Urgent
		*last = reply.message
	} else if count < maxDeferredReplies {
		*q = append(*q, reply)
	}
}

// covers reports that both are acknowledgements that wait for the same flush, and that d makes earlier redundant.
func (d *deferredReply) covers(earlier *deferredReply) bool {
	return d.message.isAcknowledgement() && earlier.message.isAcknowledgement() && earlier.batch == d.batch &&
		earlier.message.Term == d.message.Term && earlier.message.Position.Index <= d.message.Position.Index
}

func (m *Message) isAcknowledgement() bool { return m.Kind == AppendReply && m.Accepted }
