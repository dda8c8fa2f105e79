package payment

// The destination's end of a link. It trusts no sequence by itself: a source that was rolled back uses its sequences again.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/outcome"
)

// inbox has the answers to the credits from one shard. answers[i] is that to sequence floor+i.
type inbox struct {
	floor   uint64
	answers []creditAnswer
	inboxHistory
}

// inboxHistory is what protocol version 3 added to an inbox.
type inboxHistory struct {
	// maxStampMs is the highest stamp of an answered credit, and floorStampMs is at least that of every forgotten one.
	maxStampMs, floorStampMs int64
	// isMissingCredits means that the source has settled a transfer that never arrived. No credit is applied until a new epoch.
	isMissingCredits bool
}

// creditAnswer is 0 if no Credit has arrived. Otherwise its low byte is one more than the command.Reason, and the rest is the credit's proof, or 0 without a stamp.
type creditAnswer uint64

const answerReasonMask = 0xff

func (a creditAnswer) getReason() command.Reason { return command.Reason(a&answerReasonMask) - 1 }

func (a creditAnswer) getProof() creditAnswer { return a &^ answerReasonMask }

// computeProof returns 56 bits that tell a transfer from another with its sequence.
func computeProof(identityHash, toHash uint64, amount int64) creditAnswer {
	var fields [24]byte
	for index, field := range [...]uint64{identityHash, toHash, uint64(amount)} {
		binary.LittleEndian.PutUint64(fields[8*index:], field)
	}
	return creditAnswer(xxh3.Hash(fields[:])).getProof()
}

// ApplyCredit answers with StatusReused if the transfer has not been credited and never will be under
// its sequence, and with StatusExpired if its answer may have been forgotten.
func (s *State) ApplyCredit(request *command.Command, keyHash, version, snapshotNumber uint64, result *command.Result) {
	link, delivery := s.transit.inboxes.FindOrAddEnd(request.Credit.Delivery.Peer, inbox{}), request.Credit.Delivery
	if delivery.Sequence < link.floor && delivery.StampMs <= link.getDoubtStampMs(delivery.Sequence) {
		result.SetError(command.StatusExpired, "the source has already settled this transfer")
		return
	}
	link.raiseFloor(delivery)
	answer, proof := link.findAnswer(delivery.Sequence), creditAnswer(0)
	if delivery.StampMs != 0 {
		proof = computeProof(delivery.IdentityHash, keyHash, request.Credit.Amount)
	}
	if answer == nil || *answer != 0 && answer.getProof() != proof {
		result.SetError(command.StatusReused, "the two ends of the link disagree")
		return
	}
	if *answer == 0 {
		location := s.keys.FindKey(keyHash, request.Key)
		balance, reason := s.ledger.EvaluateLinkCredit(&location, request.Credit.Amount)
		if reason == command.ReasonNone {
			cause := history.Cause{Kind: history.KindTransferIn, Amount: request.Credit.Amount}
			cause.Counterparty, cause.Origin = request.GetCreditOrigin()
			s.keys.PutBalance(&location, request.Key, balance, version, &cause)
		}
		*answer = proof | creditAnswer(reason+1)
	}
	link.maxStampMs = max(link.maxStampMs, delivery.StampMs)
	outcome.First{Reason: answer.getReason()}.FillResult(result)
	result.SnapshotNumber = snapshotNumber
}

// getDoubtStampMs returns the highest stamp with which a transfer below the floor may have been credited.
// One from an earlier epoch may also have had any sequence of the current one.
func (i *inbox) getDoubtStampMs(sequence uint64) int64 {
	if command.GetLinkEpoch(sequence) < command.GetLinkEpoch(i.floor) {
		return i.maxStampMs
	}
	return i.floorStampMs
}

// raiseFloor forgets the answers that the source has settled, unless one of them is missing.
func (i *inbox) raiseFloor(delivery command.Delivery) {
	// Replicas of protocol version 2 apply a credit without a stamp, so that one gets no check.
	hasStamp := delivery.StampMs != 0
	if epoch := command.GetLinkEpoch(delivery.Floor); hasStamp && epoch > command.GetLinkEpoch(i.floor) {
		*i = inbox{floor: epoch.GetFirstSequence(), inboxHistory: inboxHistory{maxStampMs: i.maxStampMs, floorStampMs: i.maxStampMs}}
	}
	if delivery.Floor <= i.floor || i.isMissingCredits {
		return
	}
	count := min(delivery.Floor-i.floor, uint64(len(i.answers)))
	if i.isMissingCredits = hasStamp && (i.floor+count < delivery.Floor || slices.Contains(i.answers[:count], 0)); !i.isMissingCredits {
		i.floor, i.answers, i.floorStampMs = delivery.Floor, slices.Delete(i.answers, 0, int(count)), i.maxStampMs
		if cap(i.answers) > 4*len(i.answers)+maxIdleLinkCapacity {
			i.answers = slices.Clone(i.answers)
		}
	}
}

// findAnswer returns the answer to sequence, or nil if it has none and can get none.
func (i *inbox) findAnswer(sequence uint64) *creditAnswer {
	offset := sequence - i.floor
	switch {
	case sequence < i.floor || i.isMissingCredits && (offset >= uint64(len(i.answers)) || i.answers[offset] == 0):
		return nil
	case offset >= uint64(len(i.answers)): // Decode keeps it below command.MaxLinkTransfers
		i.answers = append(i.answers, make([]creditAnswer, int(offset)+1-len(i.answers))...)
	}
	return &i.answers[offset]
}
