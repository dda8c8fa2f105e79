package replica

import (
	"cmp"
	"time"
)

// maxUsefulStateCopies is the number of state copies in a row after which a member is unlikely to catch up.
const maxUsefulStateCopies = 3

// catchUpProgress times a member's catch-up, so that a join of any duration fails only if it stalls.
type catchUpProgress struct {
	advancedAt time.Duration
	// copyRequestedAt is nonzero while a state copy waits for its turn or is in flight. The node ends one that stalls.
	copyRequestedAt time.Duration
	// deliveredCopyCount counts the state copies since the member last caught up.
	deliveredCopyCount int
}

func (c *catchUpProgress) noteAdvance(now time.Duration) {
	if c.deliveredCopyCount <= maxUsefulStateCopies {
		c.advancedAt = now
	}
}

// MeasureCatchUpDuration returns the age of the table, less the time for which the joining members have not advanced.
func (r *Replica) MeasureCatchUpDuration() (longest time.Duration) {
	for index := range r.members.peers {
		member, seenAt := &r.members.peers[index], r.members.configSeenAt
		if r.members.voters.WithVotes().Has(index) || r.getPolicy().Down.Has(index) || r.IsReady(member.node) {
			continue
		}
		stallDuration := cmp.Or(member.catchUp.copyRequestedAt, r.env.Now) - max(member.catchUp.advancedAt, seenAt)
		longest = max(longest, r.env.Now-seenAt-max(stallDuration, 0))
	}
	return longest
}
