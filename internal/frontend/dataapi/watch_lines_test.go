package dataapi

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

func startIdleFeed(t *testing.T) *fixture {
	f := newFixture(t, security.RoleRead)
	idlePage := command.FeedPage{Next: command.FeedProgress{Position: 1}}
	for _, node := range f.cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) { call.Reply(command.Result{Value: idlePage.Encode()}) })
	}
	return f
}

// openHalfClosedWatch shuts down the sending side after the request.
func (f *fixture) openHalfClosedWatch(t *testing.T) *bufio.Reader {
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}", wqkvv1connect.KVWatchProcedure)
	requireNoError(t, err)
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // conn is closed.
	requireNoError(t, err)
	return bufio.NewReader(response.Body)
}

func TestHalfClosedWatchRunsUntilItsSlotIsNeeded(t *testing.T) {
	t.Parallel()
	f := startIdleFeed(t)
	f.service.responses.limitBytes = router.WatchWindowBytes
	lines := f.openHalfClosedWatch(t)
	for range 2 {
		if line, err := lines.ReadString('\n'); !strings.Contains(line, `"cursor":"A`) {
			t.Fatalf("the line is %q with the error %v, expected a cursor", line, err)
		}
	}
	routertest.WaitUntil(t, "a new Watch gets the slot", func() bool {
		response, err := f.httpClient.Post(f.url+wqkvv1connect.KVWatchProcedure, "application/json", strings.NewReader("{}"))
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
	if rest, err := io.ReadAll(lines); err != nil || !strings.Contains(string(rest), `{"error":{"code":"resource_exhausted"`) {
		t.Errorf("the stream ends with %q and the error %v, expected resource_exhausted", rest, err)
	}
}

func compressText[Writer io.WriteCloser](newWriter func(io.Writer) Writer, text string) string {
	var buffer bytes.Buffer
	writer := newWriter(&buffer)
	_, _ = io.WriteString(writer, text)
	writer.Close()
	return buffer.String()
}

func TestWatchLinesObeyTheRequestHeaders(t *testing.T) {
	t.Parallel()
	f := startIdleFeed(t)
	largest := command.FeedProgress{Position: math.MaxInt64, InSnapshot: true}
	cursor := feedcursor.Cursor{Filter: feedcursor.Filter{Prefix: strings.Repeat("k", command.MaxKeyBytes)}}
	cursor.Shards = slices.Repeat([]command.FeedProgress{largest}, placement.MaxShardCount)
	for _, test := range []struct{ header, value, body, expected string }{
		{"Content-Encoding", "gzip", compressText(gzip.NewWriter, "{}"), `"cursor":"A`},
		{"Content-Encoding", "deflate", compressText(zlib.NewWriter, "{}"), `"cursor":"A`},
		{"Content-Encoding", "gzip", "{}", "invalid_argument"},
		{"Content-Encoding", "gzip", compressText(gzip.NewWriter, strings.Repeat(" ", maxWatchRequestBytes)+"{}"), "too large"},
		{"Content-Encoding", "br", "{}", "unimplemented"},
		{"Content-Encoding", "identity", fmt.Sprintf(`{"cursor": %q}`, cursor.String()), "from another cluster"},
		{"Connect-Timeout-Ms", "soon", "{}", "invalid_argument"},
		{"Connect-Timeout-Ms", "1", "{}", "deadline_exceeded"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+wqkvv1connect.KVWatchProcedure, strings.NewReader(test.body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(test.header, test.value)
		response, err := f.httpClient.Do(request)
		requireNoError(t, err)
		// Only a stream that is wrongly open has so many cursors.
		const maxLineCount = 60
		lines := bufio.NewScanner(response.Body)
		isFound := false
		for count := 0; count < maxLineCount && !isFound && lines.Scan(); count++ {
			isFound = strings.Contains(lines.Text(), test.expected)
		}
		response.Body.Close()
		if !isFound {
			t.Errorf("%s: %s has the status %d, expected a line with %s", test.header, test.value, response.StatusCode, test.expected)
		}
	}
}
