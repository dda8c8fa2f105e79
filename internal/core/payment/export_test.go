package payment

import "bunting.example/wqkv/internal/core/quorum"

// UseLink settles one transfer to peer.
func (s *State) UseLink(peer quorum.ShardID) {
	s.transit.removeTransfer(s.transit.addTransfer(debit{Amount: 1}, peer))
	s.raiseFloor(peer)
}

const MaxRefundRetryMs = maxRefundRetryMs
const MaxShardTransfers = maxShardTransfers
const ReservedLinkTransfers = reservedLinkTransfers
