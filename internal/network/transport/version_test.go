package transport

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestBothEndsUseTheLowerVersion(t *testing.T) {
	accepted := make(chan protocol.Version, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if conn, err := Accept(writer, request, nil); err == nil {
			accepted <- conn.GetVersion()
			conn.Close()
		}
	}))
	defer server.Close()
	for _, test := range []struct {
		header   http.Header
		expected protocol.Version
	}{
		{nil, protocol.Latest},
		{http.Header{versionHeader: {"5"}}, protocol.Version5},
		{http.Header{versionHeader: {"257"}}, protocol.Latest},
	} {
		conn, _, err := Dialer{}.Dial(t.Context(), server.Listener.Addr().String(), "/", test.header)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		if version := <-accepted; version != test.expected || conn.GetVersion() != test.expected {
			t.Errorf("header %v: server has version %d and client %d, expected %d", test.header, version, conn.GetVersion(), test.expected)
		}
	}
}

func TestEitherEndRefusesVersionsBeforeOldest(t *testing.T) {
	accept := func(writer http.ResponseWriter, request *http.Request) { _, _ = Accept(writer, request, nil) }
	for name, test := range map[string]struct {
		handler http.HandlerFunc
		header  http.Header
	}{
		"client without the header": {accept, http.Header{versionHeader: nil}},
		"client that offers 1":      {accept, http.Header{versionHeader: {"1"}}},
		"client that offers 4":      {accept, http.Header{versionHeader: {"4"}}},
		"server without the header": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Upgrade", Protocol)
			writer.WriteHeader(http.StatusSwitchingProtocols)
		}, nil},
	} {
		server := httptest.NewServer(test.handler)
		_, _, err := Dialer{}.Dial(t.Context(), server.Listener.Addr().String(), "/", test.header)
		server.Close()
		if err == nil || !strings.Contains(err.Error(), "protocol version is no longer supported") {
			t.Errorf("%s: the error is %v, expected a refusal that names the version", name, err)
		}
	}
}
