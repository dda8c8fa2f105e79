package client

// After all clocks were ahead for longer than request_retention, a shard refuses the timestamps of that period again when
// the true time reaches them. A write whose request ID the client has just generated has no earlier attempt, since the
// router reports an uncertain one as unknown. So it may continue under a new ID, which is dated after that period if it ends soon.

import (
	"errors"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// replacementIDLead leaves a minute of command.MaxRequestIDLead for the error of this machine's clock.
const replacementIDLead = command.MaxRequestIDLead - time.Minute

// isBelowHorizon is false for an ID that is too old by a node's clock. If the nodes' clocks are ahead, they would forget
// the outcome of its replacement early, and so refuse that timestamp to all callers when the true time reaches it.
func isBelowHorizon(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && errors.Is(failure, ErrFailedPrecondition) && failure.Message == command.BelowHorizonMessage
}

// canReplaceID is false for a hold. If a restore lost it, its resend at the date of the new ID would pass for a first send, and get a second timeout.
func (w *preparedWrite) canReplaceID() bool {
	return w.needsRequestID && w.Transfer.HoldTimeoutMs == 0
}

func (c *Client) newReplacementID() command.RequestID {
	id := command.BuildRequestID(time.Now().Add(replacementIDLead).UnixMilli(), rand.Uint64(), rand.Uint64())
	return id.ConvertFor(c.router.GetMap().ProtocolVersion)
}
