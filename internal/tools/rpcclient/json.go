package rpcclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Without a limit, net/http dials a connection for each call of the first burst.
const jsonConnectionsPerEndpoint = 1024

// jsonChannel posts JSON over HTTP/1.1, as curl does.
type jsonChannel struct {
	endpoint  string
	transport *http.Transport
}

// NewJSONChannel does no I/O. endpoint is a URL.
func NewJSONChannel(endpoint string, tlsConfig *tls.Config) Channel {
	return &jsonChannel{endpoint, &http.Transport{
		TLSClientConfig: tlsConfig.Clone(), DisableCompression: true,
		MaxIdleConnsPerHost: jsonConnectionsPerEndpoint, MaxConnsPerHost: jsonConnectionsPerEndpoint,
	}}
}

func (c *jsonChannel) Invoke(ctx context.Context, procedure string, request, response proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint+procedure, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpResponse, err := c.transport.RoundTrip(httpRequest)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if body, err = io.ReadAll(httpResponse.Body); err != nil {
		return err
	}
	if httpResponse.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, response)
	}
	var failure struct {
		Code    connect.Code
		Message string
	}
	if err := json.Unmarshal(body, &failure); err != nil {
		return fmt.Errorf("HTTP status %d: %w", httpResponse.StatusCode, err)
	}
	return connect.NewWireError(failure.Code, errors.New(failure.Message))
}

func (c *jsonChannel) Close() error {
	c.transport.CloseIdleConnections()
	return nil
}
