package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// Unary calls a method of the KV service. It returns an error response, or the zero value after it has filled response.
type Unary func(ctx context.Context, method string, request, response proto.Message) record.Response

// Send implements Driver.
func (invoke Unary) Send(ctx context.Context, r record.Request) record.Response {
	request, response := buildMessages(r)
	if failure := invoke(ctx, getMethodName(request), request, response); failure.Code != "" {
		return failure
	}
	return convertMessage(response.ProtoReflect())
}

// UseOldAPI returns a driver that sends the forms of API version 4, as the releases before cc1d362a need.
func (invoke Unary) UseOldAPI() Unary {
	return func(ctx context.Context, method string, request, response proto.Message) record.Response {
		switch request := request.(type) {
		case *api.HoldRequest:
			method = "Transfer" // Its messages have the same field numbers.
		case *api.CaptureRequest:
			request.CaptureAll = nil
		}
		return invoke(ctx, method, request, response)
	}
}

// ReadKeys implements BatchReader.
func (invoke Unary) ReadKeys(ctx context.Context, keys []string) (responses []record.Response) {
	var batch api.BatchGetResponse
	if invoke(ctx, "BatchGet", &api.BatchGetRequest{Keys: keys}, &batch).Code != "" {
		return nil
	}
	for _, result := range batch.Results {
		responses = append(responses, convertMessage(result.ProtoReflect()))
	}
	return responses
}

// Connection is a grpc-go channel that reconnects quickly.
type Connection struct {
	*grpc.ClientConn
	clusterID string
}

// Connect does not wait for address to listen.
func Connect(address, clusterID string) (Connection, error) {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}))
	return Connection{conn, clusterID}, err
}

// Call invokes a method, such as "Admin/ShowShard", of the connection's cluster.
func (c Connection) Call(ctx context.Context, method string, request, response proto.Message) error {
	return c.Invoke(metadata.AppendToOutgoingContext(ctx, ClusterIDHeader, c.clusterID), "/wqkv.v1."+method, request, response)
}

// NewGRPC returns a driver of unary gRPC calls.
func NewGRPC(conn Connection) Unary {
	return func(ctx context.Context, method string, request, response proto.Message) record.Response {
		err := conn.Call(ctx, "KV/"+method, request, response)
		if err == nil {
			return record.Response{}
		}
		failure := status.Convert(err)
		result := record.Response{Code: formatCode(uint32(failure.Code())), Message: failure.Message()}
		for _, detail := range failure.Details() {
			if info, ok := detail.(*errdetails.ErrorInfo); ok && info.Domain == "wqkv" {
				result.IsFromStore = true
			}
		}
		return result
	}
}

// NewJSON returns a driver of JSON over HTTP/1.1.
func NewJSON(address, clusterID string) Unary {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
	return func(ctx context.Context, method string, request, response proto.Message) record.Response {
		httpResponse, err := httpClient.Do(buildJSONRequest(ctx, address, clusterID, method, request))
		if err != nil {
			return newConnectionError(err)
		}
		defer httpResponse.Body.Close()
		body, err := io.ReadAll(httpResponse.Body)
		if err != nil {
			return newConnectionError(err)
		}
		if httpResponse.StatusCode != http.StatusOK {
			return parseJSONError(body)
		}
		if err := protojson.Unmarshal(body, response); err != nil {
			return newMalformedResponse(body)
		}
		return record.Response{}
	}
}

// buildJSONRequest requires a deadline in ctx.
func buildJSONRequest(ctx context.Context, address, clusterID, method string, request proto.Message) *http.Request {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request)
	if err != nil {
		panic(err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/wqkv.v1.KV/"+method, bytes.NewReader(body))
	if err != nil {
		panic(err)
	}
	deadline, _ := ctx.Deadline()
	httpRequest.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(max(1, time.Until(deadline).Milliseconds()), 10))
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.Header.Set(ClusterIDHeader, clusterID)
	return httpRequest
}

func parseJSONError(body []byte) record.Response {
	var failure struct {
		Code, Message string
		Details       []struct{ Debug struct{ Domain string } }
	}
	if err := json.Unmarshal(body, &failure); err != nil || failure.Code == "" {
		return newMalformedResponse(body)
	}
	return record.Response{Code: failure.Code, Message: failure.Message, IsFromStore: len(failure.Details) > 0 && failure.Details[0].Debug.Domain == "wqkv"}
}

func newMalformedResponse(body []byte) record.Response {
	return record.Response{Code: "malformed", IsFromStore: true, Message: fmt.Sprintf("%q", body)}
}
