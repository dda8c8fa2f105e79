package command

// A Transfer has its first leg in Key and TransferArguments, and any further ones in Value. So a single leg has the
// encoding and the fingerprint of protocol version 4. In the same way a Capture has the amounts of several legs in Value.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"bunting.example/wqkv/internal/base/codec"
)

const (
	// MaxLegs bounds the legs of one payment.
	MaxLegs = 16
	// MaxKeyLegsBytes bounds a run of KeyLeg.AppendTo.
	MaxKeyLegsBytes = MaxLegs * (1 + binary.MaxVarintLen16 + MaxKeyBytes + binary.MaxVarintLen64)
)

// Leg moves Amount from one key to another.
type Leg struct {
	From, To []byte
	Amount   int64
}

// SetLegs sets the legs of a Transfer. The source of the first is the payment's first key, which scopes its identity.
func (c *Command) SetLegs(legs []Leg) error {
	if len(legs) == 0 || len(legs) > MaxLegs {
		return fmt.Errorf("legs has %d elements; expected 1 to %d", len(legs), MaxLegs)
	}
	if len(legs) > 1 {
		if err := validateLegs(legs); err != nil {
			return err
		}
	}
	c.Key = legs[0].From
	c.Transfer.Destination = legs[0].To
	c.Transfer.Amount = legs[0].Amount
	c.Value = nil
	for _, leg := range legs[1:] {
		c.Value = leg.appendTo(c.Value, c.Key)
	}
	return nil
}

// appendTo omits a source that is firstKey.
func (l Leg) appendTo(dst, firstKey []byte) []byte {
	from := l.From
	if bytes.Equal(from, firstKey) {
		from = nil
	}
	return binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, from), l.To), uint64(l.Amount))
}

func readLeg(reader *codec.Reader, firstKey []byte) Leg {
	leg := Leg{From: reader.Bytes(), To: reader.Bytes(), Amount: readAmount(reader)}
	if len(leg.From) == 0 {
		leg.From = firstKey
	}
	return leg
}

// HasSeveralLegs reports whether c is a Transfer with further legs, or a Capture with the amounts of several.
func (c *Command) HasSeveralLegs() bool { return c.takesLegs() && len(c.Value) > 0 }

func (c *Command) takesLegs() bool {
	kind := c.Kind
	if kind == Resolve {
		kind = c.ResolvedKind
	}
	return kind == Transfer || kind == Capture
}

// AppendLegs appends the legs of a Transfer. They alias c.
func (c *Command) AppendLegs(dst []Leg) []Leg {
	dst, _ = DecodeLegs(dst, Leg{c.Key, c.Transfer.Destination, c.Transfer.Amount}, c.Value)
	return dst
}

// CountLegs returns the number of legs of a validated Transfer.
func (c *Command) CountLegs() int {
	count := 1
	for reader := codec.NewReader(c.Value); count < MaxLegs && reader.Len() > 0; count++ {
		readLeg(&reader, c.Key)
	}
	return count
}

// DecodeLegs appends first and the further legs that the Value of its Transfer has, up to MaxLegs in all.
func DecodeLegs(dst []Leg, first Leg, further []byte) ([]Leg, error) {
	dst = append(dst, first)
	reader := codec.NewReader(further)
	for count := 1; count < MaxLegs && reader.Len() > 0; count++ {
		dst = append(dst, readLeg(&reader, first.From))
	}
	return dst, reader.Finish()
}

// CheckLegs reports the legs of a Transfer that no payment can have.
func (c *Command) CheckLegs() error {
	// The append of DecodeLegs would move the key of every validated command to the heap.
	legs := [MaxLegs]Leg{{c.Key, c.Transfer.Destination, c.Transfer.Amount}}
	reader := codec.NewReader(c.Value)
	count := 1
	for ; count < MaxLegs && reader.Len() > 0; count++ {
		legs[count] = readLeg(&reader, c.Key)
	}
	if reader.Finish() != nil {
		return fmt.Errorf("legs is malformed, or has more than %d elements", MaxLegs)
	}
	return validateLegs(legs[:count])
}

func validateLegs(legs []Leg) error {
	for index, leg := range legs {
		if err := leg.validate(); err != nil {
			return fmt.Errorf("legs[%d]: %w", index, err)
		}
	}
	for index, leg := range legs {
		var paidAmount, receivedAmount uint64
		for otherIndex, other := range legs {
			if bytes.Equal(other.To, leg.From) {
				return fmt.Errorf("legs[%d].from is also legs[%d].to; no key of a payment can both pay and receive", index, otherIndex)
			}
			if bytes.Equal(other.From, leg.From) {
				paidAmount += uint64(other.Amount)
			}
			if bytes.Equal(other.To, leg.To) {
				receivedAmount += uint64(other.Amount)
			}
			if max(paidAmount, receivedAmount) > math.MaxInt64 {
				return fmt.Errorf("the amounts of a key of legs[%d] add up to more than %d", index, math.MaxInt64)
			}
		}
	}
	return nil
}

func (l Leg) validate() error {
	switch {
	case len(l.From) == 0 || len(l.From) > MaxKeyBytes:
		return fmt.Errorf("from has %d bytes; expected 1 to %d", len(l.From), MaxKeyBytes)
	case !utf8.Valid(l.From):
		return errors.New("from is not valid UTF-8")
	}
	arguments := TransferArguments{Destination: l.To, Amount: l.Amount}
	return arguments.validate(l.From)
}

// SetMinBalance sets the min_balance that the caller of a Transfer has passed. Without the call, an account's own rule applies alone.
func (c *Command) SetMinBalance(minBalance int64) {
	c.Transfer.MinBalance = minBalance
	if minBalance == 0 {
		c.Flags |= FlagZeroMinimum
	}
}

// HasMinBalance reports whether the caller of a Transfer has passed min_balance.
func (c *Command) HasMinBalance() bool {
	return c.Transfer.MinBalance != 0 || c.Flags&FlagZeroMinimum != 0
}

// SetLegAmounts makes a Capture deliver one amount for each leg of its hold.
func (c *Command) SetLegAmounts(amounts []int64) error {
	if err := validateLegAmounts(amounts); err != nil {
		return err
	}
	c.Value = nil
	if len(amounts) == 1 {
		c.Capture.Amount = amounts[0]
		return nil
	}
	for _, amount := range amounts {
		c.Value = binary.AppendUvarint(c.Value, uint64(amount))
	}
	return nil
}

// AppendLegAmounts appends the amounts of a Capture: none if it captures all.
func (c *Command) AppendLegAmounts(dst []int64) []int64 {
	if c.Capture.Amount != 0 {
		return append(dst, c.Capture.Amount)
	}
	dst, _ = readLegAmounts(dst, c.Value) // Validate refuses malformed ones
	return dst
}

// readLegAmounts appends up to one more than MaxLegs.
func readLegAmounts(dst []int64, encoded []byte) ([]int64, error) {
	reader := codec.NewReader(encoded)
	for count := 0; count <= MaxLegs && reader.Len() > 0; count++ {
		dst = append(dst, readAmount(&reader))
	}
	return dst, reader.Err()
}

// CapturesAll reports whether a Capture has no amounts.
func (c *Command) CapturesAll() bool { return c.Capture.Amount == 0 && len(c.Value) == 0 }

func (c *Command) checkLegAmounts() error {
	var buffer [MaxLegs + 1]int64
	amounts, err := readLegAmounts(buffer[:0], c.Value)
	if err != nil || len(amounts) == 1 || c.Capture.Amount != 0 {
		return errors.New("leg_amounts is set together with amount, or is malformed")
	}
	return validateLegAmounts(amounts)
}

func validateLegAmounts(amounts []int64) error {
	if len(amounts) == 0 || len(amounts) > MaxLegs {
		return fmt.Errorf("leg_amounts has %d elements; expected 1 to %d", len(amounts), MaxLegs)
	}
	isAnyPositive := false
	for index, amount := range amounts {
		if amount < 0 {
			return fmt.Errorf("leg_amounts[%d] is %d; expected at least 0", index, amount)
		}
		isAnyPositive = isAnyPositive || amount > 0
	}
	if !isAnyPositive {
		return errors.New("all leg_amounts are 0; expected a positive one: void the hold to return all of it")
	}
	return nil
}

// appendLegFields appends what flagLegs announces.
func (c *Command) appendLegFields(dst []byte) []byte {
	if !c.hasLegFields() {
		return dst
	}
	return codec.AppendBytes(codec.AppendBytes(dst, c.Value), c.Votes)
}

func (c *Command) hasLegFields() bool { return len(c.Value)+len(c.Votes) > 0 && c.takesLegs() }

func (c *Command) readLegFields(reader *codec.Reader) {
	if c.Flags&flagLegs == 0 {
		return
	}
	c.Flags &^= flagLegs
	if value := reader.Bytes(); len(value) > 0 {
		c.Value = value
	}
	if votes := reader.Bytes(); len(votes) > 0 {
		c.Votes = votes
	}
	if !c.hasLegFields() {
		reader.Fail()
	}
}

// FailedLeg is one more than the index of the leg for which a decision has rejected a payment. It is 0 in every other outcome.
type FailedLeg uint8

// NameFailedLeg returns the FailedLeg for the leg at index.
func NameFailedLeg(index uint8) FailedLeg { return FailedLeg(index + 1) }

// GetIndex returns 0 if f names no leg, since a link's transfer has only that one.
func (f FailedLeg) GetIndex() int { return max(int(f)-1, 0) }

// isRefund reports whether a payment with reason and f was debited before its payee rejected it. Only a link does that.
func (f FailedLeg) isRefund(reason Reason) bool {
	switch reason {
	case ReasonDestinationNotFound, ReasonDestinationNotANumber, ReasonDestinationOverflow, ReasonAssetMismatch,
		ReasonDestinationCreditsBlocked, ReasonDestinationAccountClosed, ReasonDestinationAboveMaxBalance:
		return f == 0
	}
	return false
}

// failedLegValues lets a Result carry a FailedLeg without an allocation.
var failedLegValues = [MaxLegs + 1]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}

// SetFailedLeg completes the rejection of a payment. It uses Value, so that clients of protocol version 5 can decode r.
func (r *Result) SetFailedLeg(failed FailedLeg) {
	if failed != 0 {
		r.Value = failedLegValues[failed : failed+1 : failed+1]
	}
}

func (r *Result) getFailedLeg() FailedLeg {
	isPutRejection := r.Reason == ReasonVersionMismatch || r.Reason == ReasonIsAccount || r.Reason == ReasonCanceled // Value is the key's
	if r.Status != StatusRejected || len(r.Value) != 1 || isPutRejection {
		return 0
	}
	return FailedLeg(r.Value[0])
}

// GetFailedLegIndex returns the first leg that names the key for which a Transfer, a Capture, a Void or their Resolve was rejected.
func (r *Result) GetFailedLegIndex() int { return r.getFailedLeg().GetIndex() }

// IsRefunded reports that a rejected Transfer, or the one that a Resolve names, has debited its key and returned the amount.
// Version is then the key's after that return. Every other rejection of a Transfer leaves the key's version as it was.
func (r *Result) IsRefunded() bool {
	return r.Status == StatusRejected && r.getFailedLeg().isRefund(r.Reason)
}

// KeyLeg is a leg as one of its two keys sees it.
type KeyLeg struct {
	// Index is that of the leg in its payment.
	Index        int
	Counterparty []byte
	// Amount is never negative. Of a capture it is the captured part.
	Amount int64
}

// AppendTo appends the encoding of l.
func (l KeyLeg) AppendTo(dst []byte) []byte {
	return binary.AppendUvarint(codec.AppendBytes(append(dst, byte(l.Index)), l.Counterparty), uint64(l.Amount))
}

func readKeyLeg(reader *codec.Reader) KeyLeg {
	return KeyLeg{Index: int(reader.Byte()), Counterparty: reader.Bytes(), Amount: readAmount(reader)}
}

// DecodeKeyLegs returns the well-formed prefix of a run of KeyLeg.AppendTo, which it aliases.
func DecodeKeyLegs(encoded []byte) (legs []KeyLeg) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		leg := readKeyLeg(&reader)
		if reader.Err() == nil {
			legs = append(legs, leg)
		}
	}
	return legs
}
