// Package record defines what a run observed. All times are offsets on one monotonic clock.
package record

import (
	"fmt"
	"time"
)

// Method is a method of the data API.
type Method string

// A BatchGet or a Scan is recorded as one Get per key.
const (
	Get      Method = "Get"
	Put      Method = "Put"
	Delete   Method = "Delete"
	Add      Method = "Add"
	Update   Method = "Update" // Increments a decimal value with the Go client's Update.
	Transfer Method = "Transfer"
	Capture  Method = "Capture"
	Void     Method = "Void"
	Resolve  Method = "Resolve"
)

// The prefix of a key determines which writes it gets, and so which checks apply.
const (
	RegisterPrefix = "register/" // Put, Delete and Add.
	TallyPrefix    = "tally/"    // Only Add of 1, so that a value identifies a write.
	CounterPrefix  = "counter/"  // Only Update.
	MoneyPrefix    = "money/"    // One initial Put, and then only transfers and holds.
	SourceKey      = MoneyPrefix + "source"
	SinkKey        = MoneyPrefix + "sink" // Receives from SourceKey, which pays nothing else.
	MissingKey     = MoneyPrefix + "missing"
	ExpiryPrefix   = MoneyPrefix + "expiry/" // One initial Put, and one hold that expires while a quorum exists.
)

// MaxExpiryDelay is how long after its timeout a hold may be open. It includes a takeover on a busy machine.
const MaxExpiryDelay = 2 * time.Second

// Request is comparable, so that a resend equals its original.
type Request struct {
	Method          Method
	Key             string
	To              string        `json:",omitzero"`
	Amount          int64         `json:",omitzero"` // The balance of a Put, the delta of an Add, or the amount of a payment.
	MaxBalance      int64         `json:",omitzero"` // 0: none.
	ExpectedVersion uint64        `json:",omitzero"` // 0, or a version that the key has had.
	Overwrite       bool          `json:",omitzero"`
	Create          bool          `json:",omitzero"`
	HoldTimeout     time.Duration `json:",omitzero"`
	UpdateText      string        `json:",omitzero"` // The stored request of an Update without an outcome.
	// ResolvedMethod is that of the write in a Resolve, whose other fields are those of that write.
	ResolvedMethod  Method `json:",omitzero"`
	RequestID       string `json:",omitzero"`
	IdempotencyKey  string `json:",omitzero"`
	FirstSentUnixMs int64  `json:",omitzero"` // 0: none.
	// HoldExpiresUnixMs is the expires_at of a Capture. 0: none.
	HoldExpiresUnixMs int64 `json:",omitzero"`
}

// BuildResolve returns the Resolve of the write r, or r if it is one already.
func (r Request) BuildResolve() Request {
	if r.Method != Resolve {
		r.ResolvedMethod = r.Method
		r.Method = Resolve
	}
	return r
}

// IsCloser reports whether r is a Capture or a Void, or the Resolve of one.
func (r Request) IsCloser() bool {
	method := r.GetWrite().Method
	return method == Capture || method == Void
}

// GetWrite returns the write of a Resolve, and otherwise r.
func (r Request) GetWrite() Request {
	if r.ResolvedMethod != "" {
		r.Method = r.ResolvedMethod
		r.ResolvedMethod = ""
	}
	return r
}

// Response is an answer, or an error if Code is set.
type Response struct {
	Applied       bool   `json:",omitzero"`
	Found         bool   `json:",omitzero"`
	Value         string `json:",omitzero"`
	Version       uint64 `json:",omitzero"`
	Balance       int64  `json:",omitzero"`
	Reason        string `json:",omitzero"`
	Outcome       string `json:",omitzero"` // Of a Resolve.
	ExpiresUnixMs int64  `json:",omitzero"` // The expires_at of a hold. 0: none.
	// HasInventedBase marks an Update whose function got a value that no client had written or proposed.
	HasInventedBase bool `json:",omitzero"`

	Code        string `json:",omitzero"` // In the spelling of the JSON API.
	IsFromStore bool   `json:",omitzero"` // False for an error of the connection or of the caller's deadline.
	Message     string `json:",omitzero"`
}

// IsRefused reports an error that promises that this attempt never takes effect.
func (r Response) IsRefused() bool {
	return r.IsFromStore && (r.Code == "unavailable" || r.Code == "resource_exhausted")
}

// IsFinal reports an answer that settles a write.
func (r Response) IsFinal() bool {
	return r.Code == "" && r.Outcome != "pending" && r.Outcome != "expired"
}

// Interval contains an event.
type Interval struct {
	Start, End time.Duration
}

// Call is one attempt of a client.
type Call struct {
	Request
	Response
	Interval
	Interface string
	Address   string `json:",omitzero"`
	// HasNoQuorum marks a call to a responsive node that could reach no write quorum during the whole call.
	HasNoQuorum bool `json:",omitzero"`
	// IsDuringUpgrade marks a call of the Go client during a rolling upgrade without faults.
	IsDuringUpgrade bool `json:",omitzero"`
	// IsToReplacedMinority marks a call to a replaced process that reached only other replaced ones, a minority in all.
	IsToReplacedMinority bool `json:",omitzero"`
}

func (c Call) String() string {
	return fmt.Sprintf("[%v, %v] %s %s %+v -> %+v", c.Start, c.End, c.Interface, c.Address, c.Request, c.Response)
}
