package payment

// From protocol version 5 a debit keeps the origin of its write, whether or not history is on: its later steps and its
// credit may be recorded after that has changed.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
)

// setKeys copies both keys and origin, unless that is nil, into one allocation.
func (d *debit) setKeys(from, to []byte, origin *command.Origin) {
	d.copyKeys(nil, from, to, origin)
}

// copyKeys is setKeys that overwrites buffer if that is large enough. It returns the buffer that it has used.
func (d *debit) copyKeys(buffer, from, to []byte, origin *command.Origin) []byte {
	size := len(to) + binary.MaxVarintLen16 + len(from)
	if origin != nil {
		size += command.MaxOriginFixedBytes + len(origin.IdempotencyKey) + len(origin.Metadata)
	}
	data := codec.AppendBytes(append(slices.Grow(buffer[:0], size), to...), from)
	d.To = data[:len(to):len(to)]
	d.From = data[len(data)-len(from) : len(data) : len(data)]
	d.creditOrigin = nil
	if origin != nil {
		d.creditOrigin = origin.AppendTo(data)[len(to):]
	}
	return data
}

// getOrigin returns zeros for a debit from before protocol version 5.
func (d *debit) getOrigin() command.Origin {
	reader := codec.NewReader(d.creditOrigin)
	reader.Bytes()
	return command.ReadOrigin(&reader)
}

// selectStoredOrigin returns origin, or nil below protocol version 5, whose state has none.
func (s *State) selectStoredOrigin(origin *command.Origin) *command.Origin {
	if s.legacy != nil {
		return nil
	}
	return origin
}

// buildCause returns the cause of a change of d.From by the whole amount of d.
func (d *debit) buildCause(kind history.Kind) history.Cause {
	return history.Cause{Kind: kind, Counterparty: d.To, Amount: d.Amount, Origin: d.getOrigin()}
}

// buildClosingCause is buildCause for a Capture or a Void of d. What closing lacks comes from the hold.
func (d *debit) buildClosingCause(kind history.Kind, closing *command.Command) history.Cause {
	cause := d.buildCause(kind)
	own := closing.GetOrigin()
	if len(own.Metadata) == 0 {
		own.Metadata = cause.Metadata
	}
	if len(cause.IdempotencyKey) == 0 {
		cause.Origin = own
	}
	cause.Metadata = own.Metadata
	return cause
}

// OmitOrigin returns a copy of t that the releases of protocol version 4 can read.
func (t *Transfer) OmitOrigin() *Transfer {
	plain := *t
	plain.creditOrigin = nil
	return &plain
}
