package server

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/security"
)

func startTLSNode(t *testing.T, config Config) (node *testNode, certificateDirectory string) {
	certificateDirectory = t.TempDir()
	_, adminTLS := issueCredential(t, certificateDirectory, "operator", security.RoleAdmin)
	config.TLS, _ = issueCredential(t, certificateDirectory, config.Name, security.RoleNode)
	node = startNode(t, config, adminTLS)
	mustCall(t, node.admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
	return node, certificateDirectory
}

// encodeGRPCRequests returns an HTTP/2 connection's input, with one request for each path.
func encodeGRPCRequests(t *testing.T, paths []string, extraFields ...hpack.HeaderField) string {
	input := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(input, nil)
	requireNoError(t, framer.WriteSettings())
	for index, path := range paths {
		var block bytes.Buffer
		for _, field := range append([]hpack.HeaderField{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: path}, {Name: "content-type", Value: "application/grpc"},
		}, extraFields...) {
			requireNoError(t, hpack.NewEncoder(&block).WriteField(field))
		}
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	}
	return input.String()
}

func TestCallersWithoutCertificateKeepBoundedMemory(t *testing.T) {
	// The limit has the 8 MiB of the budget, and both ends of each connection.
	const connectionCount, limitBytes = 200, 8<<20 + 200*(pendingConnectionBytes+32<<10)
	var emptyHeaders strings.Builder
	for index := range 6000 {
		emptyHeaders.WriteString(strconv.FormatInt(int64(index), 36) + ":\n")
	}
	var longPaths []string
	for index := range 63 {
		longPaths = append(longPaths, fmt.Sprintf("/%07000d", index))
	}
	watchHead := "POST /grpc.health.v1.Health/Watch HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/connect+proto\r\nContent-Length: 5\r\n" + emptyHeaders.String()
	for name, testCase := range map[string]struct {
		protocols []string
		input     string
	}{
		"incomplete handshake": {append(slices.Repeat([]string{"x"}, 30_000), "h2"), ""},
		"incomplete headers":   {nil, watchHead},
		"headers of a watch":   {nil, watchHead + "\r\n\x00\x00\x00\x00\x00"},
		"refused routes":       {[]string{"h2"}, encodeGRPCRequests(t, longPaths)},
		"echoed header":        {[]string{"h2"}, encodeGRPCRequests(t, []string{"/"}, hpack.HeaderField{Name: "grpc-encoding", Value: strings.Repeat("\xff", 16_000)})},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := startTLSNode(t, buildTestConfig(t, "n1"))
			initialBytes := measureLiveHeap()
			for range connectionCount {
				config := &tls.Config{InsecureSkipVerify: true, NextProtos: testCase.protocols}
				socket := dialRaw(t, node)
				if testCase.input == "" {
					// The expired deadline keeps the client from sending its second flight.
					config.VerifyConnection = func(tls.ConnectionState) error { return socket.SetWriteDeadline(time.Now()) }
				}
				_, _ = io.WriteString(tls.Client(socket, config), testCase.input) // It fails if the node has refused the input.
			}
			waitUntilInputIsRead(t, node)
			if grownBytes := measureLiveHeap() - initialBytes; grownBytes > limitBytes {
				t.Errorf("%d connections keep %d MiB, expected at most %d", connectionCount, grownBytes>>20, limitBytes>>20)
			}
			checkHealth(t, tls.Client(dialRaw(t, node), &tls.Config{InsecureSkipVerify: true}))
		})
	}
}

func checkHealth(t *testing.T, conn *tls.Conn) {
	t.Helper()
	_, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Fatalf("/healthz returned %s", response.Status)
	}
}

func TestDenyListClosesConnectionThatWasNeverAdmitted(t *testing.T) {
	config := buildTestConfig(t, "n1")
	config.DenyListFile = filepath.Join(t.TempDir(), "denied")
	requireNoError(t, os.WriteFile(config.DenyListFile, nil, 0o600))
	node, certificateDirectory := startTLSNode(t, config)
	_, credential := issueCredential(t, certificateDirectory, "viewer", security.RoleMonitor)
	conn := tls.Client(dialRaw(t, node), credential)
	checkHealth(t, conn)
	requireNoError(t, os.WriteFile(config.DenyListFile, []byte("viewer\n"), 0o600))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection of a denied name stayed open")
	}
}
