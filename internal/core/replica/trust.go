package replica

// An operator can declare that the disks of the nodes that answer one command are current. That says nothing about any other
// node, or about a later process, so the word verifies no disk. It only enables quorum rule D: members that all received the
// same command, and have the threshold among themselves, proceed without the silent voters.
//
// A coordinator sends its TrustID in its recovery queries. A member that has the same one answers with its boot ID,
// and replies with that boot ID count as trusted. Whatever ends a replica's trust therefore starts a new incarnation.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// TrustID is the random number of one trust command. Zero means none.
type TrustID uint64

// trust lasts until the next command or recovery. It outlives the end of this recovery, since another member's may need it.
type trust struct {
	id         TrustID
	receivedAt time.Duration
	// incarnations are those in the log when the command arrived. The command says nothing about a process that is named later.
	incarnations incarnationList
	// members have shown the same id, each once. The bootID of one that has only sent a query is zero.
	members []trustedMember
}

type trustedMember struct {
	incarnation
	// intentWitnesses is the member's GetIntentWitnesses when it received the command.
	intentWitnesses []quorum.NodeID
}

// findMember returns nil unless node has shown the ID.
func (t *trust) findMember(node quorum.NodeID) *trustedMember {
	for index := range t.members {
		if t.members[index].node == node {
			return &t.members[index]
		}
	}
	return nil
}

func (t *trust) findOrAddMember(node quorum.NodeID) *trustedMember {
	if t.findMember(node) == nil {
		t.members = append(t.members, trustedMember{incarnation: incarnation{node: node}})
	}
	return t.findMember(node)
}

func (t *trust) forgetMember(node quorum.NodeID) {
	t.members = slices.DeleteFunc(t.members, func(member trustedMember) bool { return member.node == node })
}

// Trust takes an operator's word that the disks of all nodes that receive id are current.
func (r *Replica) Trust(id TrustID) {
	if id == 0 || !r.HasData() {
		return
	}
	r.recovery.trust = trust{id: id, receivedAt: r.env.Now, incarnations: slices.Clone(r.incarnations)}
	*r.recovery.trust.findOrAddMember(r.env.Self) = trustedMember{incarnation{r.env.Self, r.recovery.bootID, r.env.LineageID}, r.GetIntentWitnesses()}
	r.OverruleCommitReports()
}

// answerTrustQuery handles the TrustID of a recovery query.
func (r *Replica) answerTrustQuery(from quorum.NodeID, id TrustID) {
	if id == 0 || id != r.recovery.trust.id {
		return
	}
	r.recovery.trust.findOrAddMember(from)
	reply := Message{Kind: TrustReply, RPCID: uint64(id), BootID: r.recovery.bootID, LineageID: r.env.LineageID}
	if witnesses := r.recovery.trust.findOrAddMember(r.env.Self).intentWitnesses; len(witnesses) > 0 {
		reply.Payload = appendWitnesses(nil, witnesses)
	}
	r.send(from, reply)
}

func (r *Replica) handleTrustReply(from quorum.NodeID, reply *Message) {
	member := trustedMember{incarnation: incarnation{from, reply.BootID, reply.LineageID}}
	reader := codec.NewReader(reply.Payload)
	if len(reply.Payload) > 0 {
		member.intentWitnesses = readWitnesses(&reader)
	}
	if TrustID(reply.RPCID) == r.recovery.trust.id && reader.Finish() == nil {
		*r.recovery.trust.findOrAddMember(from) = member
	}
}

// isTrusted reports whether a reply that node sent with bootID counts under rule D.
func (r *Replica) isTrusted(node quorum.NodeID, bootID uint64) bool {
	member := r.recovery.trust.findMember(node)
	if member == nil || bootID == 0 || member.bootID != bootID {
		return false
	}
	// A process that has replaced the trusted one since may have acknowledged writes.
	return r.incarnations.findOtherLineage(node, member.lineageID) == r.recovery.trust.incarnations.findOtherLineage(node, member.lineageID)
}

// collectTrusted returns the members for which isTrusted holds with the boot ID that getBootID selects.
func (r *Replica) collectTrusted(getBootID func(*peer) uint64) (trusted quorum.Set) {
	if r.recovery.trust.id == 0 {
		return 0
	}
	for index := range r.members.peers {
		member := &r.members.peers[index]
		// A new recovery discards the trust, so this replica's own replies since the command have its present boot ID.
		bootID := r.recovery.bootID
		if index != r.members.selfIndex {
			bootID = getBootID(member)
		}
		if r.isTrusted(member.node, bootID) {
			trusted = trusted.With(index)
		}
	}
	return trusted
}

func getLastBootID(member *peer) uint64         { return member.lastBootID }
func getAcknowledgedBootID(member *peer) uint64 { return member.bootID }

// admitLeaderUnderTrust reports whether this replica may reply to leader. Below protocol version 5, a leader that has not
// shown the same TrustID may run a release that observes it in spite of quorum.Unobservable, so the trust must end first.
func (r *Replica) admitLeaderUnderTrust(leader quorum.NodeID) bool {
	switch {
	case r.env.ProtocolVersion >= protocol.Version5 || r.getFlags()&quorum.Unobservable == 0:
	case r.recovery.trust.findMember(leader) != nil:
	case r.env.Now-r.recovery.trust.receivedAt < r.env.RecoveryTimeout:
		return false // the leader may yet answer a query
	default:
		r.revokeVerification()
	}
	return true
}
