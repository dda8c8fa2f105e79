package replica

import (
	"slices"

	"bunting.example/wqkv/internal/codec"
	"bunting.example/wqkv/internal/quorum"
)

// acceptLeader returns false, after telling the sender, if the message is from an earlier term.
func (r *Replica) acceptLeader(from quorum.NodeID, message *Message) bool {
	if message.Term < r.state.Term {
		r.send(from, Message{Kind: NotLeader, Urgent: true})
		return false
	}
	if r.IsLeader() {
		// Possible only after more disk losses than the table tolerates; neither log is touched.
		return false
	}
	if r.leader != from || r.role == candidate {
		r.becomeFollower(from)
		r.attemptCount = 0
	}
	r.leaderCheckAt = 0
	if message.BootID == r.bootID && r.recoveryIndex == 0 {
		r.recoveryIndex = message.RecoveryIndex
	}
	return true
}

func (r *Replica) replyToLeader(to quorum.NodeID, request *Message, accepted bool, index uint64) {
	r.replyAfterFlush(to, Message{
		Kind: AppendReply, Urgent: request.Urgent || !accepted, Accepted: accepted,
		RPCID: request.RPCID, Position: Position{Index: index}, Commit: r.commitIndex, DataBytes: uint64(r.machine.estimateDataBytes()),
	})
}

func (r *Replica) handleAppend(from quorum.NodeID, message *Message) {
	if !checkEntries(message.Payload) || !r.acceptLeader(from, message) {
		return
	}
	if len(message.Payload) > 0 {
		r.receivesBatches = !message.Urgent
	}
	index := message.Position.Index
	if !r.HasData() || index > r.log.last.Index {
		r.replyToLeader(from, message, false, r.log.last.Index)
		return
	}
	// Committed entries match those of every current leader, and may be compacted.
	if index > r.commitIndex && !r.log.contains(message.Position) {
		r.replyToLeader(from, message, false, r.commitIndex)
		return
	}
	for reader := codec.NewReader(message.Payload); reader.Len() > 0; {
		next := readEntry(&reader)
		if index++; index <= r.commitIndex || r.log.contains(Position{next.term, index}) {
			continue
		}
		if index <= r.log.last.Index {
			r.truncateAfter(index - 1)
		}
		r.appendEntry(next)
	}
	r.commitIndex = max(r.commitIndex, min(message.Commit, index))
	r.replicatedIndex = message.Replicated
	if r.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
	r.replyToLeader(from, message, true, index)
}

// ReceiveSnapshot installs a leader's state, which the node has already saved as checkpoint.
func (r *Replica) ReceiveSnapshot(from quorum.NodeID, message *Message, checkpoint Checkpoint) error {
	defer func() {
		if r.checkpointID != checkpoint.ID {
			r.env.Node.ReleaseCheckpoint(checkpoint.ID)
		}
	}()
	reader := codec.NewReader(message.Payload)
	base := readBase(&reader)
	// A snapshot from before the replica's removal is a delayed duplicate, and must not revive it.
	if err := reader.Finish(); err != nil || r.env.DiskFailed || base.Position.Index < r.state.Tombstone.Index {
		return err
	}
	r.observeTerm(message.Term)
	if !r.acceptLeader(from, message) {
		return nil
	}
	// Entries that follow a matching position may have been acknowledged, so they must stay.
	if base.Position.Index > r.commitIndex && !r.log.contains(base.Position) {
		r.replaceState(base, checkpoint)
		r.env.Counters.SnapshotsInstalled++
	}
	r.replyToLeader(from, message, true, base.Position.Index)
	return nil
}

func (r *Replica) appendEntry(next entry) {
	r.log.append(next)
	r.trackConfig(next, r.log.last.Index)
}

func (r *Replica) trackConfig(next entry, index uint64) {
	if next.kind == configEntry {
		config, _ := decodeConfig(next.payload) // checkEntries has accepted it
		r.configs = append(r.configs, loggedConfig{config, Position{next.term, index}})
		r.activateConfig()
	}
}

func (r *Replica) truncateAfter(index uint64) {
	r.log.truncateAfter(index)
	r.savedIndex = min(r.savedIndex, index)
	if r.getConfig().position.Index > index {
		r.configs = slices.DeleteFunc(r.configs, func(config loggedConfig) bool { return config.position.Index > index })
		r.activateConfig()
	}
	r.restartWaitingReads(index)
}
