package server

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

// startBatchGet sends a JSON BatchGet of keyCount copies of the key "large", and does not read the response body.
func (n *testNode) startBatchGet(t *testing.T, client *http.Client, keyCount int) *http.Response {
	body := `{"keys":[` + strings.Repeat(`"large",`, keyCount-1) + `"large"]}`
	response, err := client.Post(n.url+"/wqkv.v1.KV/BatchGet", "application/json", strings.NewReader(body))
	requireNoError(t, err)
	return response
}

func TestUnreadResponsesAreBoundedInBytesAndTime(t *testing.T) {
	const unreadKeyCount = 240 // 15 MiB of values, which exceeds what the client and the kernel buffer
	var nodes []*testNode
	for index := range 5 {
		config := buildTestConfig(t, fmt.Sprint("n", index+1))
		config.maxResponseBytes, config.stallTimeout = 16<<20, 3*time.Second
		config.RequestTimeout = 3 * time.Second
		nodes = append(nodes, startNode(t, config, nil))
	}
	mustCall(t, initCluster(t, nodes)[0].kv.Put, buildOverwrite("large", strings.Repeat("v", command.MaxValueBytes)))
	http1 := &http.Client{Transport: new(http.Transport)}
	t.Cleanup(http1.CloseIdleConnections)

	for index, client := range []*http.Client{http1, nodes[1].httpClient} {
		t.Run([]string{"HTTP1", "HTTP2"}[index], func(t *testing.T) {
			t.Parallel()
			node, largeRequest := nodes[index], &wqkvv1.BatchGetRequest{Keys: slices.Repeat([]string{"large"}, 32)}
			unread := node.startBatchGet(t, client, unreadKeyCount)
			defer unread.Body.Close()
			if unread.StatusCode != http.StatusOK {
				t.Fatalf("the first BatchGet returned status %d, expected 200", unread.StatusCode)
			}
			expectCallError(t, node.kv.BatchGet, largeRequest, connect.CodeResourceExhausted, "responses")
			mustCall(t, node.kv.BatchGet, &wqkvv1.BatchGetRequest{Keys: []string{"large", "missing"}})

			waitUntil(t, "the unread response is discarded", func() bool {
				_, err := node.kv.BatchGet(t.Context(), connect.NewRequest(largeRequest))
				return err == nil
			})
			if _, err := io.Copy(io.Discard, unread.Body); err == nil {
				t.Error("the discarded response ended without an error")
			}
		})
	}
}

func TestIncompleteRequestReleasesItsSlot(t *testing.T) {
	config := buildTestConfig(t, "n1")
	config.RequestTimeout, config.stallTimeout = 100*time.Millisecond, 100*time.Millisecond
	socket, err := net.Dial("tcp", startNode(t, config, nil).address)
	requireNoError(t, err)
	defer socket.Close()
	requireNoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(socket, "POST /wqkv.v1.KV/Get HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n{")
	requireNoError(t, err)
	_, err = io.Copy(io.Discard, socket)
	requireNoError(t, err)
}
