package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

const (
	// Protocol is the value of the Upgrade header. Its number covers the framing; payloads have a negotiated version.
	Protocol = "wqkv/1"

	// connectTimeout is short because the kernel's SYN backoff would delay a reconnect.
	connectTimeout       = 2 * time.Second
	maxErrorMessageBytes = 1 << 10
)

// RefusalError reports that the server answered with an unexpected HTTP status.
type RefusalError struct {
	Address    string
	StatusCode int
	Message    string
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("%s refused the request with HTTP status %d: %s", e.Address, e.StatusCode, e.Message)
}

// IsDenial reports whether err means that a node refused the credential.
func IsDenial(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden)
}

// FindCertificateAlert returns the TLS alert in err with which a node refused the caller's certificate, or nil.
// Unlike a denial it can pass by itself, as during a rotation.
func FindCertificateAlert(err error) error {
	// crypto/tls exports neither the type nor the number of a received alert.
	if alert, isOpError := err.(*net.OpError); isOpError && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate") { //nolint:errorlint // errors.As stops at another node's dial error.
		return alert
	}
	causes := []error{errors.Unwrap(err)}
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		causes = joined.Unwrap()
	}
	for _, cause := range causes {
		if cause == nil {
			continue
		} else if alert := FindCertificateAlert(cause); alert != nil {
			return alert
		}
	}
	return nil
}

// Dialer opens connections to nodes. The zero value uses plain TCP and no credential.
type Dialer struct {
	// TLS enables TLS. An empty ServerName defaults to the host of the address.
	TLS *tls.Config
	// Wrap, if set, is applied to each TCP connection, below TLS.
	Wrap func(net.Conn) net.Conn
}

// Dial opens a framed connection to path at address (host:port) and returns the
// response header. ctx bounds only the handshake. A refusal is a *RefusalError.
func (d Dialer) Dial(ctx context.Context, address, path string, header http.Header) (*Conn, http.Header, error) {
	upgrade := http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}
	maps.Copy(upgrade, header)
	stream, release, err := d.connect(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	reader := bufio.NewReader(stream)
	response, err := d.roundTrip(stream, reader, address, Request{Path: path, Header: upgrade}, http.StatusSwitchingProtocols)
	if !release() {
		err = fmt.Errorf("handshake with %s: %w", address, ctx.Err())
	} else if err == nil && response.Header.Get("Upgrade") != Protocol {
		err = fmt.Errorf("%s switched to protocol %q, expected %q", address, response.Header.Get("Upgrade"), Protocol)
	}
	var version protocol.Version
	if err == nil {
		version, err = NegotiateVersion(response.Header)
	}
	if err != nil {
		stream.Close()
		return nil, nil, err
	}
	return newConn(stream, reader, version), response.Header, nil
}

// Request is a plain HTTP request: a GET, or a POST if Body is set.
type Request struct {
	Path   string
	Header http.Header
	Body   io.Reader
	// NoteProgress, if set, is called for each report of the handler's ProgressReporter.
	NoteProgress func()
}

// Fetch sends request on a connection of its own and returns the response body, which
// must not exceed limitBytes. A status other than 200 is a *RefusalError.
func (d Dialer) Fetch(ctx context.Context, address string, request Request, limitBytes int64) (body []byte, err error) {
	err = d.Download(ctx, address, request, func(source io.Reader) (err error) {
		body, err = io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(source), limitBytes))
		return err
	})
	return body, err
}

// Download is Fetch that passes the response body to receive as it arrives.
func (d Dialer) Download(ctx context.Context, address string, request Request, receive func(io.Reader) error) error {
	stream, release, err := d.connect(ctx, address)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer release()
	response, err := d.roundTrip(stream, bufio.NewReader(stream), address, request, http.StatusOK)
	if err == nil {
		err = receive(response.Body)
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("request %s to %s: %w", request.Path, address, context.Cause(ctx))
	}
	return err
}

// connect returns a stream that is closed when ctx ends, unless release was called before.
func (d Dialer) connect(ctx context.Context, address string) (stream net.Conn, release func() bool, err error) {
	socket, err := DialAddress(ctx, &net.Dialer{Timeout: connectTimeout}, address)
	if err != nil {
		return nil, nil, err
	}
	if d.Wrap != nil {
		socket = d.Wrap(socket)
	}
	release = context.AfterFunc(ctx, func() { socket.Close() })
	if d.TLS == nil {
		return socket, release, nil
	}
	config := d.TLS.Clone()
	config.NextProtos = []string{"http/1.1"}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return tls.Client(socket, config), release, nil
}

func (d Dialer) roundTrip(stream net.Conn, reader *bufio.Reader, address string, request Request, expectedStatus int) (*http.Response, error) {
	method := http.MethodGet
	if request.Body != nil {
		method = http.MethodPost
	}
	message, err := http.NewRequest(method, "http://"+address+request.Path, request.Body)
	if err != nil {
		return nil, err
	}
	setVersion(message.Header, protocol.Latest)
	maps.Copy(message.Header, request.Header)
	var response *http.Response
	if request.NoteProgress != nil {
		response, err = exchangeWithProgress(stream, reader, message, request.NoteProgress)
	} else if err = message.Write(stream); err != nil {
		return nil, fmt.Errorf("send request %s to %s: %w", request.Path, address, err)
	} else {
		response, err = http.ReadResponse(reader, message)
	}
	if err != nil {
		return nil, fmt.Errorf("read response to %s from %s: %w", request.Path, address, err)
	}
	if response.StatusCode != expectedStatus {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorMessageBytes))
		return nil, &RefusalError{address, response.StatusCode, strings.TrimSpace(string(text))}
	}
	return response, nil
}

// Accept upgrades request to a framed connection. If it fails, it has already answered.
func Accept(writer http.ResponseWriter, request *http.Request, responseHeader http.Header) (*Conn, error) {
	if offered := request.Header.Get("Upgrade"); offered != Protocol {
		err := fmt.Errorf("unsupported protocol %.32q in the Upgrade header: this node supports %q", offered, Protocol)
		writer.Header().Set("Upgrade", Protocol)
		http.Error(writer, err.Error(), http.StatusUpgradeRequired)
		return nil, err
	}
	version, err := AcceptVersion(writer, request)
	if err != nil {
		return nil, err
	}
	maps.Copy(writer.Header(), responseHeader)
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", Protocol)
	setVersion(writer.Header(), version)
	writer.WriteHeader(http.StatusSwitchingProtocols)
	stream, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, fmt.Errorf("upgrade connection from %s: %w", request.RemoteAddr, err)
	}
	return newConn(stream, buffered.Reader, version), nil
}
