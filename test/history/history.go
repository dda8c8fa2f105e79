// Package history defines the record of what clients sent and received, and checks it against the store's promises.
package history

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/keymodel"
)

// Kind is a method of the data API. A BatchGet is recorded as one Get per key.
type Kind = keymodel.Kind

// The recorded methods. Update adds Request.Delta by compare-and-set.
const (
	Get    = keymodel.Get
	Put    = keymodel.Put
	Delete = keymodel.Delete
	Add    = keymodel.Add
	Update = keymodel.Update
)

// Outcome is what the client knows of an operation after its last attempt.
type Outcome string

// The outcomes.
const (
	// Answered operations have a Response.
	Answered Outcome = "answered"
	// Refused operations must never take effect.
	Refused Outcome = "refused"
	// Unknown operations may take effect at any time after their call.
	Unknown Outcome = "unknown"
)

// PutStride separates the values of Puts. Each Put writes its own multiple, and the
// deltas added to it are positive and small, so a value identifies the last Put.
const PutStride = 1_000_000_000

// Request holds the arguments of an operation. Every value is a decimal int64.
type Request struct {
	Kind            Kind             `json:"kind"`
	Key             string           `json:"key"`
	Value           int64            `json:"value,omitempty"`
	ExpectedVersion uint64           `json:"expected_version,omitempty"`
	Overwrite       bool             `json:"overwrite,omitempty"`
	Delta           int64            `json:"delta,omitempty"`
	MinBalance      int64            `json:"min_balance,omitempty"`
	Create          bool             `json:"create,omitempty"`
	RequestID       client.RequestID `json:"request_id,omitzero"`
	// UsesIdempotencyKey sends the text of RequestID as an idempotency key.
	UsesIdempotencyKey bool `json:"idempotency_key,omitempty"`
}

// Response is the store's answer.
type Response = keymodel.Response

// Failure is an attempt that returned an error.
type Failure struct {
	Interface string `json:"interface"`
	Message   string `json:"message"`
	// IsFromStore is false for a broken connection and for a deliberately short timeout.
	IsFromStore bool `json:"from_store"`
}

// Operation covers all attempts of one request, from the first call to the last return.
type Operation struct {
	Client    int    `json:"client"`
	Interface string `json:"interface"`
	// IsResend marks a repeat of a write that was already answered.
	IsResend bool `json:"resend,omitempty"`
	// IsResolved marks a write that Resolve settled, and IsCanceled one that it reported as never applied.
	IsResolved bool `json:"resolved,omitempty"`
	IsCanceled bool `json:"canceled,omitempty"`
	// IsAccount marks a key that changes only by transfers.
	IsAccount bool          `json:"account,omitempty"`
	Request   Request       `json:"request"`
	Outcome   Outcome       `json:"outcome"`
	Response  Response      `json:"response"`
	Failures  []Failure     `json:"failures,omitempty"`
	Call      time.Duration `json:"call_ns"`
	Return    time.Duration `json:"return_ns"`
}

func (o Operation) isUnresolvedWrite() bool {
	return o.Outcome == Unknown && o.Request.Kind != Get && !o.IsResend
}

func (o Operation) convertToModel() keymodel.Operation {
	r := o.Request
	request := keymodel.Request{
		Kind: r.Kind, Value: r.Value, ExpectedVersion: r.ExpectedVersion, Overwrite: r.Overwrite, Delta: r.Delta, MinBalance: r.MinBalance, Create: r.Create,
	}
	return keymodel.Operation{
		Client: o.Client, Request: request, Response: o.Response, IsUnresolved: o.isUnresolvedWrite(), Call: int64(o.Call), Return: int64(o.Return),
	}
}

func (o Operation) isRejectedPut() bool {
	return o.Request.Kind == Put && o.Outcome == Answered && !o.Response.OK
}

func (o Operation) String() string {
	return fmt.Sprintf("client %d, %s, %v to %v: %+v %s %+v", o.Client, o.Interface, o.Call, o.Return, o.Request, o.Outcome, o.Response)
}

// History is in no particular order. A complete one ends with a read of every key after all writes.
type History []Operation

// WriteJSONLines writes one operation per line.
func (h History) WriteJSONLines(output io.Writer) error {
	encoder := json.NewEncoder(output)
	for _, operation := range h {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return nil
}
