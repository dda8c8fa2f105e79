package history

import (
	"fmt"

	"github.com/anishathalye/porcupine"
)

// keyState is the sequential specification of one key.
type keyState struct {
	found bool
	value int64
	// version is that of the last write, a Delete included.
	version uint64
	// isVersionHidden follows a write with an unknown outcome: version is then a lower bound.
	isVersionHidden bool
	// isUpdated follows an Update, whose version other merged Updates share.
	isUpdated bool
}

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(state, input, _ any) (bool, any) {
		next := state.(keyState)
		isLegal := next.applyOperation(input.(*Operation))
		return isLegal, next
	},
	DescribeOperation: func(input, _ any) string { return input.(*Operation).String() },
	DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
}

// applyOperation reports whether the operation's response is legal in s, and advances s.
func (s *keyState) applyOperation(operation *Operation) bool {
	request, response := operation.Request, operation.Response
	if operation.Outcome == Unknown {
		s.applyUnresolvedWrite(request)
		return true
	}
	sum := s.value + request.Delta
	switch request.Kind {
	case Get:
		return response.OK == s.found && response.Value == s.value && s.observeVersion(response.Version)
	case Update:
		isLegal := response.Value == sum && (response.Version > s.version || s.isUpdated && response.Version == s.version)
		*s = keyState{found: true, value: sum, version: response.Version, isUpdated: true}
		return isLegal
	case Add:
		if !s.allowsAdd(request) {
			return !response.OK && response.Value == s.value && s.observeVersion(response.Version)
		}
		return response.OK && response.Value == sum && s.writeValue(true, sum, response.Version)
	}
	if !response.OK {
		return !request.Overwrite && response.Version != request.ExpectedVersion &&
			(request.Kind == Delete || response.Value == s.value) && s.observeVersion(response.Version)
	}
	return (request.Overwrite || s.observeVersion(request.ExpectedVersion)) && s.writeValue(request.Kind == Put, request.Value, response.Version)
}

func (s *keyState) allowsAdd(request Request) bool {
	return (s.found || request.Create) && s.value+request.Delta >= request.MinBalance
}

// applyUnresolvedWrite applies request if its condition can hold. The checker
// covers a write that never took effect by ordering it after all other operations.
func (s *keyState) applyUnresolvedWrite(request Request) {
	next := *s
	switch {
	case request.Kind == Update || request.Kind == Add && s.allowsAdd(request):
		next.found, next.value = true, s.value+request.Delta
	case request.Kind != Add && (request.Overwrite || next.observeVersion(request.ExpectedVersion)):
		next.found, next.value = request.Kind == Put, request.Value
	default:
		return
	}
	next.isVersionHidden, next.isUpdated = true, request.Kind == Update
	*s = next
}

func (s *keyState) observeVersion(version uint64) bool {
	if !s.found {
		return version == 0
	}
	if s.isVersionHidden && version >= s.version {
		s.version, s.isVersionHidden = version, false
	}
	// Merged Updates are one write, so no other operation lies between them.
	s.isUpdated = false
	return version == s.version
}

func (s *keyState) writeValue(found bool, value int64, version uint64) bool {
	isNewer := version > s.version
	*s = keyState{found: found, value: value, version: version}
	return isNewer
}
