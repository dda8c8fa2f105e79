package replica

// A member whose flushes take seconds answers, and so never becomes silent. Quorum rule B would then make every
// step of an election wait for it. If the recovering disks are verified, it knows nothing that they lack, and rule C applies.

import "bunting.example/wqkv/internal/core/quorum"

// hasWriteQuorum counts a member with sustained slow flushes as silent, unless a recovering member's disk may be old.
func (r *Replica) hasWriteQuorum(replies quorum.Replies) bool {
	if replies.Recovering != 0 && !hasDoubtfulDisk(replies) {
		for index, node := range r.members.voters.Nodes {
			if r.env.Node.GetHealth(node).HasSustainedSlowFlush {
				replies.Silent = replies.Silent.With(index)
			}
		}
	}
	return r.members.hasQuorum(r.env, quorum.Write, replies)
}

func hasDoubtfulDisk(replies quorum.Replies) bool {
	return replies.Recovering&^replies.Verified|replies.Lost != 0
}

// canOmitSlowFlushes predicts whether hasWriteQuorum will do without the members with slow flushes.
// A member that is Waiting may not have replied since its restart, and is presumed to be verified.
func (r *Replica) canOmitSlowFlushes() bool {
	var latest quorum.Replies
	for index := range r.members.peers {
		latest.Add(index, r.getLatestFlags(index))
	}
	latest.Verified |= latest.Waiting
	return r.env.RecoveryTimeout > 0 && !hasDoubtfulDisk(latest)
}
