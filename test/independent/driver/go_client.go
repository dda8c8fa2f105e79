// Package driver sends a record.Request through each interface of wqkv, once, and translates the answer.
package driver

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"bunting.example/independent/record"
	"bunting.example/wqkv/client"
)

// Driver is one interface at one address.
type Driver interface {
	Send(ctx context.Context, request record.Request) record.Response
}

// BatchReader is a Driver with BatchGet. It returns one response per key, or none after an error.
type BatchReader interface {
	ReadKeys(ctx context.Context, keys []string) []record.Response
}

// GoClient drives the Go client.
type GoClient struct{ *client.Client }

func getOptional(value int64) *int64 {
	if value == 0 {
		return nil
	}
	return &value
}

func getUnixMs(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func convertEntry(entry client.Entry) record.Response {
	return record.Response{Found: entry.Found, Value: string(entry.Value), Version: entry.Version}
}

func convertClientError(err error) record.Response {
	var clientError *client.Error
	if !errors.As(err, &clientError) {
		return record.Response{Code: "unclassified", IsFromStore: true, Message: err.Error()}
	}
	return record.Response{Code: clientError.Class.Error(), IsFromStore: true, Message: clientError.Message}
}

// buildWrite returns the request of a write. Of an Update it returns what the error of its call contained.
func buildWrite(r record.Request) client.Write {
	id, _ := client.ParseRequestID(r.RequestID) // Zero if the request has none.
	var firstSentAt time.Time
	if r.FirstSentUnixMs != 0 {
		firstSentAt = time.UnixMilli(r.FirstSentUnixMs)
	}
	switch r.Method {
	case record.Put:
		return client.PutRequest{Key: r.Key, Balance: &r.Amount, ExpectedVersion: r.ExpectedVersion,
			Overwrite: r.Overwrite, RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
	case record.Delete:
		return client.DeleteRequest{Key: r.Key, ExpectedVersion: r.ExpectedVersion,
			Overwrite: r.Overwrite, RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
	case record.Add:
		return client.AddRequest{Key: r.Key, Delta: r.Amount, MaxBalance: getOptional(r.MaxBalance),
			Create: r.Create, RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
	case record.Transfer:
		return client.TransferRequest{From: r.Key, To: r.To, Amount: r.Amount,
			HoldTimeout: r.HoldTimeout, RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
	case record.Capture:
		capture := client.CaptureRequest{From: r.Key, Amount: getOptional(r.Amount), CaptureAll: r.Amount == 0,
			RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
		if r.HoldExpiresUnixMs != 0 {
			capture.ExpiresAt = time.UnixMilli(r.HoldExpiresUnixMs)
		}
		return capture
	case record.Void:
		return client.VoidRequest{From: r.Key, RequestID: id, IdempotencyKey: r.IdempotencyKey, FirstSentAt: firstSentAt}
	}
	var update client.UpdateRequest
	_ = update.UnmarshalText([]byte(r.UpdateText)) // Resolve refuses the zero value.
	return update
}

// Send implements Driver.
func (c GoClient) Send(ctx context.Context, r record.Request) record.Response {
	var result client.WriteResult
	var err error
	switch r.Method {
	case record.Get:
		entry, err := c.Get(ctx, r.Key)
		if err != nil {
			return convertClientError(err)
		}
		return convertEntry(entry)
	case record.Resolve:
		resolved, err := c.Resolve(ctx, buildWrite(r.GetWrite()))
		if err != nil {
			return convertClientError(err)
		}
		return record.Response{Outcome: string(resolved.Outcome), Applied: resolved.Outcome == client.OutcomeApplied,
			Reason: string(resolved.Reason), Version: resolved.Version, Balance: resolved.Balance,
			ExpiresUnixMs: getUnixMs(resolved.ExpiresAt)}
	case record.Put:
		result, err = c.Put(ctx, buildWrite(r).(client.PutRequest))
	case record.Delete:
		result, err = c.Delete(ctx, buildWrite(r).(client.DeleteRequest))
	case record.Add:
		result, err = c.Add(ctx, buildWrite(r).(client.AddRequest))
	case record.Transfer:
		send := c.Transfer
		if r.HoldTimeout != 0 {
			send = c.Hold
		}
		result, err = send(ctx, buildWrite(r).(client.TransferRequest))
	case record.Capture:
		result, err = c.Capture(ctx, buildWrite(r).(client.CaptureRequest))
	case record.Void:
		result, err = c.Void(ctx, buildWrite(r).(client.VoidRequest))
	}
	if err != nil {
		return convertClientError(err)
	}
	return record.Response{Applied: result.Applied, Reason: string(result.Reason), Version: result.Version,
		Value: string(result.Value), Balance: result.Balance, ExpiresUnixMs: getUnixMs(result.ExpiresAt)}
}

// ReadKeys implements BatchReader.
func (c GoClient) ReadKeys(ctx context.Context, keys []string) (responses []record.Response) {
	entries, err := c.BatchGet(ctx, keys)
	if err != nil {
		return nil
	}
	for _, entry := range entries {
		responses = append(responses, convertEntry(entry))
	}
	return responses
}

// ScanKeys is ReadKeys by a Scan of prefix. A key that the scan omits is returned as missing.
func (c GoClient) ScanKeys(ctx context.Context, prefix string, keys []string) (responses []record.Response) {
	entries := map[string]client.Entry{}
	for entry, err := range c.ScanAll(ctx, prefix) {
		if err != nil {
			return nil
		}
		entries[entry.Key] = entry
	}
	for _, key := range keys {
		responses = append(responses, convertEntry(entries[key]))
	}
	return responses
}

// Increment calls Update. After an unknown outcome it adds to request what a Resolve needs.
func (c GoClient) Increment(ctx context.Context, request *record.Request) (response record.Response) {
	var hasInventedBase atomic.Bool
	defer func() { response.HasInventedBase = hasInventedBase.Load() }()
	entry, err := c.Update(ctx, request.Key, func(value []byte, found bool) ([]byte, error) {
		count, err := strconv.ParseInt(string(value), 10, 64) // 0 for a missing key.
		if found && err != nil {
			hasInventedBase.Store(true)
		}
		return strconv.AppendInt(nil, count+1, 10), nil
	})
	var clientError *client.Error
	if errors.Is(err, client.ErrUnknown) && errors.As(err, &clientError) {
		text, _ := clientError.Request.(client.UpdateRequest).MarshalText() // It cannot fail.
		request.RequestID = clientError.RequestID.String()
		request.UpdateText = string(text)
	}
	if err != nil {
		return convertClientError(err)
	}
	return convertEntry(entry)
}
