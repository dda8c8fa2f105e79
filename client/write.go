package client

import (
	"context"

	"bunting.example/wqkv/internal/command"
)

// RequestID is the UUIDv7 that identifies a write. A write that is repeated
// with the same ID and arguments is not applied again, and returns its first outcome.
type RequestID [16]byte

// NewRequestID returns a fresh ID. Store it before the write to make the write
// repeatable after a crash.
func NewRequestID() RequestID { return RequestID(command.NewRequestID()) }

// ParseRequestID parses the result of RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	id, err := command.ParseRequestID(text)
	if err != nil {
		return RequestID{}, &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
	return RequestID(id), nil
}

func (id RequestID) String() string { return command.RequestID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id RequestID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RequestID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseRequestID(string(text))
	return err
}

func (id RequestID) generateIfZero() command.RequestID {
	if id == (RequestID{}) {
		return command.NewRequestID()
	}
	return command.RequestID(id)
}

// PutRequest sets the value of a key.
type PutRequest struct {
	Key   string
	Value []byte
	// ExpectedVersion is the version that the key must have; 0: the key must not exist.
	ExpectedVersion uint64
	// Overwrite makes the write unconditional.
	Overwrite bool
	// RequestID is generated if it is zero.
	RequestID RequestID
}

// DeleteRequest removes a key.
type DeleteRequest struct {
	Key string
	// ExpectedVersion is the version that the key must have.
	ExpectedVersion uint64
	// Overwrite makes the write unconditional.
	Overwrite bool
	// RequestID is generated if it is zero.
	RequestID RequestID
}

// AddRequest adds Delta to a value that holds a decimal int64.
type AddRequest struct {
	Key   string
	Delta int64
	// MinBalance is the lowest balance allowed afterward.
	MinBalance int64
	// MaxBalance is the highest balance allowed afterward; nil: no limit.
	MaxBalance *int64
	// Create treats a missing key as a zero balance.
	Create bool
	// RequestID is generated if it is zero.
	RequestID RequestID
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
)

// WriteResult is the outcome of a Put, Delete or Add.
type WriteResult struct {
	// Applied is false if the condition failed. The write then had no effect.
	Applied bool
	// Reason is empty if Applied is true.
	Reason Reason
	// Version is the version that the write created, or else the key's current version.
	Version uint64
	// Value is the current value after a Put that was not applied.
	Value []byte
	// Balance is the balance after an Add, whether or not it was applied.
	Balance   int64
	RequestID RequestID
}

func (r *PutRequest) buildCommand() command.Command {
	return command.Command{
		Kind: command.Put, Key: []byte(r.Key), Value: r.Value,
		ExpectedVersion: r.ExpectedVersion, Overwrite: r.Overwrite, RequestID: r.RequestID.generateIfZero(),
	}
}

func (r *DeleteRequest) buildCommand() command.Command {
	return command.Command{
		Kind: command.Delete, Key: []byte(r.Key),
		ExpectedVersion: r.ExpectedVersion, Overwrite: r.Overwrite, RequestID: r.RequestID.generateIfZero(),
	}
}

func (r *AddRequest) buildCommand() command.Command {
	request := command.Command{
		Kind: command.Add, Key: []byte(r.Key), Delta: r.Delta, Create: r.Create,
		MinBalance: r.MinBalance, MaxBalance: command.NoMaxBalance, RequestID: r.RequestID.generateIfZero(),
	}
	if r.MaxBalance != nil {
		request.MaxBalance = *r.MaxBalance
	}
	return request
}

func buildWriteResult(result *command.Result, id command.RequestID) WriteResult {
	outcome := WriteResult{
		Applied: result.Status == command.StatusOK, Version: result.Version,
		Value: result.Value, Balance: result.Balance, RequestID: RequestID(id),
	}
	if result.Status == command.StatusRejected {
		outcome.Reason = Reason(result.Reason.String())
	}
	return outcome
}

// Put sets a key's value if its condition holds.
func (c *Client) Put(ctx context.Context, request PutRequest) (WriteResult, error) {
	return c.write(ctx, request.buildCommand())
}

// Delete removes a key if its condition holds.
func (c *Client) Delete(ctx context.Context, request DeleteRequest) (WriteResult, error) {
	return c.write(ctx, request.buildCommand())
}

// Add changes a balance if the result is within its bounds. The replicas
// evaluate the bounds, so concurrent Adds to one key never conflict.
func (c *Client) Add(ctx context.Context, request AddRequest) (WriteResult, error) {
	return c.write(ctx, request.buildCommand())
}

func (c *Client) write(ctx context.Context, request command.Command) (WriteResult, error) {
	result, err := c.router.Do(ctx, &request)
	return buildWriteResult(&result, request.RequestID), convertError(err)
}
