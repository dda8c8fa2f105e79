package sim

// A false majority gives a term two leaders only in rare schedules, so the oracle checks each election itself:
// the winner has received votes of that term from a write quorum.

import (
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

type ballotID struct {
	shard quorum.ShardID
	term  uint64
}

// recordVotes decodes the frame only if p is a candidate.
func (p *process) recordVotes(arrived *frame) {
	if p.cluster.isOracleOff || !slices.ContainsFunc(p.replicas, func(observed observedReplica) bool { return observed.IsCandidate }) {
		return
	}
	for _, message := range p.cluster.inspector.DecodeMessages(arrived.data) {
		isVote := message.Kind == replica.VoteReply && message.Accepted || message.Kind == replica.ConditionalVote
		if isVote && message.Flags&quorum.Unflushed == 0 {
			if p.receivedVotes == nil {
				p.receivedVotes = map[ballotID]nodeSet{}
			}
			p.receivedVotes[ballotID{message.Shard, message.Term}] |= arrived.from.bit
		}
	}
}

// checkVotes follows the election of p, whose log ends with last.
func (p *process) checkVotes(shard quorum.ShardID, last *logEntry) {
	term := last.position.Term
	for last.position.Term == term {
		last = last.parent
	}
	voters := p.receivedVotes[ballotID{shard, term}] | p.bit
	if !p.cluster.hasQuorum(&last.config.Config, quorum.Write, voters) {
		failf("shard %d: %s leads term %d with the votes of %v under %s",
			shard, p.name, term, p.cluster.describeNodes(voters), p.cluster.describeConfig(&last.config.Config))
	}
}
