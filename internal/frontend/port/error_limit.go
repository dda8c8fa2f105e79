package port

import (
	"context"
	"errors"
	"maps"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/base/textlimit"
)

// maxErrorMessageBytes keeps even a percent-encoded message within the 8 KiB of trailers that gRPC libraries accept.
const maxErrorMessageBytes = 2 << 10

// truncateError bounds the message of err, which may be nil, and keeps its code, details and metadata.
func truncateError(err error) error {
	if err == nil || len(err.Error()) <= maxErrorMessageBytes {
		return err
	}
	original, isClassified := errors.AsType[*connect.Error](err)
	if !isClassified {
		original = connect.NewError(connect.CodeUnknown, err)
	}
	truncated := connect.NewError(original.Code(), errors.New(textlimit.Truncate(original.Message(), maxErrorMessageBytes)))
	for _, detail := range original.Details() {
		truncated.AddDetail(detail)
	}
	if !connect.IsWireError(original) { // connect does not pass on another server's metadata either
		maps.Copy(truncated.Meta(), original.Meta())
	}
	return truncated
}

// errorLimiter is the connect.Interceptor that applies truncateError to every handler.
type errorLimiter struct{}

func (errorLimiter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, truncateError(err)
	}
}

func (errorLimiter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return truncateError(next(ctx, conn))
	}
}

func (errorLimiter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
