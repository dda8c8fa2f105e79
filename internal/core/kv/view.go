package kv

import (
	"maps"
	"math"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/secret"
)

// View is the frozen state of a Store. Any goroutine may use it until Release.
type View struct {
	Keys     keys.View
	Outcomes outcome.View
	Payments payment.View
	History  history.Snapshot

	version        protocol.Version
	versionOffset  uint64
	secrets        secret.Ranges
	settings       command.Settings
	restore        restoreState
	restoreCursors restoreCursors
	// number is the shard's snapshot number.
	number   uint64
	released atomic.Bool
	// extraReferences counts the users of a savepoint besides the store.
	extraReferences atomic.Int32
}

// OpenView freezes s by copying one slice header per few KiB of data. Until
// Release, the first write to each page of s copies that page.
func (s *Store) OpenView() *View {
	return &View{
		Keys:           s.keys.OpenView(),
		Outcomes:       s.outcomes.OpenView(s.payments.GetClock().Ms),
		Payments:       s.payments.OpenView(),
		History:        s.history.OpenSnapshot(),
		version:        s.version,
		versionOffset:  s.versionOffset,
		secrets:        s.secrets,
		settings:       s.settings,
		restore:        s.restore,
		restoreCursors: maps.Clone(s.restoreCursors),
		number:         s.savepoints.number,
	}
}

// Release lets the store modify its pages without copying. Later calls do nothing.
func (s *View) Release() {
	if s.extraReferences.Add(-1) < 0 && !s.released.Swap(true) {
		s.Keys.Release()
	}
}

// GetVersionOffset returns the difference between a version and its log index.
func (s *View) GetVersionOffset() uint64 { return s.versionOffset }

// GetRequestHorizonMs returns a time after the timestamp of every request ID that was ever applied.
func (s *View) GetRequestHorizonMs() int64 { return s.FindRequestHorizonMs(math.MaxInt64) }

// EncodeHorizons returns the outcome.Horizons of a backup that has Outcomes.IterateRequestOutcomes(fromMs), or nil below protocol version 5.
func (s *View) EncodeHorizons(fromMs int64) []byte {
	if s.version < protocol.Version5 {
		return nil
	}
	horizons := s.Outcomes.BuildHorizons(fromMs, s.Payments.ListUnsettled())
	return horizons.AppendTo(nil)
}

// FindRequestHorizonMs is GetRequestHorizonMs without the request IDs of Outcomes.IterateRequestOutcomes(fromMs).
func (s *View) FindRequestHorizonMs(fromMs int64) int64 {
	return max(s.Outcomes.FindRequestHorizonMs(fromMs), s.Payments.GetTransitHorizonMs())
}

// Range visits the keys in (hash, key) order until visit returns false. The
// slices must not be modified, and are valid until Release.
func (s *View) Range(visit func(key, value []byte, version uint64) bool) {
	s.assertLive()
	s.Keys.Range(visit)
}

// Digest hashes the keys, outcomes, horizon, version offset and sections. It adds up the
// hashes of the records, so it does not depend on their order or their pages.
func (s *View) Digest() uint64 {
	s.assertLive()
	encoded := make([]byte, 0, 256)
	for _, field := range []uint64{s.Keys.SumHashes(), s.Outcomes.SumHashes(), uint64(s.Outcomes.GetHorizonMs()), s.versionOffset} {
		encoded = codec.AppendUint64(encoded, field)
	}
	for _, payload := range s.iterateSections {
		encoded = codec.AppendUint64(encoded, xxh3.Hash(payload))
	}
	return xxh3.Hash(encoded)
}

func (s *View) assertLive() {
	if s.released.Load() {
		panic(errReleased)
	}
}

// HasSecrets reports that the view's records need protocol version 4.
func (s *View) HasSecrets() bool { return len(s.secrets) > 0 }

// HasLedgerState reports that the shard has had an account or a part in a payment with votes, which earlier releases cannot copy.
func (s *View) HasLedgerState() bool {
	return s.Payments.Ledger.IsUsed() || s.Payments.HasHoldWithLegs()
}
