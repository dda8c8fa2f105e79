package h1server

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

// responseBuffers are pooled, so that a waiting connection keeps none.
type responseBuffers struct{ body, output []byte }

var bufferPool = sync.Pool{New: func() any { return new(responseBuffers) }}

type dateHeader struct {
	unixSeconds int64
	line        string
}

var latestDate atomic.Pointer[dateHeader]

func formatDateHeader(now time.Time) string {
	date := latestDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &dateHeader{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		latestDate.Store(date)
	}
	return date.line
}

// serveRequest reports whether the connection can have another request.
func (c *connection) serveRequest(selected *route, body []byte) bool {
	buffers := bufferPool.Get().(*responseBuffers)
	defer bufferPool.Put(buffers)
	statusCode, response := selected.handler(body, buffers.body[:0])
	buffers.body = response
	status := "200 OK"
	if statusCode != http.StatusOK {
		status = strconv.Itoa(statusCode) + " " + http.StatusText(statusCode)
	}

	now := time.Now()
	c.mutex.Lock()
	updateDeadline(&c.writeDeadline, now, c.server.httpServer.ReadTimeout, c.socket.SetWriteDeadline)
	isLast := c.isStopping
	c.mutex.Unlock()
	output := append(append(append(buffers.output[:0], "HTTP/1.1 "...), status...), "\r\nContent-Type: application/json\r\n"...)
	if isLast = isLast || c.server.options.ShouldClose(c.ctx); isLast {
		output = append(output, "Connection: close\r\n"...)
	}
	output = strconv.AppendInt(append(append(output, formatDateHeader(now)...), "Content-Length: "...), int64(len(response)), 10)
	buffers.output = append(append(output, "\r\n\r\n"...), response...)

	meter := bufferlimit.Meter{Account: c.account}
	meter.Add(cap(buffers.body) + cap(buffers.output))
	defer meter.Clear()
	_, err := c.socket.Write(buffers.output)
	return err == nil && !isLast
}
