package node

// The Go clients, commands and proxies of commit cc1d362a keep working at protocol version 6.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/placement"
)

// maxUnallowedLeadMs covers the rounding of an archive file's time, and the error of the clock that dated a backup.
const maxUnallowedLeadMs = 60_000

// keepZeroMinimum makes the Transfer of a sender of protocol version 5 stop at 0 even if its first key is an account with an
// overdraft. Such a sender encodes a min_balance of 0 like none, and promises that bound for both. body encodes request.
//
// The bound does not depend on clusterMap, which may be older than the leader's, and the rules of version 5 ignore its flag.
// The second flag lets the request, or its Resolve, count as a resend of either form. A node of version 5 would
// take that flag for an argument.
func keepZeroMinimum(request *command.Command, body []byte, senderVersion protocol.Version, clusterMap *placement.Map) {
	isTransfer := request.Kind == command.Transfer || request.HasResolvedWrite() && request.ResolvedKind == command.Transfer
	if senderVersion >= protocol.Version6 || !isTransfer || request.HasMinBalance() {
		return
	}
	flags := command.FlagZeroMinimum
	if clusterMap.Supports(protocol.Version6) {
		flags |= command.FlagPresumedMinimum
	}
	request.Flags |= flags
	command.AddEncodedFlags(body, flags)
}

// checkOldCommand returns a refusal, or nil. At protocol version 6 it refuses the two requests of an older command in which
// that command applies a rule that has since been corrected: a restore computes its horizons, and an import tracks its run.
func checkOldCommand(request *command.Command, senderVersion protocol.Version, clusterMap *placement.Map) *command.Result {
	const remedy = "upgrade the command to use the nodes' release"
	switch {
	case senderVersion >= protocol.Version6 || !clusterMap.Supports(protocol.Version6):
		return nil
	case request.Kind == command.Restore:
		return buildRefusal(command.StatusInvalid, "a restore by this older wqkv could let a resend apply twice; %s", remedy)
	case request.Kind == command.Import && request.Import.Absent == command.AbsentAlwaysCreated:
		return buildRefusal(command.StatusInvalid, "--create-absent and --recreate-deleted of this older wqkv could create a key that a client has deleted since the import first ran; %s", remedy)
	}
	return nil
}

// allowForFastCallers reports whether it has changed request, the horizons of a restore by an older command. If the backup lacks
// an outcome file, those omit that a caller may name a later time for an undated write in it, by the lead of its clock.
// The step does not tell a lost file from an expired one, whose horizon stays in the past with the same allowance.
func allowForFastCallers(request *command.Command, senderVersion protocol.Version) bool {
	if senderVersion >= protocol.Version6 || request.Kind != command.Restore {
		return false
	}
	step := request.GetRestore()
	if step.Step != command.RestoreIdentityHorizons {
		return false
	}
	horizons, err := outcome.DecodeHorizons(step.Records)
	// A horizon far ahead of the restore has the allowance already.
	if err != nil || !horizons.RequiresFirstSend || horizons.SentMs == 0 || horizons.SentMs > step.HorizonMs+maxUnallowedLeadMs {
		return false
	}
	horizons.SentMs = outcome.ComputeIdempotencyHorizonMs(horizons.SentMs, step.RetentionMs)
	step.Records = horizons.AppendTo(nil)
	request.Value = step.BuildCommand().Value
	return true
}

// convertResultToVersion5 returns the answer to a command of kind for a client of protocol version 5. Such a client has no
// name for command.StateRefundDeferred, and each state that it knows would be wrong. So it is refused, as by a shard of version 5.
func convertResultToVersion5(kind command.Kind, result *command.Result) *command.Result {
	if kind == command.Lookup && result.Status == command.StatusOK && result.GetLookupAnswer().State == command.StateRefundDeferred {
		return buildRefusal(command.StatusUnavailable, "the payment's money waits as a deferred refund, a state that needs a client of protocol version 6")
	}
	return result.OmitLegs(kind)
}

// buildOldFormRefusal answers a request with command.SessionOldForm. A frontend of this release names the one form itself.
func buildOldFormRefusal() *command.Result {
	return buildRefusal(command.StatusInvalid, "the request has a form from before api_version 5: call Hold to open a hold, "+
		"pass amount or capture_all to Capture, pass the original write to Resolve, and use balance or binary_value for a value whose base64 is a number")
}
