package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"bunting.example/wqkv/internal/base/protocol"
)

// MaxRequestIDLead is how far a request ID may be ahead of the cluster's time. It bounds how long a fast clock keeps an outcome in memory.
const MaxRequestIDLead = 10 * time.Minute

// RequestID is the UUID that identifies a write across retries. It is a UUIDv7 or, from protocol version 5, a UUIDv8
// with the same layout. No earlier release accepts the latter, so it cannot be the resend of a write in an old backup.
type RequestID [16]byte

// NewRequestID returns a UUIDv7 with the current time and 74 random bits. Unlike
// uuid.NewV7 it takes no lock: math/rand/v2 is a per-thread ChaCha8 generator
// seeded by the operating system.
func NewRequestID() RequestID {
	return BuildRequestID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64())
}

// BuildRequestID returns the ID with timestamp unixMilli, the low 12 bits of
// randomHigh and the low 62 bits of randomLow.
func BuildRequestID(unixMilli int64, randomHigh, randomLow uint64) RequestID {
	var id RequestID
	binary.BigEndian.PutUint64(id[:8], uint64(unixMilli)<<16|0x7000|randomHigh&0x0fff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|randomLow&(1<<62-1))
	return id
}

// ParseRequestID parses the text form of a UUIDv7 or UUIDv8.
func ParseRequestID(text string) (RequestID, error) {
	if text == "" {
		return RequestID{}, errMissingRequestID
	}
	parsed, err := uuid.Parse(text)
	if err != nil {
		return RequestID{}, fmt.Errorf("request_id is not a UUID: %w", err)
	}
	return RequestID(parsed), RequestID(parsed).validate()
}

// UnixMilli returns the timestamp of id.
func (id RequestID) UnixMilli() int64 { return int64(binary.BigEndian.Uint64(id[:8]) >> 16) }

// ConvertFor returns id in the newest UUID version that a cluster at version accepts. The result is another
// identity, so id must be new.
func (id RequestID) ConvertFor(version protocol.Version) RequestID {
	if version >= protocol.Version5 {
		id[6] = 8<<4 | id[6]&0x0f
	}
	return id
}

// IsVersion8 reports whether id is a UUIDv8.
func (id RequestID) IsVersion8() bool { return id.getVersion() == 8 }

func (id RequestID) getVersion() byte { return id[6] >> 4 }

func (id RequestID) String() string { return uuid.UUID(id).String() }

var errMissingRequestID = errors.New("request_id is required on a write without an idempotency_key; expected a UUIDv7")

func (id RequestID) validate() error {
	if id == (RequestID{}) {
		return errMissingRequestID
	}
	if id.getVersion() != 7 && !id.IsVersion8() {
		return fmt.Errorf("request_id is a version %d UUID; expected version 7 or 8", id.getVersion())
	}
	return nil
}
