package payment

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxPrefetchedElements covers the whole array of a usual link. A longer one is in use, and so in the cache.
const maxPrefetchedElements = 8

// LinkEnd names the end of a link that an entry uses. The zero value names none.
type LinkEnd struct {
	peer    quorum.ShardID
	isInbox bool
}

// FindLinkEnd returns the outbox of a Transfer or the inbox of a Credit.
func FindLinkEnd(request *command.Command) LinkEnd {
	switch request.Kind {
	case command.Transfer:
		return LinkEnd{peer: findDestination(request.Transfer.Destination, request.ShardCount)}
	case command.Credit:
		return LinkEnd{peer: request.Credit.Delivery.Peer, isInbox: true}
	}
	return LinkEnd{}
}

// PrefetchLinkEnd starts loading end.
func (s *State) PrefetchLinkEnd(end LinkEnd) {
	if end.isInbox {
		s.transit.inboxes.Prefetch(end.peer)
	} else if end.peer != 0 {
		s.transit.outboxes.Prefetch(end.peer)
	}
}

// PrefetchLinkArray follows PrefetchLinkEnd, and starts loading the transfers or the answers of end.
func (s *State) PrefetchLinkArray(end LinkEnd) {
	if end.isInbox {
		s.transit.inboxes.FindEnd(end.peer).prefetchAnswers()
	} else if end.peer != 0 {
		s.transit.outboxes.FindEnd(end.peer).prefetchTransfers()
	}
}

func (i *inbox) prefetchAnswers() {
	if i != nil {
		prefetch.Slice(i.answers[:min(cap(i.answers), maxPrefetchedElements)])
	}
}

func (o *outbox) prefetchTransfers() {
	if o != nil {
		prefetch.Slice(o.transfers[:min(cap(o.transfers), maxPrefetchedElements)])
	}
}

// PrefetchTransfer implements outcome.OpenWrites.
func (s *State) PrefetchTransfer(identityHash uint64) { s.transit.byIdentity.Prefetch(identityHash) }

// prefetchSettlements loads what the settlement of deliveries needs, one step of the chain at a time.
func (s *State) prefetchSettlements(deliveries []command.Delivery) {
	for index := range deliveries {
		s.transit.outboxes.Prefetch(deliveries[index].Peer)
	}
	for index := range deliveries {
		s.transit.outboxes.FindEnd(deliveries[index].Peer).prefetchTransfers()
	}
	var transfers [settlementBatchSize]*Transfer
	for index := range deliveries {
		transfers[index] = s.transit.findTransfer(deliveries[index].Peer, deliveries[index].Sequence)
		prefetch.Value(transfers[index])
	}
	for _, settled := range transfers[:len(deliveries)] {
		if settled != nil {
			s.transit.byIdentity.Prefetch(settled.Hash)
			s.outcomes.PrefetchOutcome(&settled.Digest)
		}
	}
}
