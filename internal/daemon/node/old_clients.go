package node

// The Go clients, commands and proxies of commit cc1d362a keep working at protocol version 6.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// keepZeroMinimum makes the Transfer of a sender of protocol version 5 stop at 0 even if its first key is an account with an
// overdraft. Such a sender encodes a min_balance of 0 like none, and promises that bound for both. body encodes request.
// It does not consult the map, which may be older than the leader's. The rules of version 5 ignore the flag.
func keepZeroMinimum(request *command.Command, body []byte, senderVersion protocol.Version) {
	if senderVersion < protocol.Version6 && request.Kind == command.Transfer && !request.HasMinBalance() {
		request.SetMinBalance(0)
		command.SetEncodedZeroMinimum(body)
	}
}

// buildOldFormRefusal answers a request with command.SessionOldForm. A frontend of this release names the one form itself.
func buildOldFormRefusal() *command.Result {
	return buildRefusal(command.StatusInvalid, "the request has a form from before api_version 5: call Hold to open a hold, "+
		"pass amount or capture_all to Capture, pass the original write to Resolve, and use balance or binary_value for a value whose base64 is a number")
}
