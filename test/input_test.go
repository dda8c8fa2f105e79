package test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/test/harness"
)

func TestBadInputCrashesNothingAndLosesNothing(t *testing.T) {
	c := startCluster(t, 5, 5)
	data := dataSet{"key", 50, 20}
	c.writeData(data)
	c.checkMalformedFrames()
	c.checkMalformedCommands()
	c.checkMalformedJSON()
	c.checkClientLimits()
	c.checkRefusedCommands()
	c.verifyData(data)
	requireNoError(t, errors.Join(c.WaitForRecovery(t.Context()), c.CompareDigests(t.Context())))
}

func (c *testCluster) checkMalformedFrames() {
	upgrade := fmt.Sprintf("GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nWqkv-Protocol-Version: %d\r\n\r\n",
		transport.SessionPath, c.Nodes[0].GetAddress(), transport.Protocol, protocol.Oldest)
	for name, testCase := range map[string]struct{ input, expected string }{
		"not HTTP":        {"\x00\x01\x02 garbage\r\n\r\n", "400 Bad Request"},
		"wrong checksum":  {upgrade + "\x04\x00\x00\x00\x00\x00\x00\x00abcd", "101"},
		"oversized frame": {upgrade + "\xff\xff\xff\xff\x00\x00\x00\x00", "101"},
		"newer protocol":  {strings.NewReplacer(transport.Protocol, "wqkv/999", "Connection: Upgrade", "Connection: close").Replace(upgrade), "unsupported protocol"},
	} {
		socket, err := net.Dial("tcp", c.Nodes[0].GetAddress())
		requireNoError(c.t, err)
		requireNoError(c.t, socket.SetDeadline(time.Now().Add(harness.ProgressTimeout)))
		_, err = io.WriteString(socket, testCase.input)
		requireNoError(c.t, err)
		output, err := io.ReadAll(socket)
		if errors.Is(err, os.ErrDeadlineExceeded) || !strings.Contains(string(output), testCase.expected) {
			c.t.Errorf("%s: received %q, error %v; expected %q and a closed connection", name, output, err, testCase.expected)
		}
		socket.Close()
	}
	c.waitForLogText(c.Nodes[0].LogFile, "malformed frame")
}

// checkMalformedCommands bypasses the Go client's own validation.
func (c *testCluster) checkMalformedCommands() {
	conn, _, err := transport.Dialer{}.Dial(c.t.Context(), c.Nodes[0].GetAddress(), transport.SessionPath, nil)
	requireNoError(c.t, err)
	defer conn.Close()
	encodePut := func(key string, valueBytes int) []byte {
		return (&command.Command{
			Kind: command.Put, Key: []byte(key), Value: make([]byte, valueBytes), RequestID: command.NewRequestID(),
			Condition: command.Condition{Overwrite: true},
		}).AppendTo(nil)
	}
	key := c.findKey("frame/", 1)
	for name, request := range map[string]command.SessionRequest{
		"empty command":     {Shard: 1},
		"unknown kind":      {Shard: 1, Body: bytes.Repeat([]byte{0xee}, 30)},
		"truncated command": {Shard: 1, Body: encodePut(key, 10)[:20]},
		"oversized key":     {Shard: 1, Body: encodePut(strings.Repeat("k", command.MaxKeyBytes+1), 1)},
		"oversized value":   {Shard: 1, Body: encodePut(key, command.MaxValueBytes+1)},
		"wrong shard":       {Shard: 2, Body: encodePut(key, 1)},
		"unknown shard":     {Shard: 9999, Body: encodePut(key, 1)},
		"internal command":  {Shard: 1, Body: (new(command.ExpireArguments{HorizonMs: math.MaxInt64}.BuildCommand())).AppendTo(nil)},
	} {
		conn.Send(request.AppendTo(nil))
		frame, err := conn.Receive()
		requireNoError(c.t, err)
		reader, response, result := codec.NewReader(frame), command.SessionResponse{}, command.Result{}
		requireNoError(c.t, response.Decode(&reader))
		requireNoError(c.t, result.Decode(response.Body))
		if result.Status != command.StatusInvalid && result.Status != command.StatusDenied || result.Message == "" {
			c.t.Errorf("%s: received %+v, expected a refusal with a message", name, result)
		}
	}
}

func (c *testCluster) checkMalformedJSON() {
	id := client.NewRequestID().String()
	buildPut := func(key string, valueBytes int) string {
		return fmt.Sprintf(`{"key":%q,"value":%q,"overwrite":true,"request_id":%q}`, key, base64.StdEncoding.EncodeToString(make([]byte, valueBytes)), id)
	}
	for _, testCase := range []struct{ method, body, expected string }{
		{"Get", `{"key":`, "invalid_argument"},
		{"Get", `{"key":""}`, "key"},
		{"Put", buildPut(strings.Repeat("k", client.MaxKeyBytes+1), 1), "512"},
		{"Put", buildPut("key/0", client.MaxValueBytes+1), "65536"},
		{"Put", `{"key":"key/0","overwrite":true}`, "request_id"},
		{"Put", `{"key":"key/0","request_id":"` + id + `"}`, "expected_version"},
		{"Add", `{"key":"key/0","delta":"9223372036854775808","request_id":"` + id + `"}`, "delta"},
		// An ignored misspelled bound would let a balance pass it.
		{"Add", `{"key":"key/0","delta":"1","maximum_balance":"0","request_id":"` + id + `"}`, "maximum_balance"},
	} {
		response, err := c.HTTPClient.Post(c.Endpoints[0]+"/wqkv.v1.KV/"+testCase.method, "application/json", strings.NewReader(testCase.body))
		requireNoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(c.t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), testCase.expected) {
			c.t.Errorf("%s %.80s: received status %d and %s, expected 400 and %q", testCase.method, testCase.body, response.StatusCode, body, testCase.expected)
		}
	}
}

func (c *testCluster) checkClientLimits() {
	goClient, ctx := c.openClient(), c.t.Context()
	largest := client.PutRequest{Key: strings.Repeat("k", client.MaxKeyBytes), Value: make([]byte, client.MaxValueBytes), RequestID: client.NewRequestID()}
	if result, err := goClient.Put(ctx, largest); err != nil || !result.Applied {
		c.t.Errorf("the largest key and value: %+v, error %v", result, err)
	}
	reused, oversized := largest, largest
	reused.Value, oversized.Key = []byte{}, largest.Key+"k"
	if _, err := goClient.Put(ctx, reused); !errors.Is(err, client.ErrFailedPrecondition) {
		c.t.Errorf("a reused request ID: error %v, expected failed_precondition", err)
	}
	if _, err := goClient.Put(ctx, oversized); !errors.Is(err, client.ErrInvalidArgument) {
		c.t.Errorf("an oversized key: error %v, expected invalid_argument", err)
	}
	for _, expected := range []client.Reason{"", client.ReasonOverflow} {
		result, err := goClient.Add(ctx, client.AddRequest{Key: "overflow", Delta: math.MaxInt64, Create: true})
		if err != nil || result.Reason != expected || result.Balance != math.MaxInt64 {
			c.t.Errorf("adding the largest int64: %+v, error %v; expected reason %q", result, err, expected)
		}
	}
}

func (c *testCluster) checkRefusedCommands() {
	running, stopped, spare := c.Nodes[0], c.Nodes[1], c.buildSpareNode()
	requireNoError(c.t, c.KillNodes(stopped))
	buildServer := func(command []string, arguments ...string) []string {
		return append(command[1:len(command):len(command)], arguments...)
	}
	buildReweight := func(votes string) []string {
		return []string{"shard", "reweight", "--shard", "1", "--endpoints", running.APIURL, "--votes", votes}
	}
	for _, testCase := range []struct {
		arguments []string
		expected  string
	}{
		{buildReweight("n1=9,n2=1,n3=1,n4=1,n5=1"), "min_write_copies"},
		{buildReweight("n1=1,n2=0,n3=1,n4=1,n5=0"), "failure_margin"},
		{buildReweight("n1=1,n2=1,n3=1,n4=1,absent=1"), "absent"},
		{buildServer(spare.Command, "--listen", running.GetAddress()), "in use"},
		{buildServer(running.Command, "--listen", spare.GetAddress()), "locked"},
		{buildServer(stopped.Command, "--cluster-name", "foreign"), "foreign"},
		{buildServer(stopped.Command, "--name", "renamed"), "renamed"},
	} {
		output, exitCode := c.runBinary(testCase.arguments...)
		if exitCode <= 0 || !strings.Contains(output, testCase.expected) || strings.Contains(output, "goroutine") {
			c.t.Errorf("wqkv %q exited with code %d and %q, expected an error with %q", testCase.arguments, exitCode, output, testCase.expected)
		}
	}
	requireNoError(c.t, c.RestartNodes(c.t.Context(), stopped))
}
