package test

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestDeathDuringRaiseKeepsRollback(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	data, survivors, last := dataSet{"before", 20, 20}, c.Nodes[:4], c.Nodes[4]
	c.writeData(data)
	c.restartWith(binaryPath, survivors...)
	requireNoError(t, c.KillNodes(last))

	// The last node runs behind a proxy, which ends at the request to require the version.
	hidden := c.buildSpareNode()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: hidden.GetAddress()})
	var hasEnded atomic.Bool
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/require-version") {
			hasEnded.Store(true)
		}
		if hasEnded.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", last.GetAddress())
	requireNoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	hidden.Command = append(slices.Clone(last.Command), "--listen", hidden.GetAddress(), "--advertise-address", last.GetAddress())
	c.startExecutable(binaryPath, hidden)

	for _, node := range survivors {
		c.waitForLogLine(node, "the raise of the protocol version was canceled")
	}
	requireNoError(t, c.KillNodes(survivors[0]))
	c.startExecutable(c.releasedPath, survivors[0])
	c.waitForResponse(survivors[0].APIURL+"/startupz", http.StatusOK, "ok")
	c.verifyData(data)
}
