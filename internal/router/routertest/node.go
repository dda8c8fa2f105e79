package routertest

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
)

// Call is one request as a Script sees it.
type Call struct {
	Request command.SessionRequest
	node    *Node
	conn    *transport.Conn
}

// IsRead reports whether the request is a Get or a Scan.
func (c *Call) IsRead() bool { return command.PeekKind(c.Request.Body).IsRead() }

// Execute returns the answer of a correct node, applying a write if this node leads.
func (c *Call) Execute() command.Result { return c.node.cluster.execute(c.node.ID, &c.Request) }

// Reply sends result. It may be called later, from any goroutine.
func (c *Call) Reply(result command.Result) {
	c.node.sendFrame(c.conn, command.AppendSessionResponse(nil, c.Request.ID, &result))
}

// GetSession identifies the connection of the request.
func (c *Call) GetSession() *transport.Conn { return c.conn }

// Disconnect closes the connection of the request.
func (c *Call) Disconnect() { c.conn.Close() }

// Script handles every request of a node except pings.
type Script func(call *Call)

// Node is one fake node.
type Node struct {
	ID quorum.NodeID
	// The counters exclude pings.
	ReadCount, WriteCount atomic.Int64
	// SessionCount is the number of open connections.
	SessionCount atomic.Int64
	// IsSilent discards all requests, pings included, like a network partition.
	IsSilent atomic.Bool
	// ClockOffsetMs is how far the time that GetNodeInfo reports is ahead of this machine's.
	ClockOffsetMs atomic.Int64

	name    string
	cluster *Cluster
	server  *httptest.Server
	ctx     context.Context
	stop    context.CancelFunc
	delay   atomic.Int64
	script  atomic.Pointer[Script]

	isDenied atomic.Bool
	conns    sync.Map // the open *transport.Conn, as keys
}

// SetDenied makes the node close its connections and refuse new ones, as for a revoked certificate, or ends that.
func (n *Node) SetDenied(isDenied bool) {
	if n.isDenied.Store(isDenied); isDenied {
		for conn := range n.conns.Range {
			conn.(*transport.Conn).Close()
		}
	}
}

// SetScript replaces the node's behavior; nil restores it.
func (n *Node) SetScript(script Script) { n.script.Store(&script) }

// SetDelay delays every response frame.
func (n *Node) SetDelay(delay time.Duration) { n.delay.Store(int64(delay)) }

// Kill closes the node's listener and connections.
func (n *Node) Kill() {
	n.stop()
	n.server.Close()
}

func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if n.isDenied.Load() {
		http.Error(writer, "the certificate is on the deny list", http.StatusForbidden)
		return
	}
	if request.URL.Path == transport.MapPath {
		n.cluster.MapFetchCount.Add(1)
		select {
		case <-time.After(time.Duration(n.cluster.MapDelay.Load())):
			writer.Write(n.cluster.GetMap().Encode()) //nolint:errcheck // the client may have gone
		case <-request.Context().Done():
		}
		return
	}
	own := identity.Identity{ClusterID: identity.ClusterID(n.cluster.GetMap().ClusterID), NodeName: n.name}
	if request.URL.Path == wqkvv1connect.AdminGetNodeInfoProcedure {
		own.SetHeader(writer.Header())
		connect.NewUnaryHandlerSimple(request.URL.Path, n.getNodeInfo).ServeHTTP(writer, request)
		return
	}
	conn, err := transport.Accept(writer, request, own.SetHeader(http.Header{}))
	if err != nil {
		return
	}
	defer context.AfterFunc(n.ctx, func() { conn.Close() })()
	n.conns.Store(conn, nil)
	defer n.conns.Delete(conn)
	if n.isDenied.Load() { // SetDenied ran during the upgrade
		conn.Close()
	}
	n.SessionCount.Add(1)
	defer n.SessionCount.Add(-1)
	var responses []byte
	for {
		frame, err := conn.Receive()
		if err != nil || n.ctx.Err() != nil { // Kill returns before conn is closed
			return
		}
		if !n.IsSilent.Load() {
			responses = n.handleFrame(conn, frame, responses[:0])
			n.sendFrame(conn, responses)
		}
	}
}

func (n *Node) getNodeInfo(context.Context, *wqkvv1.GetNodeInfoRequest) (*wqkvv1.NodeInfo, error) {
	return &wqkvv1.NodeInfo{UnixMs: time.Now().UnixMilli() + n.ClockOffsetMs.Load()}, nil
}

func (n *Node) handleFrame(conn *transport.Conn, frame, responses []byte) []byte {
	var request command.SessionRequest
	for reader := codec.NewReader(frame); reader.Len() > 0; {
		if err := request.Decode(&reader); err != nil {
			n.cluster.t.Errorf("node %s received a malformed frame: %v", n.name, err)
			break
		}
		if request.Flags&command.SessionPing != 0 {
			responses = command.AppendSessionResponse(responses, request.ID, &command.Result{MapVersion: n.cluster.GetMap().Version})
			continue
		}
		if command.PeekKind(request.Body).IsRead() {
			n.ReadCount.Add(1)
		} else {
			n.WriteCount.Add(1)
		}
		if script := n.script.Load(); script != nil && *script != nil {
			call := &Call{Request: request, node: n, conn: conn}
			call.Request.Body = bytes.Clone(request.Body)
			(*script)(call)
			continue
		}
		result := n.cluster.execute(n.ID, &request)
		responses = command.AppendSessionResponse(responses, request.ID, &result)
	}
	return responses
}

func (n *Node) sendFrame(conn *transport.Conn, frame []byte) {
	if len(frame) == 0 {
		return
	}
	if delay := time.Duration(n.delay.Load()); delay > 0 {
		delayed := bytes.Clone(frame)
		time.AfterFunc(delay, func() { conn.Send(delayed) })
		return
	}
	conn.Send(frame)
}
