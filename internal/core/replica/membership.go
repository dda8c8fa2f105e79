package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

type loggedConfig struct {
	Config
	position Position
}

// membership is the configurations in the log, and the members of the newest one.
type membership struct {
	// configs[0] is the newest applied configuration; the rest are in the log after the applied index.
	configs      []loggedConfig
	configSeenAt time.Duration
	// Only activate changes the next three: peers is parallel to voters.Nodes, and selfIndex is -1 while this replica is not a member.
	voters    quorum.Voters
	peers     []peer
	selfIndex int
	// intended are the shard's members according to the cluster map.
	intended []quorum.NodeID
}

// activate follows a change of the newest configuration. The members that it adds start with initial.
func (m *membership) activate(env *Env, initial progress) {
	config := m.getConfig()
	m.voters = quorum.NewVoters(config.Table, m.findOldTable())
	peers := make([]peer, len(m.voters.Nodes))
	for index, node := range m.voters.Nodes {
		if previous := m.findPeer(node); previous != nil {
			peers[index] = *previous
		} else {
			peers[index] = peer{node: node, progress: initial}
		}
	}
	m.peers, m.selfIndex, m.configSeenAt = peers, m.findIndex(env.Self), env.Now
	env.MembershipEpoch++
}

// findOldTable returns the table that a quorum needs beside the newest one, or an empty table. A join by one entry changes no
// threshold, but it can change the minority and the tie breaker of rule C, and replicas that lack the entry use the previous ones.
func (m *membership) findOldTable() quorum.Table {
	config := m.getConfig()
	if len(m.configs) < 2 || config.isJoint() {
		return config.Old
	}
	previous := m.configs[len(m.configs)-2].Table
	if config.Table.AddsOnlyNonVoters(previous) {
		return previous
	}
	return quorum.Table{}
}

// truncateAfter drops the configurations after index, and reports whether there were any.
func (m *membership) truncateAfter(index uint64) bool {
	count := len(m.configs)
	m.configs = slices.DeleteFunc(m.configs, func(config loggedConfig) bool { return config.position.Index > index })
	return len(m.configs) < count
}

// findIndex returns -1 unless node is a member.
func (m *membership) findIndex(node quorum.NodeID) int { return slices.Index(m.voters.Nodes, node) }

// getConfig returns the newest configuration in the log, committed or not.
func (m *membership) getConfig() *loggedConfig { return &m.configs[len(m.configs)-1] }

func (m *membership) isInAnyConfig(node quorum.NodeID) bool {
	return slices.ContainsFunc(m.configs, func(config loggedConfig) bool { return config.hasMember(node) })
}

func (m *membership) findPeer(node quorum.NodeID) *peer {
	for index := range m.peers {
		if m.peers[index].node == node {
			return &m.peers[index]
		}
	}
	return nil
}

// completeReplies adds what the flags do not carry. getBootID selects the boot ID of a member's reply.
func (r *Replica) completeReplies(replies *quorum.Replies, getBootID func(*peer) uint64) {
	replies.HasScopedTrust = r.env.ProtocolVersion >= protocol.Version5
	replies.HasIntersectingRecoveries = r.env.ProtocolVersion >= protocol.Version6
	replies.Records = nil
	if replies.Recorded != 0 {
		r.addShutdownRecords(replies, getBootID)
	}
	if replies.Trusted != 0 {
		r.addShutdownIntents(replies)
	}
}

func (r *Replica) collectAcknowledgements(index uint64) quorum.Replies {
	replies := quorum.Replies{Trusted: r.collectTrusted(getAcknowledgedBootID)}
	for memberIndex := range r.members.peers {
		member := &r.members.peers[memberIndex]
		if member.isObserved && !member.mayRecoverEarly {
			replies.Observed = replies.Observed.With(memberIndex)
		}
		if member.matchIndex >= index {
			replies.Add(memberIndex, member.flags)
		} else if member.hasRepliedEarly {
			replies.Silent = replies.Silent.With(memberIndex)
		}
	}
	if replies.Silent != 0 {
		replies.Volatile = r.members.collectVolatile(index)
	}
	r.completeReplies(&replies, getAcknowledgedBootID)
	return replies
}
