package h1server

import (
	"context"
	"crypto/tls"
	"net"
)

// returnedConn is a connection that the http.Server serves again, starting with the bytes that were already read.
type returnedConn struct {
	net.Conn
	unread []byte
	ctx    context.Context
}

func (c *returnedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite lets net/http deliver a refusal before it discards the rest of a request.
func (c *returnedConn) CloseWrite() error {
	if socket, canHalfClose := c.Conn.(interface{ CloseWrite() error }); canHalfClose {
		return socket.CloseWrite()
	}
	return nil
}

func (c *returnedConn) getContext() context.Context { return c.ctx }

func (c *returnedConn) unwrap() (net.Conn, []byte, context.Context) { return c.Conn, c.unread, c.ctx }

// returnedTLSConn has the method from which net/http sets Request.TLS.
type returnedTLSConn struct {
	*returnedConn
	state *tls.ConnectionState
}

func (c returnedTLSConn) ConnectionState() tls.ConnectionState { return *c.state }

// singleListener accepts conn once.
type singleListener struct {
	conn    net.Conn
	address net.Addr
}

func (l *singleListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *singleListener) Close() error   { return nil }
func (l *singleListener) Addr() net.Addr { return l.address }
