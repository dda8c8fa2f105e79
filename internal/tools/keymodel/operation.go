package keymodel

import "fmt"

// Operation is a request, what its client learned, and the closed interval in which it took effect.
type Operation struct {
	Client   int
	Request  Request
	Response Response
	// IsUnresolved marks a write without a Response. It takes effect at any time after Call, or never.
	IsUnresolved bool
	Call, Return int64
}

func (o *Operation) String() string {
	if o.IsUnresolved {
		return fmt.Sprintf("client %d from %d: %+v is unresolved", o.Client, o.Call, o.Request)
	}
	return fmt.Sprintf("client %d from %d to %d: %+v returns %+v", o.Client, o.Call, o.Return, o.Request, o.Response)
}

func (o *Operation) isAppliedWrite() bool { return o.Request.Kind != Get && o.Response.OK }

// observedState is a State as far as clients can know it.
type observedState struct {
	State
	// isVersionHidden follows an unresolved write: Version is then a lower bound.
	isVersionHidden bool
	// isUpdated follows an Update. The client merges concurrent Updates into one write, whose version they share.
	isUpdated bool
}

// applyOperation returns the next state, and whether the operation's response is legal in s.
func (s observedState) applyOperation(operation *Operation) (observedState, bool) {
	request, response := operation.Request, operation.Response
	isUpdate := request.Kind == Update
	if operation.IsUnresolved {
		// A search covers a write that never took effect by ordering it after all other operations.
		revealed := s.revealCondition(request)
		if next, predicted := revealed.Apply(request, revealed.Version); predicted.OK {
			return observedState{next, true, isUpdate}, true
		}
		return s, true
	}
	if !operation.isAppliedWrite() {
		s = s.revealVersion(response.Version)
		_, predicted := s.Apply(request, 0)
		s.isUpdated = false
		return s, predicted == response
	}
	s = s.revealCondition(request)
	next, predicted := s.Apply(request, response.Version)
	isMerged := isUpdate && s.isUpdated && response.Version == s.Version
	return observedState{next, false, isUpdate}, predicted == response && (response.Version > s.Version || isMerged)
}

// revealCondition assumes that the condition of request was met.
func (s observedState) revealCondition(request Request) observedState {
	if (request.Kind == Put || request.Kind == Delete) && !request.Overwrite {
		return s.revealVersion(request.ExpectedVersion)
	}
	return s
}

func (s observedState) revealVersion(version uint64) observedState {
	if s.Found && s.isVersionHidden && version >= s.Version {
		s.Version, s.isVersionHidden = version, false
	}
	return s
}
