package replica

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/quorum"
)

// Access is the set of uses for which the state of a shard is prefetched.
type Access uint8

const (
	// ReadAccess starts or finishes a shared barrier.
	ReadAccess Access = 1 << iota
	// FollowerAccess takes an Append.
	FollowerAccess
	// LeaderAccess proposes, replicates, commits and applies, or ticks any replica.
	LeaderAccess Access = 0xff
)

// typicalAppendBytes covers one or two writes of a balance.
const typicalAppendBytes = 128

// PrefetchReplica prefetches the fields of a replica that exists.
func (e *Env) PrefetchReplica(shard quorum.ShardID) { prefetch.Value(e.replicas[shard]) }

// PrefetchArrays follows PrefetchReplica.
func (r *Replica) PrefetchArrays(access Access) {
	prefetch.Slice(r.members.voters.Nodes)
	if access&FollowerAccess != 0 {
		prefetch.Append(r.log.data, typicalAppendBytes)
		prefetch.Slice(r.log.slots[max(len(r.log.slots)-1, 0):min(len(r.log.slots)+2, cap(r.log.slots))])
	}
	if access&ReadAccess != 0 {
		r.members.voters.Prefetch()
		prefetch.Slice(r.incarnations[max(len(r.incarnations)-1, 0):])
	}
	if access == LeaderAccess && r.IsLeader() {
		prefetch.Value(&r.members.getConfig().Old)
		for index := range r.members.peers {
			member := &r.members.peers[index]
			if index != r.members.selfIndex && r.policy.Fastest[quorum.Write].Has(index) {
				prefetch.Value(member)
			} else {
				prefetch.Value(&member.matchIndex)
			}
		}
	}
}
