package h1server

import (
	"bufio"
	"bytes"
	"net/http"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxHeadBytes and maxBodyBytes are part of a connection's fixed cost, as are maxRoutes header blocks.
	maxHeadBytes = 1 << 10
	maxBodyBytes = 3 << 10
	maxRoutes    = 16
)

// route is what follows from a header block.
type route struct {
	handler   Handler
	bodyBytes int
}

// selectRoute returns nil unless request is delimited by a small Content-Length, keeps its connection, and is selected.
func (s *Server) selectRoute(request *http.Request) *route {
	if request.Method != http.MethodPost || request.Proto != "HTTP/1.1" || request.Close || request.TransferEncoding != nil ||
		request.ContentLength <= 0 || request.ContentLength > maxBodyBytes || request.Header["Expect"] != nil || request.Header["Upgrade"] != nil {
		return nil
	}
	if handler := s.options.Select(request); handler != nil {
		return &route{handler, int(request.ContentLength)}
	}
	return nil
}

// measureHead returns the size of the header block that starts input, or 0 if it is incomplete. net/http also ends lines at a bare LF.
func measureHead(input []byte) int {
	for size := 0; ; {
		lineBytes := bytes.IndexByte(input[size:], '\n')
		if lineBytes < 0 {
			return 0
		}
		isEmpty := lineBytes == 0 || lineBytes == 1 && input[size] == '\r'
		if size += lineBytes + 1; isEmpty {
			return size
		}
	}
}

// findRoute returns nil to leave the request with this header block to the http.Server.
func (c *connection) findRoute(head []byte) *route {
	if cached := c.routes[string(head)]; cached != nil || len(head) > maxHeadBytes {
		return cached
	}
	reader := bufio.NewReaderSize(bytes.NewReader(head), len(head))
	request, err := http.ReadRequest(reader)
	// http.Server makes these checks after ReadRequest.
	if err != nil || reader.Buffered() > 0 || request.URL.Host != "" || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil
	}
	for name, values := range request.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return nil
			}
		}
	}
	request.TLS = c.tlsState
	found := c.server.selectRoute(request.WithContext(c.ctx))
	if len(c.routes) >= maxRoutes {
		clear(c.routes)
	}
	c.routes[string(head)] = found
	return found
}
