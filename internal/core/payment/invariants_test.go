package payment

import (
	"fmt"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/secret"
)

func TestBrokenInvariantsStopTheStore(t *testing.T) {
	for name, corrupt := range map[string]func(s *State, sent *Transfer, open *hold){
		"transfer added twice": func(s *State, sent *Transfer, _ *hold) { s.transit.addTransfer(sent.debit, sent.Destination) },
		"transfer finished twice": func(s *State, sent *Transfer, _ *hold) {
			s.transit.removeTransfer(sent)
			s.transit.removeTransfer(sent)
		},
		"hold closed twice":        func(s *State, _ *Transfer, open *hold) { s.closeHold(open); s.closeHold(open) },
		"negative return":          func(s *State, sent *Transfer, _ *hold) { s.returnAmount(&sent.debit, -1, 9, 0, nil) },
		"more removed than added":  func(s *State, sent *Transfer, _ *hold) { sent.Amount++; s.transit.removeTransfer(sent) },
		"amount changed":           func(_ *State, sent *Transfer, _ *hold) { sent.Amount-- },
		"floor moved":              func(s *State, _ *Transfer, _ *hold) { s.transit.findOrAddOutbox(1).floor++ },
		"suspension without stop":  func(_ *State, sent *Transfer, _ *hold) { sent.Suspension = command.SuspensionInDoubt },
		"stall without a transfer": func(s *State, _ *Transfer, _ *hold) { s.transit.findOrAddOutbox(0).isStalled = true },
		"hold not indexed":         func(s *State, _ *Transfer, open *hold) { delete(s.holds.byIdentity, open.Identity) },
	} {
		t.Run(name, func(t *testing.T) {
			secrets := new(secret.Ranges)
			state := NewState(keys.NewState(secrets, new(history.State)), outcome.NewState(secrets), nil)
			sent := state.transit.addTransfer(debit{Digest: outcome.Digest{Identity: outcome.Identity{Hash: 1}}, Amount: 10}, 1)
			state.openHold(debit{Digest: outcome.Digest{Identity: outcome.Identity{Hash: 2}, RequestMs: outcome.Retained}, Amount: 10}, nil, &command.TransferArguments{HoldTimeoutMs: 5000}, new(command.Result))
			state.OpenView()
			defer func() {
				if failure := fmt.Sprint(recover()); !strings.HasPrefix(failure, invariant.Prefix) {
					t.Errorf("the store ended with %s, expected a violated invariant", failure)
				}
			}()
			corrupt(state, sent, state.holds.byDeadline[0])
			state.OpenView()
		})
	}
}
