package port

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
)

type disconnectedWriter struct {
	http.ResponseWriter
	writeCount int
}

func (w *disconnectedWriter) Write([]byte) (int, error) {
	w.writeCount++
	return 0, io.ErrClosedPipe
}

func TestWriteErrorToDisconnectedCallerDoesNotPanic(t *testing.T) {
	for _, contentType := range []string{"application/json", "application/connect+json", "application/connect+proto"} {
		request, writer := httptest.NewRequest(http.MethodPost, "/", nil), &disconnectedWriter{ResponseWriter: httptest.NewRecorder()}
		request.Header.Set("Content-Type", contentType)
		if WriteError(writer, request, newError(connect.CodeUnauthenticated, "refused")); writer.writeCount == 0 {
			t.Errorf("no body was written for %s", contentType)
		}
	}
}
