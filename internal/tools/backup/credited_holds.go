package backup

// A copy that is no snapshot can have a hold as open, and also the credit of its capture. The hold is its own identity,
// so no horizon would refuse the resend of that Capture. The restore makes such a hold uncapturable instead.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

// pastExpiresAtMs has passed by any clock. The value 0 would mean a hold without expires_at.
const pastExpiresAtMs = 1

// UncapturableHold is open in the backup, which may also have the credit of its capture.
type UncapturableHold struct {
	// A hold has at most one of RequestID and IdempotencyKey, and neither if it is from before protocol version 5.
	RequestID                command.RequestID
	IdempotencyKey, Metadata string
	Legs                     []*wqkvv1.InDoubtTransfer
	ExpiresAt                time.Time

	identity outcome.Identity
}

// newUncapturableHold does not alias open, which would keep a part of a shard file in memory.
func newUncapturableHold(open payment.OpenHold) *UncapturableHold {
	hold := &UncapturableHold{
		RequestID: open.Origin.RequestID, IdempotencyKey: string(open.Origin.IdempotencyKey), Metadata: string(open.Origin.Metadata),
		ExpiresAt: time.UnixMilli(pastExpiresAtMs), identity: open.Identity,
	}
	for _, leg := range open.Legs {
		hold.Legs = append(hold.Legs, &wqkvv1.InDoubtTransfer{From: string(leg.From), To: string(leg.To), Amount: leg.Amount})
	}
	return hold
}

// legCredit names the credit of one leg of a payment.
type legCredit struct {
	requestID            command.RequestID
	payerHash, payeeHash uint64
}

// creditSearch looks for the legs of open holds in the payees' history. It has one entry for each such leg.
type creditSearch struct {
	backup *Backup
	// mutex guards the writes to openHolds and backup.creditedHolds. The last hold is added before the first change is checked.
	mutex     sync.Mutex
	openHolds map[legCredit][]*UncapturableHold
}

// findCreditedHolds sets b.creditedHolds. It reads the shard files and the history again, unless no credit can lack its debit.
func (b *Backup) findCreditedHolds(ctx context.Context) error {
	unmatched := b.Manifest.Unmatched
	if unmatched == nil || !unmatched.hasCreditsWithoutDebit() && !unmatched.HasUncheckedPayments {
		return nil
	}
	b.creditedHolds = map[outcome.Identity]*UncapturableHold{}
	search := &creditSearch{backup: b, openHolds: map[legCredit][]*UncapturableHold{}}
	err := b.visitShards(ctx, "reading the holds", func(index int) error {
		return b.visitShardRecords(index, func(record kv.Record) error {
			if open, ok := record.DateHold(b.Manifest.StartedAt.UnixMilli()).GetOpenHold(); ok {
				search.addHold(open)
			}
			return nil
		})
	})
	if err != nil || len(search.openHolds) == 0 {
		return err
	}
	return b.visitShards(ctx, "checking the holds", func(index int) error {
		if err := b.scanHistory(ctx, index, search.checkChange); err != nil {
			return err
		}
		return b.visitShardRecords(index, func(record kv.Record) error {
			if change, ok := record.GetChange(); ok {
				return search.checkChange(change)
			}
			return nil
		})
	})
}

func (b *Backup) visitShardRecords(index int, visit func(kv.Record) error) error {
	return b.shards[index].visitParts(func(part *wqkvv1.ShardPart) error { return visitRecords(part.Records, visit) })
}

// addHold takes a hold as credited if it may be, and the history cannot show that.
func (s *creditSearch) addHold(open payment.OpenHold) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b, unmatched := s.backup, s.backup.Manifest.Unmatched
	source := command.FindDataShard(open.Identity.KeyHash, len(b.shards))
	hold := newUncapturableHold(open)
	requestID := open.Origin.ComputeRequestID()
	for _, leg := range open.Legs {
		credit := legCredit{requestID, command.HashKey(leg.From), command.HashKey(leg.To)}
		destination := command.FindDataShard(credit.payeeHash, len(b.shards))
		switch {
		case destination == source || slices.Contains(unmatched.MissingShards, int(destination)):
			// The payee's copy is as old as the hold's, or empty.
		case b.hasHistorySinceCopy(source, destination) && requestID != command.RequestID{}:
			s.openHolds[credit] = append(s.openHolds[credit], hold)
		case unmatched.HasUncheckedPayments || unmatched.mayHaveCreditWithoutDebit(source, destination):
			b.creditedHolds[open.Identity] = hold
		}
	}
}

// hasHistorySinceCopy reports whether the history of destination has every change that followed the copy of source.
func (b *Backup) hasHistorySinceCopy(source, destination quorum.ShardID) bool {
	if b.Manifest.Archive != nil && len(b.Manifest.Archive.LostHistoryFiles) > 0 {
		return false
	}
	// A salvage can copy a replica that is older than StartedAt. One without history may precede the start of the destination's.
	payeeHistory := b.shards[destination-1].history
	return b.shards[source-1].history != nil && payeeHistory != nil && payeeHistory.RetainedSinceMs <= b.Manifest.StartedAt.UnixMilli()
}

func (s *creditSearch) checkChange(stored historyfile.Record) error {
	var change history.Record
	if err := change.Decode(stored); err != nil {
		return fmt.Errorf("decode a change of the key %q: %w", stored.Key, err)
	}
	if change.Kind != history.KindTransferIn {
		return nil
	}
	credit := legCredit{change.ComputeRequestID(), command.HashKey(change.Counterparty), command.HashKey(change.Key)}
	s.noteCredit(credit)
	for _, leg := range command.DecodeKeyLegs(change.Legs) {
		credit.payerHash = command.HashKey(leg.Counterparty)
		s.noteCredit(credit)
	}
	return nil
}

func (s *creditSearch) noteCredit(credit legCredit) {
	for _, hold := range s.openHolds[credit] {
		s.mutex.Lock()
		s.backup.creditedHolds[hold.identity] = hold
		s.mutex.Unlock()
	}
}

// limitCapture makes record uncapturable if it is one of b.creditedHolds.
func (b *Backup) limitCapture(record kv.Record) kv.Record {
	if len(b.creditedHolds) == 0 {
		return record
	}
	if open, ok := record.GetOpenHold(); !ok || b.creditedHolds[open.Identity] == nil {
		return record
	}
	return record.LowerExpiresAt(pastExpiresAtMs)
}

// listUncapturableHolds returns b.creditedHolds in the order of their first payers.
func (b *Backup) listUncapturableHolds() []*UncapturableHold {
	return slices.SortedFunc(maps.Values(b.creditedHolds), func(left, right *UncapturableHold) int {
		return cmp.Or(strings.Compare(left.Legs[0].From, right.Legs[0].From), cmp.Compare(left.identity.Hash, right.identity.Hash))
	})
}

// DescribeUncapturableHolds returns a note if limitCapture changes a hold, and otherwise "".
func (b *Backup) DescribeUncapturableHolds() string {
	if len(b.creditedHolds) == 0 {
		return ""
	}
	return fmt.Sprintf("the backup has %d holds as open although it may have the credit of their capture, so they get the expires_at %s and cannot be captured: "+
		"the result lists them. Before clients start, void each, and reconcile its payers and payees", len(b.creditedHolds), formatTime(pastExpiresAtMs))
}
