package replica

import "bunting.example/wqkv/internal/core/quorum"

// GetTerm returns the latest term that the replica has seen.
func (r *Replica) GetTerm() uint64 { return r.state.Term }

// GetVoters returns the tables of the newest configuration. The caller must not modify them.
func (r *Replica) GetVoters() *quorum.Voters { return &r.members.voters }

// ListIntendedMembers returns the argument of SetIntendedMembers.
func (r *Replica) ListIntendedMembers() []quorum.NodeID { return r.members.intended }

// GetSavedCommit returns the commit index that a restart finds once batch is flushed.
func (r *Replica) GetSavedCommit() (index, batch uint64) { return r.disk.savedCommit, r.disk.lastBatch }
