package h1server

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/bufferlimit"
	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func requireNoError(t interface{ Fatal(...any) }, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// testServer echoes each request's body, fails on "fail", and waits for release on "wait".
type testServer struct {
	*Server
	address       string
	selectedCount atomic.Int64
	shouldClose   atomic.Bool
	release       chan struct{}
}

func (s *testServer) handleBody(body, buffer []byte) (statusCode int, response []byte) {
	switch string(body) {
	case "fail":
		return http.StatusConflict, append(buffer, "failed"...)
	case "wait":
		s.release <- struct{}{}
		<-s.release
	}
	return http.StatusOK, append(buffer, body...)
}

// lingeringListener accepts connections that read all input before they close. A close with unread input
// resets the connection, which discards responses that the client has not read.
type lingeringListener struct{ net.Listener }

func (l lingeringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lingeringConnection{connection.(*net.TCPConn)}, nil
}

type lingeringConnection struct{ *net.TCPConn }

// Close ends the server's reads and writes at once. A duplicate descriptor drains the socket until the client closes it.
func (c lingeringConnection) Close() error {
	duplicate, err := c.File()
	if err != nil {
		return err
	}
	go func() {
		defer duplicate.Close()
		_, _ = io.Copy(io.Discard, duplicate) // A reset also ends the input.
	}()
	return errors.Join(c.CloseWrite(), c.TCPConn.Close())
}

// startServer selects the requests for /fast.
func startServer(t *testing.T, readTimeout time.Duration) *testServer {
	return startServerOn(t, openListener(t), "/fast", readTimeout)
}

func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func startServerOn(t *testing.T, listener net.Listener, selectedPath string, readTimeout time.Duration) *testServer {
	s, budget := &testServer{address: listener.Addr().String(), release: make(chan struct{})}, bufferlimit.NewBudget(1<<20)
	httpServer := &http.Server{
		ReadTimeout: readTimeout, IdleTimeout: time.Hour, ConnContext: func(ctx context.Context, _ net.Conn) context.Context { return ctx },
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // A truncated body shows in the response.
			statusCode, response := s.handleBody(body, nil)
			writer.WriteHeader(statusCode)
			_, _ = writer.Write(response) // The client reports a failure.
		}),
	}
	s.Server = Attach(httpServer, Options{
		Select: func(request *http.Request) Handler {
			if request.RequestURI != selectedPath {
				return nil
			}
			return func(body, response []byte) (int, []byte) {
				s.selectedCount.Add(1)
				return s.handleBody(body, response)
			}
		},
		ShouldClose:  func(context.Context) bool { return s.shouldClose.Load() },
		SelectBudget: func(*tls.ConnectionState) *bufferlimit.Budget { return budget },
	})
	go httpServer.Serve(listener) //nolint:errcheck // Close ends it.
	t.Cleanup(func() {
		s.Close()
		httpServer.Close()
	})
	return s
}

func formatRequest(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", path, headers, len(body), body)
}

// exchange sends input in pieces of pieceBytes and then a last request, and returns each response's status and body.
func (s *testServer) exchange(t *rapid.T, input string, pieceBytes int) (responses []string) {
	socket, err := net.Dial("tcp", s.address)
	requireNoError(t, err)
	defer socket.Close()
	requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	for piece := range slices.Chunk([]byte(input+formatRequest("/fast", "Connection: close\r\n", "last")), pieceBytes) {
		_, _ = socket.Write(piece) // It fails after a refusal.
	}
	for reader := bufio.NewReader(socket); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return responses
		}
		body, _ := io.ReadAll(response.Body) // A reset can follow a refusal.
		responses = append(responses, fmt.Sprint(response.StatusCode, " ", string(body)))
	}
}

func TestResponsesEqualThoseOfNetHTTP(t *testing.T) {
	plain, smuggled := formatRequest("/fast", "", "a"), formatRequest("/fast", "", "smuggled")
	requests := []string{
		plain, strings.Repeat(plain, attachRequestCount), formatRequest("/fast", "", "fail"), formatRequest("/other", "", "b"), formatRequest("/fast", "", smuggled),
		formatRequest("/fast", "", ""), formatRequest("/fast", "", strings.Repeat("c", maxBodyBytes)), formatRequest("/fast", "", strings.Repeat("d", 9000)),
		formatRequest("/fast", "Padding: "+strings.Repeat("e", 2*maxHeadBytes)+"\r\n", "e"), formatRequest("/fast", "Folded: f\r\n f\r\n", "f"),
		strings.ReplaceAll(plain, "\r", ""), "GET /fast HTTP/1.1\r\nHost: localhost\r\n\r\n", formatRequest("http://localhost/fast", "", "g"),
		formatRequest("/fast", "Transfer-Encoding: chunked\r\n", "1\r\nh\r\n0\r\n\r\n"), formatRequest("/fast", "Expect: 100-continue\r\n", "i"),
		plain + "\r\n", plain + "\n", plain + "\r\n\r\n",
	}
	lastRequests := []string{
		"", formatRequest("/fast", "Content-Length: 1\r\n", smuggled), formatRequest("/fast", "Transfer-Encoding : chunked\r\n", "j"),
		formatRequest("/fast", "Host: second\r\n", "k"), strings.Replace(plain, "Host: localhost\r\n", "", 1), strings.Replace(plain, "1.1", "1.0", 1),
		formatRequest("/fast", "Value: \x00\r\n", "l"), strings.Replace(plain, "localhost", "local host", 1), "\r\n\r\n\r\n",
	}
	selecting := startServerOn(t, lingeringListener{openListener(t)}, "/fast", time.Minute)
	reference := startServerOn(t, lingeringListener{openListener(t)}, "", time.Minute)
	withoutLingering := startServer(t, time.Minute)
	rapid.Check(t, func(t *rapid.T) {
		input := strings.Join(rapid.SliceOfN(rapid.SampledFrom(requests), 0, 12).Draw(t, "requests"), "")
		input += strings.Repeat(plain, attachRequestCount) + rapid.SampledFrom(lastRequests).Draw(t, "last")
		pieceBytes := rapid.SampledFrom([]int{37, 1000, 1 << 20}).Draw(t, "pieceBytes")
		expected, servers := reference.exchange(t, input, pieceBytes), []*testServer{selecting}
		if expected[len(expected)-1] == "200 last" { // all input is read, so nothing excuses a reset
			servers = append(servers, withoutLingering)
		}
		for index, server := range servers {
			if actual := server.exchange(t, input, pieceBytes); !slices.Equal(actual, expected) {
				t.Fatalf("the responses of server %d are %.30q, expected %.30q", index, actual, expected)
			}
		}
	})
	if count, plainCount := selecting.selectedCount.Load(), withoutLingering.selectedCount.Load(); count < 100 || plainCount == 0 {
		t.Errorf("only %d requests were selected, and %d without lingering", count, plainCount)
	}
}

// openTakenConnection returns a connection that the Server has taken over, after sending input on it.
func (s *testServer) openTakenConnection(t *testing.T, input string) *bufio.Reader {
	socket, err := net.Dial("tcp", s.address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(socket, strings.Repeat(formatRequest("/fast", "", "a"), attachRequestCount)+input)
	requireNoError(t, err)
	reader := bufio.NewReader(socket)
	for range attachRequestCount {
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
	}
	return reader
}

func expectRest(t *testing.T, reader io.Reader, substring string) {
	t.Helper()
	if rest, err := io.ReadAll(reader); err != nil || !strings.Contains(string(rest), substring) {
		t.Errorf("the connection ended with %q and error %v, expected %q", rest, err, substring)
	}
}

func TestMalformedLineIsRefusedBeforeTheHeaderBlockEnds(t *testing.T) {
	s := startServer(t, time.Hour)
	for _, input := range []string{"no request line\r\n", "POST /fast HTTP/1.1\r\nno header\r\n"} {
		expectRest(t, s.openTakenConnection(t, input), "400 Bad Request")
	}
}

func TestIncompleteRequestTimesOut(t *testing.T) {
	s, request := startServer(t, time.Second), formatRequest("/fast", "", "body")
	inHead, inBody := s.openTakenConnection(t, request[:10]), s.openTakenConnection(t, request[:len(request)-1])
	expectRest(t, inHead, "")
	expectRest(t, inBody, "")
}

func TestConnectionEndsAfterItsResponseOnRequestAndAtShutdown(t *testing.T) {
	s := startServer(t, time.Minute)
	shed := s.openTakenConnection(t, formatRequest("/fast", "", "wait"))
	<-s.release
	s.shouldClose.Store(true)
	s.release <- struct{}{}
	expectRest(t, shed, "Connection: close")

	s.shouldClose.Store(false)
	idle, busy := s.openTakenConnection(t, ""), s.openTakenConnection(t, formatRequest("/fast", "", "wait"))
	<-s.release
	shutdownError := make(chan error)
	go func() { shutdownError <- s.Shutdown(t.Context()) }()
	expectRest(t, idle, "")
	select {
	case err := <-shutdownError:
		t.Fatalf("Shutdown returned %v with a request in flight", err)
	case s.release <- struct{}{}:
	}
	expectRest(t, busy, "wait")
	requireNoError(t, <-shutdownError)
}
