package client

import (
	"strings"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// UpdateRequest is the write of an Update that has failed with [ErrUnknown], for [Client.Resolve].
// It can be stored as text, and resolved by another process.
//
// Its key and request ID come from the client, so there are no arguments to compare. It could not contain the value
// either: a call can end while the functions of the calls that were merged with it still run.
type UpdateRequest struct {
	key       string
	requestID RequestID
}

// MarshalText implements encoding.TextMarshaler.
func (r UpdateRequest) MarshalText() ([]byte, error) {
	return []byte(r.requestID.String() + " " + r.key), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *UpdateRequest) UnmarshalText(text []byte) error {
	id, key, _ := strings.Cut(string(text), " ")
	r.key = key
	return r.requestID.UnmarshalText([]byte(id))
}

func (r UpdateRequest) prepareResolve() preparedWrite {
	resolve := preparedWrite{Command: command.Command{Kind: command.Resolve, Key: []byte(r.key)}}
	resolve.setIdentity(r.requestID, "", time.Time{})
	return resolve
}
