package node

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/network/transport"
)

func (n *testNode) openSession(dialer transport.Dialer, access Access) *transport.Conn {
	conn, _, err := dialer.Dial(n.t.Context(), n.address, transport.SessionPath, http.Header{"Access": {strconv.Itoa(int(access))}})
	requireNoError(n.t, err)
	watchdog := time.AfterFunc(testTimeout, func() { conn.Close() })
	n.t.Cleanup(func() {
		watchdog.Stop()
		conn.Close()
	})
	return conn
}

// sendRequests sends count copies of request in one frame.
func sendRequests(conn *transport.Conn, request command.SessionRequest, count int) {
	var frame []byte
	for request.ID = 0; request.ID < uint64(count); request.ID++ {
		frame = request.AppendTo(frame)
	}
	conn.Send(frame)
}

// countStatuses reads at least count responses and returns how many have each status.
func countStatuses(t *testing.T, conn *transport.Conn, count int) map[command.Status]int {
	t.Helper()
	counts := map[command.Status]int{}
	for count > 0 {
		frame, err := conn.Receive()
		requireNoError(t, err)
		for reader := codec.NewReader(frame); reader.Len() > 0; count-- {
			var response command.SessionResponse
			var result command.Result
			requireNoError(t, response.Decode(&reader))
			requireNoError(t, result.Decode(response.Body))
			counts[result.Status]++
		}
	}
	return counts
}

func expectStatus(t *testing.T, name string, conn *transport.Conn, request command.SessionRequest, expected command.Status) {
	t.Helper()
	sendRequests(conn, request, 1)
	if counts := countStatuses(t, conn, 1); counts[expected] != 1 {
		t.Errorf("%s: statuses are %v, expected %v", name, counts, expected)
	}
}

var pingRequest = command.SessionRequest{Flags: command.SessionPing}

func TestRequestsAreCheckedBeforeTheEngine(t *testing.T) {
	c := startCluster(t)
	key := buildKey(0)
	get, add := c.buildRequest(buildGet(key)), c.buildRequest(buildAdd(key))
	oversized := &command.Command{Kind: command.Put, Key: key, Value: make([]byte, command.MaxValueBytes+1), RequestID: command.NewRequestID()}
	checkedAdd := command.AppendChecked(nil, add.Body, command.Check{LastTail: 1})
	beginImport := command.SessionRequest{Shard: get.Shard, Body: new(command.BeginImportArguments{}.BuildCommand()).AppendTo(nil)}
	for name, test := range map[string]struct {
		access   Access
		request  command.SessionRequest
		expected command.Status
	}{
		"truncated command":     {AccessAdmin, command.SessionRequest{Shard: add.Shard, Body: add.Body[:5]}, command.StatusInvalid},
		"unknown flag":          {AccessAdmin, command.SessionRequest{Shard: get.Shard, Body: get.Body, Flags: 0x80}, command.StatusInvalid},
		"wrong shard":           {AccessAdmin, command.SessionRequest{Shard: get.Shard%5 + 1, Body: get.Body}, command.StatusInvalid},
		"missing shard":         {AccessAdmin, command.SessionRequest{Shard: 6, Body: get.Body}, command.StatusInvalid},
		"oversized value":       {AccessAdmin, c.buildRequest(oversized), command.StatusInvalid},
		"expire":                {AccessAdmin, c.buildRequest(new(command.ExpireArguments{}.BuildCommand())), command.StatusInvalid},
		"checked write":         {AccessAdmin, command.SessionRequest{Shard: add.Shard, Body: checkedAdd}, command.StatusInvalid},
		"relayed checked write": {AccessAdmin, command.SessionRequest{Shard: add.Shard, Body: checkedAdd, Flags: command.SessionRelay}, command.StatusInvalid},
		"write as reader":       {AccessRead, add, command.StatusDenied},
		"relay as reader":       {AccessRead, command.SessionRequest{Shard: add.Shard, Body: add.Body, Flags: command.SessionRelay}, command.StatusDenied},
		"fence as writer":       {AccessWrite, c.buildRequest(new(command.FenceArguments{}.BuildCommand())), command.StatusDenied},
		"long pause as writer":  {AccessWrite, c.buildRequest(new(command.SnapshotRequest{Pause: time.Second}.BuildCommand())), command.StatusDenied},
		"backup as writer":      {AccessWrite, c.buildRequest(new(command.SnapshotRequest{IsBackup: true}.BuildCommand())), command.StatusDenied},
		"system read as writer": {AccessWrite, command.SessionRequest{Body: get.Body}, command.StatusDenied},
		"read as reader":        {AccessRead, get, command.StatusNotFound},
		"import run as reader":  {AccessRead, beginImport, command.StatusDenied},
		"import run as writer":  {AccessWrite, beginImport, command.StatusOK},
	} {
		leader, _ := c.findLeader(key)
		conn := leader.openSession(transport.Dialer{}, test.access)
		expectStatus(t, name, conn, test.request, test.expected)
		expectStatus(t, "ping after "+name, conn, pingRequest, command.StatusOK)
	}
	_, followers := c.findLeader(key)
	add.Flags = command.SessionRelay
	expectStatus(t, "relayed write", followers[0].openSession(transport.Dialer{}, AccessWrite), add, command.StatusOK)
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	n := startNode(t, "n1")
	var socket net.Conn
	bystander := n.openSession(transport.Dialer{}, AccessRead)
	truncated := n.openSession(transport.Dialer{}, AccessRead)
	corrupt := n.openSession(transport.Dialer{Wrap: func(conn net.Conn) net.Conn { socket = conn; return conn }}, AccessRead)
	truncated.Send([]byte{1, 1, 0, 100})
	_, err := socket.Write([]byte("\x01\x00\x00\x00wrong checksum"))
	requireNoError(t, err)
	for _, conn := range []*transport.Conn{truncated, corrupt} {
		if _, err := conn.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("error is %v, expected EOF", err)
		}
	}
	expectStatus(t, "read before init", bystander, command.SessionRequest{Shard: 1, Body: buildGet(buildKey(0)).AppendTo(nil)}, command.StatusUnavailable)
}

func TestRequestsPerFrameAreBounded(t *testing.T) {
	conn := startNode(t, "n1").openSession(transport.Dialer{}, AccessRead)
	sendRequests(conn, pingRequest, command.MaxFrameRequests)
	countStatuses(t, conn, command.MaxFrameRequests)
	sendRequests(conn, pingRequest, command.MaxFrameRequests+1)
	var err error
	for err == nil {
		_, err = conn.Receive()
	}
	if errors.Is(err, net.ErrClosed) {
		t.Error("the node kept the connection open")
	}
}

func TestFullInboxRefusesWithoutTheEventLoop(t *testing.T) {
	c := startCluster(t)
	n := c.nodes[0]
	// The event loop reads sockets itself, but not the embedded router's session.
	conn, err := n.dialSession(t.Context(), n.findNode(n.id))
	requireNoError(t, err)
	blocked := make(chan struct{})
	n.inbox.pushCall(func(*engine.Engine) {
		blocked <- struct{}{}
		<-blocked
	})
	<-blocked
	defer close(blocked)
	sendRequests(conn, c.buildRequest(buildGet(buildKey(0))), maxBufferedRequests)
	sendRequests(conn, c.buildRequest(buildGet(buildKey(0))), 1000)
	if counts := countStatuses(t, conn, 1000); counts[command.StatusExhausted] != 1000 {
		t.Fatalf("statuses are %v, expected 1000 refusals", counts)
	}
}

func TestBurstOfLargeReadsKeepsTheConnection(t *testing.T) {
	const readCount = 3000 // 190 MiB of values
	c := startCluster(t)
	key := buildKey(0)
	_, err := runCommand(t, c.client, &command.Command{
		Kind: command.Put, Key: key, Value: bytes.Repeat([]byte("x"), command.MaxValueBytes), RequestID: command.NewRequestID(),
	})
	requireNoError(t, err)
	leader, _ := c.findLeader(key)
	conn := leader.openSession(transport.Dialer{}, AccessRead)
	sendRequests(conn, c.buildRequest(buildGet(key)), readCount)
	if counts := countStatuses(t, conn, readCount); counts[command.StatusOK] == 0 {
		t.Fatalf("statuses are %v, expected some values", counts)
	}
	expectStatus(t, "ping after the burst", conn, pingRequest, command.StatusOK)
}
