package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/test/history"
)

// driver sends single attempts through one public interface.
type driver interface {
	getName() string
	sendRequest(ctx context.Context, request history.Request) (history.Response, error)
	// sendPayment sends a Transfer, Capture or Void, and fills Applied, Reason and Balance.
	sendPayment(ctx context.Context, request history.Request) (client.WriteResult, error)
	sendBatchGet(ctx context.Context, keys []string) ([]history.Response, error)
	sendResolve(ctx context.Context, write history.Request) (client.ResolveResult, error)
}

// NewHTTPClient returns a client that speaks HTTP/2, with TLS if config is set, or else only HTTP/1.1.
func NewHTTPClient(config *tls.Config, useHTTP2 bool) *http.Client {
	protocols := &http.Protocols{}
	protocols.SetHTTP1(!useHTTP2)
	protocols.SetHTTP2(useHTTP2)
	protocols.SetUnencryptedHTTP2(useHTTP2)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), Protocols: protocols, MaxIdleConnsPerHost: 16}}
}

// errorClass is what an error says about its attempt.
type errorClass int

const (
	// transportError says nothing. gRPC libraries report it as unavailable too.
	transportError errorClass = iota
	unknownError
	refusalError
	// unexpectedError is one that the workload's valid requests must never get.
	unexpectedError
)

func classifyError(err error) errorClass {
	_, isConnectError := errors.AsType[*connect.Error](err)
	code := connect.CodeOf(err)
	switch {
	case isConnectError && (!connect.IsWireError(err) || code == connect.CodeDeadlineExceeded || code == connect.CodeCanceled):
		return transportError
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrResourceExhausted), code == connect.CodeUnavailable, code == connect.CodeResourceExhausted:
		return refusalError
	case errors.Is(err, client.ErrUnknown), isConnectError && code == connect.CodeUnknown:
		return unknownError
	}
	return unexpectedError
}

func formatValue(value int64) []byte { return strconv.AppendInt(nil, value, 10) }

func buildResponse(isOK bool, value []byte, version uint64) (history.Response, error) {
	response := history.Response{OK: isOK, Version: version}
	var err error
	if len(value) > 0 {
		if response.Value, err = strconv.ParseInt(string(value), 10, 64); err != nil {
			err = fmt.Errorf("the response contains a value that no client wrote: %w", err)
		}
	}
	return response, err
}

// goDriver uses the Go client, and so the framed protocol.
type goDriver struct{ client *client.Client }

func (goDriver) getName() string { return "go" }

func selectIdentity(write history.Request) (id client.RequestID, idempotencyKey string) {
	if write.UsesIdempotencyKey {
		return id, write.RequestID.String()
	}
	return write.RequestID, ""
}

// buildWrite returns the Go client's request for any write but an Update.
func buildWrite(request history.Request) client.Write {
	id, idempotencyKey := selectIdentity(request)
	switch request.Kind {
	case history.Put:
		return client.PutRequest{
			Key: request.Key, Value: formatValue(request.Value), ExpectedVersion: request.ExpectedVersion, Overwrite: request.Overwrite,
			RequestID: id, IdempotencyKey: idempotencyKey,
		}
	case history.Delete:
		return client.DeleteRequest{
			Key: request.Key, ExpectedVersion: request.ExpectedVersion, Overwrite: request.Overwrite,
			RequestID: id, IdempotencyKey: idempotencyKey,
		}
	case history.Add:
		return client.AddRequest{
			Key: request.Key, Delta: request.Delta, MinBalance: request.MinBalance, Create: request.Create,
			RequestID: id, IdempotencyKey: idempotencyKey,
		}
	case history.Capture:
		capture := client.CaptureRequest{From: request.Key, RequestID: id, IdempotencyKey: idempotencyKey, CaptureAll: request.Amount == 0}
		if request.Amount != 0 {
			capture.Amount = &request.Amount
		}
		return capture
	case history.Void:
		return client.VoidRequest{From: request.Key, RequestID: id, IdempotencyKey: idempotencyKey}
	}
	return client.TransferRequest{
		From: request.Key, To: request.To, Amount: request.Amount, MinBalance: request.MinBalance, HoldTimeout: request.HoldTimeout,
		RequestID: id, IdempotencyKey: idempotencyKey,
	}
}

func (d goDriver) sendResolve(ctx context.Context, write history.Request) (client.ResolveResult, error) {
	return d.client.Resolve(ctx, buildWrite(write))
}

func (d goDriver) sendUpdate(ctx context.Context, request history.Request) (client.Entry, error) {
	var sum int64
	entry, err := d.client.Update(ctx, request.Key, func(value []byte, found bool) ([]byte, error) {
		current, err := buildResponse(found, value, 0)
		sum = current.Value + request.Delta
		return formatValue(sum), err
	})
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure && errors.Is(err, client.ErrUnknown) {
		err = unresolvedUpdateError{err, failure.Request, sum}
	}
	return entry, err
}

func (d goDriver) sendRequest(ctx context.Context, request history.Request) (history.Response, error) {
	var entry client.Entry
	var result client.WriteResult
	var err error
	switch request.Kind {
	case history.Get:
		entry, err = d.client.Get(ctx, request.Key)
	case history.Update:
		entry, err = d.sendUpdate(ctx, request)
	case history.Put:
		result, err = d.client.Put(ctx, buildWrite(request).(client.PutRequest))
	case history.Delete:
		result, err = d.client.Delete(ctx, buildWrite(request).(client.DeleteRequest))
	case history.Add:
		result, err = d.client.Add(ctx, buildWrite(request).(client.AddRequest))
		result.Value = formatValue(result.Balance)
	}
	if err != nil {
		return history.Response{}, err
	}
	if request.Kind == history.Get || request.Kind == history.Update {
		return buildResponse(entry.Found, entry.Value, entry.Version)
	}
	return buildResponse(result.Applied, result.Value, result.Version)
}

func (d goDriver) sendPayment(ctx context.Context, request history.Request) (client.WriteResult, error) {
	switch write := buildWrite(request); {
	case request.Kind == history.Capture:
		return d.client.Capture(ctx, write.(client.CaptureRequest))
	case request.Kind == history.Void:
		return d.client.Void(ctx, write.(client.VoidRequest))
	case request.HoldTimeout != 0:
		return d.client.Hold(ctx, write.(client.TransferRequest))
	default:
		return d.client.Transfer(ctx, write.(client.TransferRequest))
	}
}

func (d goDriver) sendBatchGet(ctx context.Context, keys []string) ([]history.Response, error) {
	entries, err := d.client.BatchGet(ctx, keys)
	responses := make([]history.Response, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		responses[index], err = buildResponse(entries[index].Found, entries[index].Value, entries[index].Version)
	}
	return responses, err
}
