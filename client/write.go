package client

import (
	"context"
	"errors"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// PutRequest sets the value of a key.
type PutRequest struct {
	Key string
	// Value must not be nil unless Balance is set. An empty value is []byte{}.
	Value []byte
	// Balance, in place of Value, stores a decimal int64, as Add and Transfer need it.
	Balance *int64
	// ExpectedVersion is the version that the key must have; 0: the key must not exist.
	ExpectedVersion uint64
	// Overwrite makes the write unconditional.
	Overwrite bool
	// RequestID is generated if it is zero and IdempotencyKey is empty.
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt goes with IdempotencyKey. It is the time of the first send, which a repeat and a Resolve keep: store it,
	// and never pass the time of a retry. A cluster that can forget idempotency keys refuses a new write without it,
	// with [ErrInvalidArgument].
	FirstSentAt time.Time
	// Metadata is up to MaxMetadataBytes of UTF-8 for the history. It is an argument, so a repeat and a Resolve keep it.
	Metadata string
}

// DeleteRequest removes a key.
type DeleteRequest struct {
	Key string
	// ExpectedVersion is the version that the key must have.
	ExpectedVersion uint64
	// Overwrite makes the write unconditional.
	Overwrite bool
	// RequestID is generated if it is zero and IdempotencyKey is empty.
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt and Metadata are as in [PutRequest].
	FirstSentAt time.Time
	Metadata    string
}

// AddRequest adds Delta to a value that contains a decimal int64.
type AddRequest struct {
	Key   string
	Delta int64
	// MinBalance is the lowest balance allowed afterward. The default, 0, stops only
	// a negative Delta, so that an overdrawn account can be credited.
	MinBalance int64
	// HasMinBalance makes a MinBalance of 0 stop any Delta, as every other MinBalance does.
	HasMinBalance bool
	// MaxBalance is the highest balance allowed afterward; nil: no limit.
	MaxBalance *int64
	// Create treats a missing key as a zero balance.
	Create bool
	// RequestID is generated if it is zero and IdempotencyKey is empty.
	RequestID      RequestID
	IdempotencyKey string
	// FirstSentAt and Metadata are as in [PutRequest].
	FirstSentAt time.Time
	Metadata    string
}

// Reason explains why a write was not applied.
type Reason string

// The reasons for a rejected write.
const (
	ReasonVersionMismatch Reason = "version_mismatch"
	ReasonNotFound        Reason = "not_found"
	ReasonBelowMinBalance Reason = "below_min_balance"
	ReasonAboveMaxBalance Reason = "above_max_balance"
	ReasonOverflow        Reason = "overflow"
	ReasonNotANumber      Reason = "not_a_number"
	// ReasonCanceled means that a Resolve, Capture or Void named the write before it arrived.
	ReasonCanceled Reason = "canceled"
)

// WriteResult is the outcome of a write.
type WriteResult struct {
	// Applied is false if the condition failed. The write then had no effect, except as Refunded describes,
	// and except that a Capture which a key has rejected closes its hold.
	Applied bool
	// Reason is empty if Applied is true.
	Reason Reason
	// FailedLegIndex is the first leg, from 0, that names the key which Reason concerns. It is otherwise 0.
	FailedLegIndex int
	// Refunded means that a Transfer debited the plain key From before To rejected it. From has its money back, at Version.
	// Any other rejection of a Transfer has changed no version.
	Refunded bool
	// Version is the version that the write created, or else the key's current version.
	// After a CreateAccount or an UpdateAccount it is [Account].RulesVersion.
	Version uint64
	// Value is the current value after a Put that was not applied. A repeat of
	// that Put returns the Value and Version at the time of the repeat.
	Value []byte
	// Balance is the balance after an Add, or that of From after a Transfer, whether or not it was applied.
	Balance int64
	// ExpiresAt is the time from which a hold cannot be captured. A Hold and its repeats
	// return it while the hold is open, once the cluster has protocol version 5. It is otherwise zero.
	ExpiresAt time.Time
	// RequestID is zero if the write has an idempotency key.
	RequestID RequestID
}

func (r *PutRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Put, Key: []byte(r.Key), Metadata: []byte(r.Metadata), Value: r.Value,
		Condition: command.Condition{ExpectedVersion: r.ExpectedVersion, Overwrite: r.Overwrite},
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	if r.Balance != nil && r.Value != nil {
		write.noteError(errors.New("both Value and Balance are set; expected one of them"))
	} else if r.Balance != nil {
		write.Value = strconv.AppendInt(nil, *r.Balance, 10)
	} else if r.Value == nil {
		write.noteError(errors.New("both Value and Balance are nil; expected one of them, or []byte{} for an empty value"))
	}
	return write
}

func (r *DeleteRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Delete, Key: []byte(r.Key), Metadata: []byte(r.Metadata),
		Condition: command.Condition{ExpectedVersion: r.ExpectedVersion, Overwrite: r.Overwrite},
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	return write
}

func (r *AddRequest) prepareWrite() preparedWrite {
	write := preparedWrite{Command: command.Command{
		Kind: command.Add, Key: []byte(r.Key), Metadata: []byte(r.Metadata),
		Add: command.AddArguments{Delta: r.Delta, Create: r.Create},
	}}
	write.setIdentity(r.RequestID, r.IdempotencyKey, r.FirstSentAt)
	if r.MinBalance != 0 || r.HasMinBalance {
		write.SetBounds(&r.MinBalance, r.MaxBalance)
	} else {
		write.SetBounds(nil, r.MaxBalance)
	}
	return write
}

// convertExpiresAt returns the zero time unless result is that of an open hold.
func convertExpiresAt(result *command.Result) time.Time {
	if result.ExpiresAtMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(result.ExpiresAtMs)
}

func buildWriteResult(result *command.Result, kind command.Kind, id command.RequestID) WriteResult {
	reason := Reason(result.GetRejection())
	hasValue := kind == command.Put && reason == ReasonVersionMismatch && result.Version != 0
	var value []byte
	if kind == command.Put { // the Value of a payment's result encodes its failed leg
		value = normalizeValue(result.Value, hasValue)
	}
	return WriteResult{
		ExpiresAt: convertExpiresAt(result), FailedLegIndex: result.GetFailedLegIndex(), Refunded: kind == command.Transfer && result.IsRefunded(),
		Applied: result.Status == command.StatusOK, Reason: reason,
		Version: result.Version, Value: value, Balance: result.Balance, RequestID: RequestID(id),
	}
}

// Put sets a key's value if its condition is true.
func (c *Client) Put(ctx context.Context, request PutRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

// Delete removes a key if its condition is true.
func (c *Client) Delete(ctx context.Context, request DeleteRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

// Add changes a balance if the result is within its bounds. The replicas
// evaluate the bounds, so concurrent Adds to one key never conflict.
func (c *Client) Add(ctx context.Context, request AddRequest) (WriteResult, error) {
	return c.write(ctx, request.prepareWrite())
}

func (c *Client) write(ctx context.Context, request preparedWrite) (WriteResult, error) {
	if request.err != nil {
		return WriteResult{}, request.err
	}
	c.completeIdentity(&request)
	result, err := c.router.Do(ctx, &request.Command)
	if err != nil && request.canReplaceID() && isBelowHorizon(convertError(err)) {
		request.RequestID = c.newReplacementID()
		result, err = c.router.Do(ctx, &request.Command)
	}
	return buildWriteResult(&result, request.Kind, request.GetRequestID()), convertError(err)
}
