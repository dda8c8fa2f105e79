package replica

// Nearly every reply that waits for a flush is the acknowledgement of a replica that has recovered. These wait in one
// array per batch, so that the end of a flush costs a pass over that array, and loads no follower's state.
//
// A queued acknowledgement is sent even if its replica has since halted or begun a recovery. That is the schedule in
// which the flush ended at once, and the network delayed the message.

import "bunting.example/wqkv/internal/core/quorum"

// queuedAcknowledgement has the fields of an accepted AppendReply without flags.
type queuedAcknowledgement struct {
	replica                  *Replica
	shard                    quorum.ShardID
	isUrgent                 bool
	to                       quorum.NodeID
	rpcID, term, bootID      uint64
	index, commit, dataBytes uint64
}

// acknowledgementQueues is indexed by the parity of a batch, since only the one in flight and the open one are unflushed.
// Each queue has at most one element per replica.
type acknowledgementQueues [2][]queuedAcknowledgement

// queueAcknowledgement takes a reply that waits for the replica's last batch, or returns false if that needs the replica's own queue.
func (r *Replica) queueAcknowledgement(to quorum.NodeID, reply *Message) bool {
	if !reply.isAcknowledgement() || r.recovery.recovering || len(r.deferred) > 0 {
		return false
	}
	queue := &r.env.acknowledgements[r.disk.lastBatch%2]
	added := queuedAcknowledgement{
		replica: r, shard: r.shard, isUrgent: reply.Urgent, to: to, rpcID: reply.RPCID, term: reply.Term, bootID: reply.BootID,
		index: reply.Position.Index, commit: reply.Commit, dataBytes: reply.DataBytes,
	}
	if r.disk.acknowledgedBatch != r.disk.lastBatch {
		r.disk.acknowledgedBatch = r.disk.lastBatch
		r.disk.acknowledgementIndex = len(*queue)
		*queue = append(*queue, added)
		return true
	}
	earlier := &(*queue)[r.disk.acknowledgementIndex]
	if earlier.term != added.term || earlier.index > added.index {
		return false
	}
	added.isUrgent = added.isUrgent || earlier.isUrgent
	*earlier = added
	return true
}

// isAwaitingFlush reports whether some reply of this replica waits for a flush.
func (r *Replica) isAwaitingFlush() bool {
	return len(r.deferred) > 0 || r.disk.acknowledgedBatch > r.env.FlushedBatch
}

// CompleteBatch follows the flush of the batch after FlushedBatch. It sends the queued acknowledgements, and passes the
// shard of each leader that has counted its own to noteInput. NoteFlush must follow for the replicas with HasDeferredReplies.
func (e *Env) CompleteBatch(noteInput func(quorum.ShardID)) {
	e.FlushedBatch++
	queue := &e.acknowledgements[e.FlushedBatch%2]
	for index := range *queue {
		queued := &(*queue)[index]
		e.message = Message{
			Kind: AppendReply, Urgent: queued.isUrgent, Accepted: true, Shard: queued.shard, RPCID: queued.rpcID, Term: queued.term,
			BootID: queued.bootID, Position: Position{Index: queued.index}, Commit: queued.commit, DataBytes: queued.dataBytes,
		}
		if queued.to == e.Self {
			queued.replica.handleOwnAcknowledgement(&e.message)
			noteInput(queued.shard)
		} else {
			e.Node.Send(queued.to, &e.message)
		}
	}
	*queue = (*queue)[:0]
}
