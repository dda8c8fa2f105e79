package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// Errors of Reweight and HandOverTo.
var (
	ErrNotLeader = errors.New("this replica does not lead the shard")
	ErrBusy      = errors.New("the shard cannot change its vote table yet")
)

// Config is the payload of a table change. While Old has members the change is
// joint: every quorum needs its threshold in both tables.
type Config struct {
	Table, Old quorum.Table
	Reason     string
	// Manual marks an operator's table, which the planner leaves alone.
	Manual bool
}

func (c *Config) isJoint() bool { return len(c.Old.Members) > 0 }

func (c *Config) hasMember(node quorum.NodeID) bool {
	return c.Table.FindMember(node) >= 0 || c.Old.FindMember(node) >= 0
}

func (c *Config) appendTo(dst []byte) []byte {
	dst = c.Old.AppendTo(c.Table.AppendTo(dst))
	return codec.AppendBool(codec.AppendBytes(dst, c.Reason), c.Manual)
}

func readConfig(reader *codec.Reader) Config {
	return Config{Table: quorum.ReadTable(reader), Old: quorum.ReadTable(reader), Reason: string(reader.Bytes()), Manual: reader.Bool()}
}

func decodeConfig(encoded []byte) (Config, error) {
	reader := codec.NewReader(encoded)
	config := readConfig(&reader)
	return config, reader.Finish()
}

// GetTable returns the newest table, whether an operator set it, and how long ago this replica saw it.
func (r *Replica) GetTable() (table quorum.Table, manual bool, age time.Duration) {
	config := r.members.getConfig()
	return config.Table, config.Manual, r.env.Now - r.members.configSeenAt
}

// ListMembers returns the members of the newest configuration. The caller must not modify it.
func (r *Replica) ListMembers() []quorum.NodeID { return r.members.voters.Nodes }

// SetIntendedMembers sets the shard's members according to the cluster map. The first is the preferred leader, which campaigns first.
func (r *Replica) SetIntendedMembers(members []quorum.NodeID) { r.members.intended = members }

// IsChanging reports whether a table change or a handover is in flight.
func (r *Replica) IsChanging() bool {
	return len(r.members.configs) > 1 || r.members.getConfig().isJoint() || r.leadership.handoverTarget != 0
}

// activateConfig makes the newest configuration the one that quorums are counted in.
func (r *Replica) activateConfig() {
	previousNodes := r.members.voters.Nodes
	r.members.activate(r.env, r.newProgress())
	r.policy.invalidate()
	r.takeover.poll = takeoverPoll{} // its replies are indexed by the previous members
	// So are those of a ballot. A candidate's log changes only by a conditional vote, after which its votes still count.
	if r.role == preCandidate || r.role == candidate && !slices.Equal(previousNodes, r.members.voters.Nodes) {
		r.becomeWaitingFollower()
	}
}

// CanChangeTable reports that the replica leads, and knows the previous change to be committed. A leader without a fast
// quorum need not wait for its term's first commit: a rival's uncommitted joint entry has the same old table, so
// their quorums intersect, and finishChange waits for that commit.
func (r *Replica) CanChangeTable() bool {
	if !r.IsLeader() || r.IsChanging() {
		return false
	}
	return r.HasCommittedInTerm() || r.LacksFastQuorum() && !r.recovery.recovering
}

// LacksFastQuorum reports that every write quorum has a suspect member. It is false below protocol version 5.
func (r *Replica) LacksFastQuorum() bool {
	return r.env.ProtocolVersion >= protocol.Version5 && !r.members.voters.ReachesThreshold(quorum.Write, ^r.getPolicy().Suspect)
}

// Reweight starts a change of votes, thresholds or members, and returns the new epoch.
func (r *Replica) Reweight(table quorum.Table, reason string, manual bool) (uint64, error) {
	if err := table.Validate(); err != nil {
		return 0, err
	}
	if !r.IsLeader() {
		return 0, ErrNotLeader
	}
	if !r.CanChangeTable() {
		return 0, fmt.Errorf("%w: an election or another change is in flight", ErrBusy)
	}
	current := r.members.getConfig().Table
	table.Epoch = current.Epoch + 1
	config := Config{Table: table, Reason: reason, Manual: manual}
	// Every quorum of a table that only adds members without votes is one of the current table. A joint step would cost a slow round trip.
	if !r.LacksFastQuorum() || !table.AddsOnlyNonVoters(current) {
		if err := r.checkVoters(table, current); err != nil {
			return 0, err
		}
		config.Old = current
	}
	r.proposeConfig(config)
	r.env.Counters.Reweights++
	return table.Epoch, nil
}

// checkVoters fails unless the members that gain votes in table are ready, and responsive ones have its write threshold.
// A table with the same quorums relies on no member more than before, whatever its numbers.
func (r *Replica) checkVoters(table, current quorum.Table) error {
	responsiveVotes := 0
	for _, member := range table.Members {
		if member.Votes > current.GetVotes(member.Node) && !r.IsReady(member.Node) && !table.HasSameQuorums(current) {
			return fmt.Errorf("%w: a member that would gain votes has not caught up", ErrBusy)
		}
		if r.isResponsive(member.Node) {
			responsiveVotes += member.Votes
		}
	}
	if responsiveVotes < table.WriteThreshold {
		return fmt.Errorf("%w: responsive members would have %d of the %d votes needed", ErrBusy, responsiveVotes, table.WriteThreshold)
	}
	return nil
}

// finishChange appends the final entry once the joint one is committed, also for a change that an earlier leader began.
func (r *Replica) finishChange() {
	config := r.members.getConfig()
	firstCommitIndex := cmp.Or(r.leadership.requestedIndex, r.leadership.termStartIndex)
	if config.isJoint() && r.log.commitIndex >= max(config.position.Index, firstCommitIndex) {
		r.proposeConfig(Config{Table: config.Table, Reason: config.Reason, Manual: config.Manual})
	}
}

func (r *Replica) proposeConfig(config Config) {
	r.propose(configEntry, config.appendTo(nil))
	r.leadership.broadcastIndex = r.log.last.Index
}

// applyConfig retires the previous configuration, which can no longer return through a truncation.
func (r *Replica) applyConfig() {
	if len(r.members.configs) < 2 || r.members.configs[1].position.Index != r.log.appliedIndex {
		invariant.Failf("shard %d: the configuration entry at index %d is not the next of %d tracked ones", r.shard, r.log.appliedIndex, len(r.members.configs))
	}
	retired := r.members.configs[0]
	r.members.configs = slices.Delete(r.members.configs, 0, 1)
	if r.IsLeader() {
		for _, member := range retired.Old.Members {
			r.notifyIfRemoved(member.Node)
		}
	}
}

// notifyIfRemoved tells node to delete its replica if no configuration in the log names it.
func (r *Replica) notifyIfRemoved(node quorum.NodeID) {
	committed := &r.members.configs[0]
	if node != r.env.Self && committed.position.Index > 0 && !r.members.isInAnyConfig(node) {
		// The applied position also outranks a configuration that node has from a leader that was deposed since.
		position := r.log.getPosition(r.log.appliedIndex)
		if committed.position.IsAfter(position) { // this replica is itself removed
			position = committed.position
		}
		r.send(node, Message{Kind: Remove, Urgent: true, Position: position, Payload: committed.appendTo(nil)})
	}
}

// RepeatRemoval makes a leader tell node, which may have lost its disk since, that it is no member.
// The position is the configuration's, so that a repetition writes nothing.
func (r *Replica) RepeatRemoval(node quorum.NodeID) {
	if committed := &r.members.configs[0]; r.IsLeader() && node != r.env.Self && committed.position.Index > 0 && !r.members.isInAnyConfig(node) {
		r.send(node, Message{Kind: Remove, Position: committed.position, Payload: committed.appendTo(nil)})
	}
}

// handleRemove deletes the data and keeps a tombstone, so that a coordinator with
// an old table still meets a position that is ahead of its own.
func (r *Replica) handleRemove(message *Message) {
	config, err := decodeConfig(message.Payload)
	// A later configuration in the log means that the notice is stale: it may have added this replica again.
	if err != nil || r.IsLeader() || r.members.getConfig().position.IsAfter(message.Position) {
		return
	}
	if message.Position.IsAfter(r.state.Tombstone) {
		r.state.Tombstone = message.Position
	} else if !r.HasData() {
		return
	}
	r.becomeFollower(0)
	r.beginRecovery()
	r.state.Lost = true
	r.application.DiscardState()
	r.replaceState(Base{Config: config, ConfigPosition: message.Position}, 0)
}
