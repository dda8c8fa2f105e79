package payment

import "bunting.example/wqkv/internal/core/quorum"

// UseLink settles one transfer to peer.
func (s *State) UseLink(peer quorum.ShardID) {
	s.transit.removeTransfer(s.transit.addTransfer(debit{Amount: 1}, peer))
	s.raiseFloor(peer)
}

// HasLoggedWallClock reports whether the replicated state relates the shard's clock to the wall time.
func (s *State) HasLoggedWallClock() bool {
	return s.wallClock.offsetMs != 0 || len(s.wallClock.gaps) != 0
}

func (s *State) CountUnloggedGaps() int { return len(s.unloggedWallClock.gaps) }

const MaxRefundRetryMs = maxRefundRetryMs
const MaxShardTransfers = maxShardTransfers
const MaxUnloggedGaps = maxUnloggedGaps
const ReservedLinkTransfers = reservedLinkTransfers
