package payment

// A Resolve of a Capture or a Void that has not arrived must keep every later copy from applying, and move no money.
// Both have the identity of their hold, so it cancels all closings of that kind. The mark is part of the open hold,
// because it must last as long: a record of its own would expire after idempotency_retention.

import (
	"bunting.example/wqkv/internal/core/command"
)

// closingSet is a set of the two kinds of closing. Its numeric values are a stored format.
type closingSet uint8

const (
	captureClosing closingSet = 1
	voidClosing    closingSet = 2
)

func selectClosing(kind command.Kind) closingSet {
	if kind == command.Capture {
		return captureClosing
	}
	return voidClosing
}

func (h *hold) isCanceled(kind command.Kind) bool { return h.canceledClosings&selectClosing(kind) != 0 }

// ResolveClosing answers like a repeat of closing, except that it cancels a closing that would apply.
func (s *State) ResolveClosing(closing *command.Command, keyHash, version uint64, result *command.Result) {
	if s.RefuseClosing(closing, result) {
		return
	}
	open := s.findHold(closing)
	// An amount above the hold's never applies, so it is no reason to cancel the other Captures.
	if open != nil && open.admitsAmounts(closing) {
		marked := *open
		marked.canceledClosings |= selectClosing(closing.Kind)
		s.holds.replaceHold(open, &marked)
	}
	s.ApplyClosing(closing, keyHash, version, result)
	if result.Status != command.StatusExpired {
		return
	}
	*result = command.Result{Status: command.StatusNotFound, Reason: command.ReasonExpired}
	// A resend of a lost hold would open it again, and a delayed copy of closing would then apply.
	digest := s.digestClosing(closing, keyHash)
	_, _, found, _ := s.outcomes.FindEarlierWrite(digest, closing.FirstSentMs)
	if !found {
		s.outcomes.PresumeCancellation(&digest)
	}
}
