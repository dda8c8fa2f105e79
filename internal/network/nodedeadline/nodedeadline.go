// Package nodedeadline keeps a call from acting after its caller has given up.
//
// An RPC timeout counts from the request's arrival, so it does not bound the time that the request spends in the network
// or in the socket of a paused process. This deadline is on the monotonic clock of the receiving process instead. The
// caller derives it from an earlier reading of that clock, so it passes no later than the caller's own deadline.
package nodedeadline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/invariant"
)

// Header has the receiver's boot ID, and the deadline as its uptime in nanoseconds.
const Header = "Wqkv-Node-Deadline"

const headerFormat = "%x %d"

// ErrExpired refuses a call that has arrived after its deadline, or at a later process.
var ErrExpired = errors.New("the request arrived after its deadline or after a restart of the node, and had no effect; repeat the command")

var processStartedAt = time.Now()

// ReadUptimeNs returns NodeInfo.UptimeNs, which is never 0.
func ReadUptimeNs() int64 { return max(time.Since(processStartedAt).Nanoseconds(), 1) }

// Method is a method expression of the admin client.
type Method[Request, Response any] = func(wqkvv1connect.AdminClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// WrapMethod returns a method that sends its context's deadline on the clock of the node that has reported info.
// Once it has returned, that node no longer acts on the request. A node of commit cc1d362a has no such deadline.
func WrapMethod[Request, Response any](method Method[Request, Response], info *wqkvv1.NodeInfo) Method[Request, Response] {
	if info.GetUptimeNs() == 0 {
		return method
	}
	return func(client wqkvv1connect.AdminClient, ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		deadline, hasDeadline := ctx.Deadline()
		if !hasDeadline {
			invariant.Failf("the context of a call with a node deadline has no deadline")
		}
		request.Header().Set(Header, fmt.Sprintf(headerFormat, info.BootId, info.UptimeNs+time.Until(deadline).Nanoseconds()))
		response, err := method(client, ctx, request)
		if err != nil && !connect.IsWireError(err) {
			<-ctx.Done() // the node has not answered, so the request can still be on its way
		}
		return response, err
	}
}

// ApplyDeadline returns ctx with the deadline of request, if that has one. bootID is that of this process.
func ApplyDeadline(ctx context.Context, request connect.AnyRequest, bootID uint64) (context.Context, context.CancelFunc, error) {
	value := request.Header().Get(Header)
	if value == "" {
		return ctx, func() {}, nil
	}
	var expectedBootID uint64
	var uptimeNs int64
	if _, err := fmt.Sscanf(value, headerFormat, &expectedBootID, &uptimeNs); err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the header %s is %.64q, expected a boot ID and an uptime", Header, value))
	}
	if expectedBootID != bootID || uptimeNs <= ReadUptimeNs() {
		return nil, nil, connect.NewError(connect.CodeDeadlineExceeded, ErrExpired)
	}
	ctx, cancel := context.WithDeadline(ctx, processStartedAt.Add(time.Duration(uptimeNs)))
	return ctx, cancel, nil
}

// CheckDeadline precedes the effect of a call. Unlike ctx.Err, it needs no timer, which is late in a process that has just resumed.
func CheckDeadline(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ctx.Err() != nil || ok && time.Until(deadline) <= 0 {
		return ErrExpired
	}
	return nil
}
