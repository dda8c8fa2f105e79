// Package keymodel is the sequential specification of one key, and checks histories against it.
// The simulator, the fault tests and the benchmark share it. It is written without internal/core/kv.
package keymodel

// Kind is a method of the data API.
type Kind string

// The modelled methods. Update adds Request.Delta by compare-and-set.
const (
	Get    Kind = "get"
	Put    Kind = "put"
	Delete Kind = "delete"
	Add    Kind = "add"
	Update Kind = "update"
)

// Request contains the arguments of an operation. Every value is a decimal int64, and no sum overflows.
type Request struct {
	Kind              Kind
	Value             int64
	ExpectedVersion   uint64
	Overwrite         bool
	Delta, MinBalance int64
	Create            bool
}

// Response is the store's answer.
type Response struct {
	// OK is "found" for a Get and "applied" for a write.
	OK bool `json:"ok"`
	// Value is the value or balance in the response, or 0 if it has none.
	Value   int64  `json:"value"`
	Version uint64 `json:"version"`
}

// State is the content of a key. The zero value is a key that was never written.
type State struct {
	Found bool
	Value int64
	// Version is that of the last write, a Delete included.
	Version uint64
}

// Apply returns the next state and the response. A write that is applied creates version.
func (s State) Apply(request Request, version uint64) (State, Response) {
	var current Response
	if s.Found {
		current = Response{OK: true, Value: s.Value, Version: s.Version}
	}
	rejection := Response{Value: current.Value, Version: current.Version}
	isConditionMet := request.Overwrite || request.ExpectedVersion == current.Version
	switch sum := s.Value + request.Delta; {
	case request.Kind == Get:
		return s, current
	case request.Kind == Add && (!s.Found && !request.Create || sum < request.MinBalance):
		return s, rejection
	case request.Kind == Add || request.Kind == Update:
		return State{true, sum, version}, Response{true, sum, version}
	case request.Kind == Put && isConditionMet:
		return State{true, request.Value, version}, Response{OK: true, Version: version}
	case request.Kind == Put:
		return s, rejection
	case isConditionMet:
		return State{Version: version}, Response{OK: true, Version: version}
	}
	return s, Response{Version: current.Version}
}
