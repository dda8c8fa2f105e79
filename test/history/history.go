// Package history defines the record of what clients sent and received, and checks it against the store's promises.
package history

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/keymodel"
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

	Transfer Kind = "transfer"
	Capture  Kind = "capture"
	Void     Kind = "void"
	// Snapshot is an export of the wallets under the prefix Key. Its Response has their sum, with the amounts held and in transit.
	Snapshot Kind = "snapshot"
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

// Request contains the arguments of an operation. Every value is a decimal int64.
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
	// To and Amount belong to a payment from Key. A Capture or Void has the To and the identity of its hold.
	To          string        `json:"to,omitempty"`
	Amount      int64         `json:"amount,omitempty"`
	HoldTimeout time.Duration `json:"hold_timeout_ns,omitempty"`
}

// IsWrite reports whether r can change a key.
func (r Request) IsWrite() bool { return r.Kind != Get && r.Kind != Snapshot }

// IsClosing reports whether r closes a hold.
func (r Request) IsClosing() bool { return r.Kind == Capture || r.Kind == Void }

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
	// IsAccount marks a key that changes only by pairs of Adds, and IsWallet one that changes only by payments.
	IsWallet  bool     `json:"wallet,omitempty"`
	IsAccount bool     `json:"account,omitempty"`
	Request   Request  `json:"request"`
	Outcome   Outcome  `json:"outcome"`
	Response  Response `json:"response"`
	// Reason is that of a rejected payment.
	Reason   client.Reason `json:"reason,omitempty"`
	Failures []Failure     `json:"failures,omitempty"`
	Call     time.Duration `json:"call_ns"`
	Return   time.Duration `json:"return_ns"`
}

func (o Operation) isUnresolvedWrite() bool {
	return o.Outcome == Unknown && o.Request.IsWrite() && !o.IsResend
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
	return fmt.Sprintf("client %d, %s, %v to %v: %+v %s %+v %s", o.Client, o.Interface, o.Call, o.Return, o.Request, o.Outcome, o.Response, o.Reason)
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
