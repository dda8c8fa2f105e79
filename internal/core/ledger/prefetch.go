package ledger

import (
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/command"
)

// PrefetchPostingIndex prepares the execution of a Prepare or a Finish, and returns the argument of PrefetchPosting.
// That is 0 for another kind.
func (s *State) PrefetchPostingIndex(request *command.Command, keyHash uint64) (postingHash uint64) {
	if request.Kind != command.Prepare && request.Kind != command.Finish {
		return 0
	}
	postingHash = uint64(request.PeekAttemptID()) ^ keyHash
	s.pending.byAttempt.Prefetch(postingHash)
	return postingHash
}

// PrefetchPosting is the next step of that chain.
func (s *State) PrefetchPosting(postingHash uint64) {
	if postingHash != 0 {
		prefetch.Value(s.pending.byAttempt.Find(postingHash, func(*slot[Posting]) bool { return true }))
	}
}
