package transport

import (
	"net/http"
	"net/http/httptest"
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
		{http.Header{versionHeader: nil}, protocol.Version1},
		{http.Header{versionHeader: {"0"}}, protocol.Version1},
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

func TestServerWithoutNegotiationHasVersion1(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Upgrade", Protocol)
		writer.WriteHeader(http.StatusSwitchingProtocols)
	}))
	defer server.Close()
	conn, _, err := Dialer{}.Dial(t.Context(), server.Listener.Addr().String(), "/", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.GetVersion() != protocol.Version1 {
		t.Errorf("version is %d, expected 1", conn.GetVersion())
	}
}
