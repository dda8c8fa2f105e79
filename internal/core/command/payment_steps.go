package command

// The commands between the shards of one payment; package ledger describes the protocol. They are sent at a high
// rate, so their arguments are appended to the caller's buffer, and are decoded only when they are applied.

import (
	"encoding/binary"
	"errors"

	"bunting.example/wqkv/internal/base/codec"
)

// AttemptID names one round of Prepares, which only one leader runs, in one term. It also names the resulting decision.
type AttemptID uint64

func readAttemptID(reader *codec.Reader) AttemptID { return AttemptID(reader.Uint64()) }

// AppendTo appends the encoding of id, which is also the Value of an Inquire.
func (id AttemptID) AppendTo(dst []byte) []byte { return codec.AppendUint64(dst, uint64(id)) }

// PeekAttemptID returns the attempt that a Prepare, a Finish or an Inquire names.
func (c *Command) PeekAttemptID() AttemptID {
	reader := codec.NewReader(c.Value)
	if c.Kind == Finish {
		readSnapshotNumber(&reader)
	}
	return readAttemptID(&reader)
}

// PrepareArguments are those of a Prepare.
type PrepareArguments struct {
	AttemptID AttemptID
	// CoordinatorHash is the hash of the payment's first key. Unlike a shard's ID, it survives a restore.
	CoordinatorHash uint64
	// Amount is the sum of the key's legs. It is 0 for a debit that a hold has already made.
	Amount  int64
	IsDebit bool
}

// AppendTo appends the Value of a Prepare.
func (a *PrepareArguments) AppendTo(dst []byte) []byte {
	dst = codec.AppendUint64(a.AttemptID.AppendTo(dst), a.CoordinatorHash)
	return codec.AppendBool(binary.AppendUvarint(dst, uint64(a.Amount)), a.IsDebit)
}

// ReadPrepare reads what PrepareArguments.AppendTo wrote.
func ReadPrepare(reader *codec.Reader) PrepareArguments {
	return PrepareArguments{AttemptID: readAttemptID(reader), CoordinatorHash: reader.Uint64(), Amount: readAmount(reader), IsDebit: reader.Bool()}
}

// Asset is the name of an asset, padded with zeros. The zero value stands for that of a plain key.
type Asset [MaxAssetBytes]byte

// ParseAsset requires a name that ValidateAsset accepts, or an empty one.
func ParseAsset[Text string | []byte](name Text) (asset Asset) {
	copy(asset[:], name)
	return asset
}

// GetName returns the name without its padding. It aliases a.
func (a *Asset) GetName() []byte {
	size := len(a)
	for size > 0 && a[size-1] == 0 {
		size--
	}
	return a[:size]
}

// StepAnswer is the Value of the result of a Prepare or a Finish. The Version of an accepted Prepare is its posting's.
type StepAnswer struct {
	// SnapshotNumber is that of the answering shard.
	SnapshotNumber uint64
	Asset          Asset
}

// AppendTo appends the encoding of a.
func (a *StepAnswer) AppendTo(dst []byte) []byte {
	return append(binary.AppendUvarint(dst, a.SnapshotNumber), a.Asset.GetName()...)
}

// GetStepAnswer returns zeros for a result without a StepAnswer.
func (r *Result) GetStepAnswer() StepAnswer {
	reader := codec.NewReader(r.Value)
	return StepAnswer{SnapshotNumber: readSnapshotNumber(&reader), Asset: ParseAsset(reader.Take(reader.Len()))}
}

// Acceptance is one key's answer to a Prepare.
type Acceptance struct {
	// Version names the key's posting.
	Version uint64
	Asset   Asset
}

// Votes are the answers to the Prepares of one attempt. A Transfer or a Capture that has them is the payment's commit point.
type Votes struct {
	// SnapshotNumber is at least that of every answer.
	SnapshotNumber uint64
	AttemptID      AttemptID
	// Rejection, unless it is ReasonNone, is the answer of a key whose first leg is RejectedLegIndex.
	Rejection        Reason
	RejectedLegIndex uint8
}

var errVotesByCaller = errors.New("the command has votes, which only a shard's leader may add")

// AppendTo appends the encoding of Command.Votes. Without a rejection, acceptances has one element for each further key.
func (v *Votes) AppendTo(dst []byte, acceptances []Acceptance) []byte {
	dst = v.AttemptID.AppendTo(binary.AppendUvarint(dst, v.SnapshotNumber))
	dst = append(dst, byte(v.Rejection), v.RejectedLegIndex)
	for index := range acceptances {
		dst = codec.AppendBytes(binary.AppendUvarint(dst, acceptances[index].Version), acceptances[index].Asset.GetName())
	}
	return dst
}

// ReadVotes reads the start of Command.Votes. ReadAcceptance reads the rest.
func ReadVotes(reader *codec.Reader) Votes {
	return Votes{
		SnapshotNumber: readSnapshotNumber(reader), AttemptID: readAttemptID(reader),
		Rejection: Reason(reader.Byte()), RejectedLegIndex: uint8(reader.Count(MaxLegs - 1)),
	}
}

// ReadAcceptance follows ReadVotes.
func ReadAcceptance(reader *codec.Reader) Acceptance {
	return Acceptance{Version: reader.Uvarint(), Asset: ParseAsset(reader.Bytes())}
}

// FinishStep says how a Finish ends a posting. Its numeric values are a stored format.
type FinishStep uint8

const (
	// FinishAbort drops a pending posting.
	FinishAbort FinishStep = iota
	// FinishPost adds the amount of a pending posting to its key.
	FinishPost
	// FinishHold turns a pending debit into a held posting.
	FinishHold
	// FinishCapture returns the part of a held posting that is not captured. The next two return all of it.
	FinishCapture
	FinishVoid
	FinishExpiry
)

// ClosesHold reports whether s ends a held posting.
func (s FinishStep) ClosesHold() bool { return s >= FinishCapture }

// PostingChange is the part of a Finish that differs among the keys of a payment.
type PostingChange struct {
	// AttemptID and Version name the posting. A delayed Prepare can create another with the same AttemptID.
	AttemptID AttemptID
	Version   uint64
	Step      FinishStep
	// Amount is the sum of the key's legs, and with FinishCapture of their captured parts.
	Amount int64
	// Counterparty is set for a payment with one leg, and otherwise Legs, a run of KeyLeg.
	Counterparty, Legs []byte
}

// AppendTo appends the encoding of c.
func (c *PostingChange) AppendTo(dst []byte) []byte {
	dst = append(binary.AppendUvarint(c.AttemptID.AppendTo(dst), c.Version), byte(c.Step))
	return codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(dst, uint64(c.Amount)), c.Counterparty), c.Legs)
}

// ReadPostingChange reads what PostingChange.AppendTo wrote. The result aliases the data of reader.
func ReadPostingChange(reader *codec.Reader) PostingChange {
	return PostingChange{
		AttemptID: readAttemptID(reader), Version: reader.Uvarint(), Step: FinishStep(reader.Count(int(FinishExpiry))), Amount: readAmount(reader),
		Counterparty: reader.Take(reader.Count(MaxKeyBytes)), Legs: reader.Take(reader.Count(MaxKeyLegsBytes)),
	}
}

// PaymentContext is the part of a Finish that all keys of a payment share. Only history and ListHolds need it.
type PaymentContext struct {
	// Reason is the rejection of the Capture that a FinishVoid follows.
	Reason Reason
	// FirstKey and ExpiresAtMs are set for FinishHold.
	FirstKey    []byte
	ExpiresAtMs int64
	Origin      Origin
}

// AppendTo appends the encoding of c.
func (c *PaymentContext) AppendTo(dst []byte) []byte {
	dst = codec.AppendBytes(append(dst, byte(c.Reason)), c.FirstKey)
	return c.Origin.AppendTo(binary.AppendVarint(dst, c.ExpiresAtMs))
}

// ReadPaymentContext reads what PaymentContext.AppendTo wrote. The result aliases the data of reader.
func ReadPaymentContext(reader *codec.Reader) PaymentContext {
	return PaymentContext{
		Reason: Reason(reader.Byte()), FirstKey: reader.Take(reader.Count(MaxKeyBytes)), ExpiresAtMs: reader.Varint(), Origin: ReadOrigin(reader),
	}
}

// FinishArguments are those of a Finish.
type FinishArguments struct {
	// SnapshotNumber is the coordinator's.
	SnapshotNumber uint64
	PostingChange
	Context PaymentContext
}

// AppendFinish appends the Value of a Finish. context is an encoded PaymentContext, or empty for FinishAbort.
func AppendFinish(dst []byte, snapshotNumber uint64, change *PostingChange, context []byte) []byte {
	return append(change.AppendTo(binary.AppendUvarint(dst, snapshotNumber)), context...)
}

// DecodeFinish reads what AppendFinish wrote. The result aliases value.
func DecodeFinish(value []byte) (FinishArguments, error) {
	reader := codec.NewReader(value)
	arguments := FinishArguments{SnapshotNumber: readSnapshotNumber(&reader), PostingChange: ReadPostingChange(&reader)}
	if reader.Len() > 0 {
		arguments.Context = ReadPaymentContext(&reader)
	}
	return arguments, reader.Finish()
}

// SettledDecision is one element of a SettleDecisions, whose Value is a snapshot number and a run of them.
type SettledDecision struct {
	AttemptID AttemptID
	// IsUnanswered is as in Delivery. It is also set if the Finishes took so long that the outcome has used a part of its retention.
	IsUnanswered bool
}

// AppendTo appends the encoding of d.
func (d SettledDecision) AppendTo(dst []byte) []byte {
	return codec.AppendBool(d.AttemptID.AppendTo(dst), d.IsUnanswered)
}

// IterateSettledDecisions yields the elements of a SettleDecisions.
func (c *Command) IterateSettledDecisions(yield func(SettledDecision) bool) {
	reader := codec.NewReader(c.Value)
	readSnapshotNumber(&reader)
	for reader.Len() > 0 {
		settled := SettledDecision{AttemptID: readAttemptID(&reader), IsUnanswered: reader.Bool()}
		if reader.Err() != nil || !yield(settled) {
			return
		}
	}
}

// peekSnapshotNumber returns the first field of Command.Votes, or of the Value of a Finish or a SettleDecisions.
func peekSnapshotNumber(encoded []byte) uint64 {
	reader := codec.NewReader(encoded)
	return readSnapshotNumber(&reader)
}
