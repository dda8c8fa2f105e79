package replica

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// getSilentFlushLatency predicts the flush latency from which quorum rule C proceeds without a member, or returns 0 if
// it may need every voter. A member that is Waiting may not have replied since its restart, and is presumed to be verified.
func (r *Replica) getSilentFlushLatency() time.Duration {
	var latest quorum.Replies
	for index := range r.members.peers {
		latest.Add(index, r.getLatestFlags(index))
	}
	if r.env.RecoveryTimeout == 0 || latest.Recovering&^latest.Verified&^latest.Waiting|latest.Lost != 0 {
		return 0
	}
	return r.env.RecoveryTimeout + 4*RoundTimeout
}
