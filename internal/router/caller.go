package router

import (
	"context"
	"sync/atomic"

	"bunting.example/wqkv/internal/router/core"
)

// CallerID distinguishes the callers that share a router, which serves them in turn under overload.
// The zero CallerID is the router's owner.
type CallerID = core.CallerID

var callerCount atomic.Uint64

// NewCallerID returns an ID that is unique in this process.
func NewCallerID() CallerID { return CallerID(callerCount.Add(1)) }

type callerKey struct{}

// WithCaller returns a context whose calls of a Router belong to caller.
func WithCaller(ctx context.Context, caller CallerID) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the ID that WithCaller has set, or zero.
func GetCaller(ctx context.Context) CallerID {
	caller, _ := ctx.Value(callerKey{}).(CallerID)
	return caller
}
