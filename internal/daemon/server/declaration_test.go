package server

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

// interceptingListener withholds the next HTTP/1 request of one procedure from its node, until the sender has given up.
type interceptingListener struct {
	net.Listener
	procedure atomic.Pointer[string]
	withheld  chan []byte
}

type interceptingConnection struct {
	*net.TCPConn
	listener *interceptingListener
}

func (l *interceptingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &interceptingConnection{accepted.(*net.TCPConn), l}, nil
}

func (c *interceptingConnection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	procedure := c.listener.procedure.Load()
	if procedure == nil || !bytes.Contains(buffer[:count], []byte(*procedure)) || !c.listener.procedure.CompareAndSwap(procedure, nil) {
		return count, err
	}
	rest, _ := io.ReadAll(c.TCPConn) // the sender closes the connection at its timeout
	c.listener.withheld <- append(bytes.Clone(buffer[:count]), rest...)
	return 0, io.EOF
}

func startInterceptedNode(t *testing.T, name string) (*testNode, *interceptingListener) {
	config := buildTestConfig(t, name)
	inner, err := net.Listen("tcp", config.ListenAddress)
	requireNoError(t, err)
	listener := &interceptingListener{Listener: inner, withheld: make(chan []byte, 1)}
	config.Listener = listener
	config.ListenAddress = inner.Addr().String()
	runError := make(chan error, 1)
	go func() { runError <- Run(t.Context(), config) }()
	t.Cleanup(func() { requireNoError(t, <-runError) })
	return connectNode(t, config, nil), listener
}

func deliverRequest(t *testing.T, address string, encoded []byte) string {
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	defer connection.Close()
	_, err = connection.Write(encoded)
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(body)
}

func TestDeclarationIsRefusedAfterItsCommandHasEnded(t *testing.T) {
	target, listener := startInterceptedNode(t, "n5")
	nodes := initCluster(t, append(startNodes(t, 4), target))
	for procedure, runCommand := range map[string]func(context.Context, *wqkvv1.NodeInfo){
		wqkvv1connect.AdminGrantTrustProcedure: func(ctx context.Context, info *wqkvv1.NodeInfo) {
			_, _ = nodedeadline.WrapMethod(wqkvv1connect.AdminClient.GrantTrust, info)(nodes[0].admin, ctx, connect.NewRequest(&wqkvv1.GrantTrustRequest{Rebooted: true}))
		},
		wqkvv1connect.AdminClearLostStateProcedure: func(ctx context.Context, info *wqkvv1.NodeInfo) {
			_, _ = nodedeadline.WrapMethod(wqkvv1connect.AdminClient.ClearLostState, info)(nodes[0].admin, ctx, connect.NewRequest(&wqkvv1.ClearLostStateRequest{Node: "n5"}))
		},
	} {
		listener.procedure.Store(&procedure)
		// On a starved machine a command can time out before it has sent the request.
		waitUntil(t, "the request is withheld", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
			defer cancel()
			runCommand(ctx, mustCall(t, nodes[0].admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{}))
			return listener.procedure.Load() == nil
		})
		encoded := <-listener.withheld
		encoded = encoded[bytes.Index(encoded, []byte(procedure)):] // the HTTP server reads the first byte separately
		if body := deliverRequest(t, target.address, append([]byte("POST "), encoded...)); !strings.Contains(body, nodedeadline.ErrExpired.Error()) {
			t.Errorf("the late %s was answered with %q, expected %q", procedure, body, nodedeadline.ErrExpired)
		}
	}
}

func TestDeclarationIsRefusedByAnotherProcess(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, expectsRefusal := range []bool{false, true} {
		info := mustCall(t, nodes[index].admin.GetNodeInfo, &wqkvv1.GetNodeInfoRequest{})
		grant := connect.NewRequest(&wqkvv1.GrantTrustRequest{Node: "n1", TrustId: 1})
		_, err := nodedeadline.WrapMethod(wqkvv1connect.AdminClient.GrantTrust, info)(nodes[0].admin, ctx, grant)
		if (err != nil) != expectsRefusal {
			t.Errorf("n1 answered a deadline of %s with %v, expected a refusal: %t", info.Name, err, expectsRefusal)
		}
	}
}
