package port

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestTruncatedErrorKeepsCodeDetailsAndMetadata(t *testing.T) {
	original := newError(connect.CodeNotFound, "node %q is unknown", strings.Repeat("x", 1<<20))
	detail, err := connect.NewErrorDetail(&emptypb.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	original.AddDetail(detail)
	original.Meta().Set("Connection", "close")
	err = errorLimiter{}.WrapStreamingHandler(func(context.Context, connect.StreamingHandlerConn) error { return original })(t.Context(), nil)
	truncated, _ := errors.AsType[*connect.Error](err)
	if message := truncated.Message(); len(message) > maxErrorMessageBytes+32 || !strings.HasSuffix(message, " is unknown") {
		t.Errorf("the message has %d bytes, expected about %d with the original ending", len(message), maxErrorMessageBytes)
	}
	if truncated.Code() != connect.CodeNotFound || len(truncated.Details()) != 1 || truncated.Meta().Get("Connection") != "close" {
		t.Errorf("the code, details and metadata are %v, %v and %v, expected the original ones", truncated.Code(), truncated.Details(), truncated.Meta())
	}
}
