package server

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// delayingListener delays the first byte of each connection by delayNs, as a full accept queue does.
type delayingListener struct {
	net.Listener
	delayNs atomic.Int64
}

type delayedConnection struct {
	net.Conn
	readableAt time.Time
}

func (l *delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return delayedConnection{connection, time.Now().Add(time.Duration(l.delayNs.Load()))}, err
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(c.readableAt))
	return c.Conn.Read(buffer)
}

// The delay exceeds a router's dial timeout, but every dial-back succeeds.
func TestNodeThatAcceptsLateHandsOver(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 5)
	listener, err := net.Listen("tcp", reserveAddress(t))
	requireNoError(t, err)
	mapped, mapping := nodes[0], &delayingListener{Listener: listener}
	forwardConnections(t, mapping, mapped.address)
	request := buildInitRequest(nodes)
	request.Addresses[0] = mapping.Addr().String()
	mustCall(t, mapped.admin.Init, request)
	isLeading := func() bool {
		return len(mustCall(t, mapped.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{LeadersOnly: true}).Shards) > 0
	}
	waitUntil(t, "the node leads", isLeading)
	waitForReadiness(t, mapped, "ok")

	mapping.delayNs.Store(int64(6 * time.Second))
	waitUntil(t, "the node leads nothing", func() bool { return !isLeading() })
	mapping.delayNs.Store(0)
	waitUntil(t, "the node leads again", isLeading)
}
