package replica

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/quorum"
)

// acceptLeader returns false, after telling the sender, if the message is from an earlier term. It also does while the replica must not reply.
func (r *Replica) acceptLeader(from quorum.NodeID, message *Message) bool {
	if message.Term < r.state.Term {
		r.send(from, Message{Kind: NotLeader, Urgent: true})
		return false
	}
	if r.IsLeader() {
		// Possible only after more disk losses than the table tolerates; neither log is touched.
		return false
	}
	if r.prefersEarlyBallotTo(from) {
		return false
	}
	if r.leader != from || r.role == candidate {
		r.becomeFollower(from)
		r.election.attemptCount = 0
	}
	r.election.leaderCheckAt = 0
	r.election.voteOpenUntil, r.election.earlyCandidate = 0, 0
	if !r.admitLeaderUnderTrust(from) {
		return false
	}
	if message.BootID == r.recovery.bootID {
		r.recovery.recoveryIndex = max(r.recovery.recoveryIndex, message.RecoveryIndex)
	}
	return true
}

func (r *Replica) replyToLeader(to quorum.NodeID, request *Message, accepted bool, index uint64) {
	r.replyAfterFlush(to, Message{
		Kind: AppendReply, Urgent: request.Urgent || !accepted, Accepted: accepted,
		RPCID: request.RPCID, Position: Position{Index: index}, Commit: r.getReportedCommit(), DataBytes: uint64(r.application.EstimateDataBytes()),
	})
}

func (r *Replica) handleAppend(from quorum.NodeID, message *Message) {
	if !checkEntries(message.Payload) || !r.acceptLeader(from, message) {
		return
	}
	r.noteSuccessor(message)
	if len(message.Payload) > 0 {
		if r.IsDiskBehind() || r.isLoadBehind() {
			return // as if the message were lost; the leader retransmits it
		}
		r.barriers.receivesBatches = !message.Urgent
	}
	index := message.Position.Index
	if !r.HasData() || index > r.log.last.Index {
		r.replyToLeader(from, message, false, r.log.last.Index)
		return
	}
	if !r.checkCommitted(message.Position) {
		return
	}
	if index > r.log.commitIndex && !r.log.contains(message.Position) {
		r.replyToLeader(from, message, false, r.log.commitIndex)
		return
	}
	index, isMerged := r.mergeEntries(index, message.Payload, message.Commit)
	if !isMerged {
		return
	}
	r.log.commitThrough(min(message.Commit, index))
	r.replicatedIndex = message.Replicated
	if r.ownCatchUp.isBehind && index >= message.Commit {
		r.finishCatchUp()
	}
	if r.disk.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
	r.replyToLeader(from, message, true, index)
}

// mergeEntries takes entries of the current term's leader that follow index, where the logs match. It returns the last taken one's index, or false after a halt.
// It may stop before a table after commitIndex.
func (r *Replica) mergeEntries(index uint64, entries []byte, commitIndex uint64) (lastIndex uint64, isMerged bool) {
	// Commands after the end of the log conflict with nothing, and no other state tracks them.
	if index == r.log.last.Index && !r.IsHalted() {
		entries = r.log.appendCommands(entries)
		index = r.log.last.Index
	}
	for reader := codec.NewReader(entries); reader.Len() > 0; {
		next := readEntry(&reader)
		if index++; !r.checkCommitted(Position{next.term, index}) {
			return 0, false
		}
		if index <= r.log.commitIndex || r.log.contains(Position{next.term, index}) {
			continue
		}
		// A leader that hears too few members plans a table without them. If the fault is its own, that table would stop the shard.
		if next.kind == configEntry && index > commitIndex && r.env.hasStaleEcho(r.leader) && r.hasCurrentFastQuorum() {
			return index - 1, true
		}
		if index <= r.log.last.Index {
			r.truncateAfter(index - 1)
		}
		r.appendEntry(next)
	}
	return index, true
}

func (r *Replica) appendEntry(next entry) {
	r.log.append(next)
	r.trackConfig(next, r.log.last.Index)
	r.trackIncarnation(next, r.log.last.Index)
	if next.kind == incarnationEntry {
		r.checkOwnIncarnation(r.log.last.Index)
	}
}

func (r *Replica) trackConfig(next entry, index uint64) {
	if next.kind == configEntry {
		config, _ := decodeConfig(next.payload) // checkEntries has accepted it
		r.members.configs = append(r.members.configs, loggedConfig{config, Position{next.term, index}})
		r.activateConfig()
	}
}

func (r *Replica) truncateAfter(index uint64) {
	if r.IsLeader() {
		invariant.Failf("shard %d: the leader of term %d truncates after index %d", r.shard, r.state.Term, index)
	}
	r.log.truncateAfter(index)
	r.disk.savedIndex = min(r.disk.savedIndex, index)
	r.incarnations = r.incarnations.truncateAfter(index)
	if r.members.truncateAfter(index) {
		r.activateConfig()
	}
	r.application.NoteTruncation(index)
}
