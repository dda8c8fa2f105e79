// Package oldapi accepts and counts the forms of requests that api_version 5 refuses, so that the clients of an
// upgraded cluster can be changed after its nodes.
//
// Every request reaches a node in a frame, also one that began as gRPC or JSON at a node or a proxy, so Gate.Admit
// is the only decision. A frontend marks the forms that only its own messages show, with Command.IsOldForm.
//
// To end the acceptance, delete this package and that mark, and let dataapi refuse the forms that it marks.
package oldapi

import (
	"fmt"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
)

// form is the old form of one kind of command.
type form struct {
	kind command.Kind
	// name identifies the form in a status, and remedy tells a caller what to send instead.
	name, remedy string
}

var forms = [...]form{
	{command.Transfer, "transfer_with_hold_timeout", "Transfer has hold_timeout: call Hold to open a hold"},
	{command.Capture, "capture_without_amount", "Capture has neither amount nor capture_all: set one of them"},
	{command.Resolve, "resolve_by_key", `Resolve has only a key and an identity: pass the original write, as in {"transfer": {...}}`},
	{command.Put, "decimal_value", `value is bytes whose base64 is a decimal number, as from "value": "1250" in grpcurl: ` +
		`use balance to store the number, or binary_value for these bytes`},
}

// Gate admits the requests of one node. It is safe for concurrent use, and its zero value is ready.
type Gate struct {
	// uses is indexed like forms. A lastUse is stored before its count rises.
	uses [len(forms)]struct {
		count   atomic.Uint64
		lastUse atomic.Pointer[time.Time]
	}
}

// Use describes the accepted requests in one form.
type Use struct {
	Form  string
	Count uint64
	// IdleTime has passed since the latest of them.
	IdleTime time.Duration
}

// Admit returns the refusal of a request in an old form, or nil. senderVersion is that of its connection.
func (g *Gate) Admit(request *command.Command, flags command.SessionFlags, senderVersion protocol.Version,
	clusterMap *placement.Map,
) *command.Result {
	if flags&command.SessionOldForm == 0 && !isOldCommand(request, senderVersion) {
		return nil
	}
	kind := request.GetResolvedWrite().Kind
	for index, old := range forms {
		if old.kind != kind {
			continue
		}
		if clusterMap.GetAPIVersion() > placement.OldAPIVersion {
			message := fmt.Sprintf("%s (the cluster's api_version is %d)", old.remedy, clusterMap.GetAPIVersion())
			return &command.Result{Status: command.StatusInvalid, Message: message}
		}
		g.uses[index].lastUse.Store(new(time.Now()))
		g.uses[index].count.Add(1)
	}
	return nil
}

// isOldCommand recognizes the forms that a Go client, a command or a proxy of protocol version 4 sends without a mark.
// A later sender encodes capture_all and the Resolve of an Update in the same way.
func isOldCommand(request *command.Command, senderVersion protocol.Version) bool {
	return senderVersion < protocol.Version5 &&
		(request.Kind == command.Capture && request.Capture.Amount == 0 || request.Kind == command.Resolve && !request.HasResolvedWrite())
}

// KeepZeroMinimum makes the Transfer of a sender of protocol version 5 stop at 0 even if its first key is an account with an
// overdraft. Such a sender encodes a min_balance of 0 like none, and promises that bound for both. body encodes request.
// It does not consult the map, which may be older than the leader's. The rules of version 5 ignore the flag.
func KeepZeroMinimum(request *command.Command, body []byte, senderVersion protocol.Version) {
	if senderVersion < protocol.Version6 && request.Kind == command.Transfer && !request.HasMinBalance() {
		request.SetMinBalance(0)
		command.SetEncodedZeroMinimum(body)
	}
}

// ListUses returns the forms that the gate has accepted.
func (g *Gate) ListUses() (uses []Use) {
	for index, old := range forms {
		if count := g.uses[index].count.Load(); count > 0 {
			uses = append(uses, Use{old.name, count, time.Since(*g.uses[index].lastUse.Load())})
		}
	}
	return uses
}
