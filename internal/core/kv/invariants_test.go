package kv

import (
	"fmt"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
)

func TestBrokenInvariantsStopTheStore(t *testing.T) {
	for name, corrupt := range map[string]func(s *Store, sent *Transfer, open *hold){
		"transfer added twice": func(s *Store, sent *Transfer, _ *hold) { s.transit.addTransfer(sent.debit, sent.Destination) },
		"transfer finished twice": func(s *Store, sent *Transfer, _ *hold) {
			s.transit.removeTransfer(sent)
			s.transit.removeTransfer(sent)
		},
		"hold closed twice":        func(s *Store, _ *Transfer, open *hold) { s.closeHold(open); s.closeHold(open) },
		"negative return":          func(s *Store, sent *Transfer, _ *hold) { s.returnAmount(&sent.debit, -1, 9, 0) },
		"more removed than added":  func(s *Store, sent *Transfer, _ *hold) { sent.Amount++; s.transit.removeTransfer(sent) },
		"amount changed":           func(_ *Store, sent *Transfer, _ *hold) { sent.Amount-- },
		"floor moved":              func(s *Store, _ *Transfer, _ *hold) { s.transit.findOrAddOutbox(1).floor++ },
		"suspension without stop":  func(_ *Store, sent *Transfer, _ *hold) { sent.Suspension = command.SuspensionInDoubt },
		"stall without a transfer": func(s *Store, _ *Transfer, _ *hold) { s.transit.findOrAddOutbox(0).isStalled = true },
		"hold not indexed":         func(s *Store, _ *Transfer, open *hold) { delete(s.holds.byIdentity, open.identity) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, map[string]int64{"a": 100})
			c.execute(withKey("transfer", buildTransfer("a", "b", 10, 0)))
			c.execute(withKey("hold", buildTransfer("a", "b", 10, 5000)))
			store, sent := c.shards[0].Store, c.listTransfers()[0]
			defer func() {
				if failure := fmt.Sprint(recover()); !strings.HasPrefix(failure, invariant.Prefix) {
					t.Errorf("the store ended with %s, expected a violated invariant", failure)
				}
			}()
			corrupt(store, sent, store.holds.byDeadline[0])
			store.OpenView().Release()
		})
	}
}
