package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestUnknownWriteAffectsOnlyItsOwnResends(t *testing.T) {
	buildRequest := func(kind command.Kind, key string) *command.Command {
		request := &command.Command{Kind: kind, Key: []byte(key)}
		if kind == command.Transfer {
			request.Transfer.Destination, request.Transfer.Amount, request.Transfer.HoldTimeoutMs = []byte("to"), 1, 1000
		}
		if err := request.SetIdempotencyKey("open"); err != nil {
			t.Fatal(err)
		}
		return request
	}
	kinds := []command.Kind{command.Transfer, command.Capture, command.Void}
	for _, unknownKind := range kinds {
		f := newFixture(t)
		for _, link := range f.links {
			link.answer = answerWith(command.Result{Status: command.StatusUnknown})
		}
		result := f.submitRequest(buildRequest(unknownKind, "a"), Options{Timeout: time.Second})
		if f.runFor(time.Second); *result == nil || (*result).Status != command.StatusUnknown {
			t.Fatalf("the %s ended with %+v, expected unknown", unknownKind, *result)
		}
		for _, kind := range kinds {
			for _, key := range []string{"a", "b"} {
				expected := command.StatusUnavailable
				if key == "a" && kind.IsClosing() == unknownKind.IsClosing() {
					expected = command.StatusUnknown
				}
				if refusal := f.core.Refuse(buildRequest(kind, key), command.StatusUnavailable, command.RefusalNone, ""); refusal.Status != expected {
					t.Errorf("after an unknown %s of key a, a refused %s of key %s is %s, expected %s", unknownKind, kind, key, refusal.Status, expected)
				}
			}
		}
	}
}

func TestSlowRefusalsStayUnavailable(t *testing.T) {
	const timeout = 2 * time.Second
	for _, canRelay := range []bool{false, true} {
		f := newFixture(t)
		for _, link := range f.links {
			link.answer = answerWith(command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalNoQuorum, Message: "no quorum"})
			link.drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
				if request.Flags&command.SessionPing != 0 {
					return link.latency
				}
				return 300 * time.Millisecond
			}
		}
		result := f.submitRequest(buildAdd(), Options{Timeout: timeout, CanRelay: canRelay})
		f.runFor(timeout)
		f.expectResult(result, command.StatusUnavailable, command.RefusalNoQuorum)
	}
}
