package node

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestZeroMinimumIsPresumedOnlyForASenderOfVersion5(t *testing.T) {
	const presumed = command.FlagZeroMinimum | command.FlagPresumedMinimum
	for _, test := range []struct {
		senderVersion, clusterVersion protocol.Version
		minBalance                    int64
		expected                      command.Flags
	}{
		{protocol.Version5, protocol.Version6, 0, presumed},
		{protocol.Version5, protocol.Version5, 0, command.FlagZeroMinimum},
		{protocol.Version5, protocol.Version6, -5, 0},
		{protocol.Version6, protocol.Version6, 0, 0},
	} {
		transfer := kvtest.BuildPayment("order-1", 0, kvtest.BuildLeg("alice", "shop", 5))
		transfer.Transfer.MinBalance = test.minBalance
		for _, request := range []command.Command{transfer, transfer.BuildResolve()} {
			body := request.AppendTo(nil)
			keepZeroMinimum(&request, body, test.senderVersion, &placement.Map{ProtocolVersion: test.clusterVersion})
			var logged command.Command
			requireNoError(t, logged.Decode(body))
			if logged.Kind != request.Kind || logged.Flags&presumed != test.expected || request.Flags&presumed != test.expected {
				t.Errorf("%+v: the %s has the flags %#x, and %#x in its encoding, expected %#x", test, request.Kind, request.Flags&presumed, logged.Flags&presumed, test.expected)
			}
		}
	}
}
