package replica

// Quorum rule C lets recovering replicas proceed without the members that are silent. Silence is a
// matter of waiting long enough, and protects only against a majority of old disks: against a minority,
// the rule's arithmetic suffices. So a member is silent once it has been of no use for the recovery
// timeout, whether it answers nothing, cannot store the log, or keeps restarting.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// eventRun is a series of events with no long gap.
type eventRun struct{ firstAt, lastAt time.Duration }

func (e *eventRun) addEvent(now, maxGap time.Duration) {
	if e.firstAt == 0 || now-e.lastAt > maxGap {
		e.firstAt = now
	}
	e.lastAt = now
}

// hasLasted reports that the run spans duration and has not ended.
func (e *eventRun) hasLasted(duration, now, maxGap time.Duration) bool {
	return e.lastAt-e.firstAt >= duration && now-e.lastAt <= maxGap
}

// silenceTimers belong to one member.
type silenceTimers struct {
	// unanswered is indexed by quorum.Kind: a member that cannot flush still answers reads.
	unanswered [2]eventRun
	restarts   eventRun
	// bootSeenAt is when this replica learned of the member's present incarnation.
	bootSeenAt time.Duration
	// unflushedReplyAt is when the member last replied before a flush, or 0 if its present process has not.
	unflushedReplyAt time.Duration
}

// getMaxRequestGap ends a run of requests: one lost request, or a pause of this process, says nothing about the member.
func (e *Env) getMaxRequestGap() time.Duration { return max(e.RecoveryTimeout/2, 2*retransmitInterval) }

// getMaxRestartGap is an uptime in which a member with the newest log can wait out the others and be elected.
func (e *Env) getMaxRestartGap() time.Duration { return 2 * e.RecoveryTimeout }

func (t *silenceTimers) noteRequest(env *Env, kind quorum.Kind) {
	t.unanswered[kind].addEvent(env.Now, env.getMaxRequestGap())
}

func (r *Replica) noteReply(member *peer, kind quorum.Kind, reply *Message) {
	if reply.Kind != AppendReply || reply.Accepted {
		member.silence.unanswered[kind] = eventRun{}
	}
	member.silence.unanswered[quorum.Read] = eventRun{}
	if reply.BootID != member.lastBootID {
		member.lastBootID = reply.BootID
		member.silence.noteIncarnation(r.env)
	}
	if reply.Flags != member.lastFlags {
		member.lastFlags = reply.Flags
		r.policy.invalidate()
	}
}

func (t *silenceTimers) noteIncarnation(env *Env) {
	t.unanswered, t.bootSeenAt = [2]eventRun{}, env.Now
}

func (t *silenceTimers) noteRestart(env *Env) {
	t.noteIncarnation(env)
	t.unflushedReplyAt = 0
	t.restarts.addEvent(env.Now, env.getMaxRestartGap())
}

func (t *silenceTimers) isSilent(env *Env, kind quorum.Kind) bool {
	return t.unanswered[kind].hasLasted(env.RecoveryTimeout, env.Now, env.getMaxRequestGap()) ||
		t.restarts.hasLasted(env.RecoveryTimeout, env.Now, env.getMaxRestartGap())
}

// hasQuorum adds the silent members to replies, which matter only if a recovering member replied.
func (m *membership) hasQuorum(env *Env, kind quorum.Kind, replies quorum.Replies) bool {
	if timeout := env.RecoveryTimeout; timeout == 0 {
		replies.Silent = 0
	} else if replies.Recovering != 0 {
		for index := range m.peers {
			member := &m.peers[index]
			if member.silence.isSilent(env, kind) {
				replies.Silent = replies.Silent.With(index)
			}
			// Silence from before a member's start says nothing about the disk that it started on.
			if index != m.selfIndex && replies.Recovering.Has(index) && env.Now-member.silence.bootSeenAt < timeout {
				replies.Waiting = replies.Waiting.With(index)
			}
		}
	}
	return m.voters.HasQuorum(kind, replies)
}

// ListAwaitedVoters returns the silent voters if only they, or an operator's trust in the unverified disks, can complete a quorum.
func (r *Replica) ListAwaitedVoters(kind quorum.Kind) (awaited []quorum.NodeID) {
	// Only a replica that campaigns or waits for a commit has the members' current flags.
	if r.env.RecoveryTimeout == 0 || !r.isCampaignDue() && !r.isCommitLate(QueueTimeout) {
		return nil
	}
	replies := quorum.Replies{Trusted: r.collectTrusted(getLastBootID)}
	for index := range r.members.peers {
		if member := &r.members.peers[index]; !member.silence.isSilent(r.env, kind) && !r.env.isDown(member.node) {
			replies.Add(index, r.getLatestFlags(index))
		} else if r.members.voters.WithVotes().Has(index) {
			replies.Silent, awaited = replies.Silent.With(index), append(awaited, member.node)
		}
	}
	r.completeReplies(&replies, getLastBootID)
	isBlocked := !r.members.voters.HasQuorum(kind, replies) || r.awaitsCommittedEntry()
	replies.Trusted, replies.Recorded, replies.Records = replies.Accepted, 0, nil
	if isBlocked && r.members.voters.HasQuorum(kind, replies) {
		return awaited
	}
	return nil
}
