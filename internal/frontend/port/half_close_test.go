package port

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyShortRequestsSurviveTheEndOfTheInput(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		path, contentType string
		survives          bool
	}{
		{"/readyz", "", true}, {"/metrics", "", true}, {dataPathPrefix + "/BatchGet", "application/json", true},
		{dataPathPrefix + "/Watch", "application/connect+json", false}, {"/wqkv.v1.Admin/Init", "application/json", false},
	} {
		request := httptest.NewRequestWithContext(canceled, http.MethodPost, test.path, nil)
		request.Header.Set("Content-Type", test.contentType)
		detached, release := surviveHalfClose(request)
		if survives := detached.Context().Err() == nil; survives != test.survives {
			t.Errorf("%s survives: %t, expected %t", test.path, survives, test.survives)
		}
		release()
	}
}
