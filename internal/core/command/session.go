package command

// The client protocol. A frame contains requests, or
// responses, back to back. Responses arrive in any order and echo the request's ID.

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// MaxMapBytes bounds an encoded cluster map.
	MaxMapBytes = MaxSystemValueBytes
	// MaxFrameRequests bounds the requests of one frame, which a node's event loop decodes without a pause.
	MaxFrameRequests = 1 << 15
)

// SessionFlags modify a request.
type SessionFlags uint8

const (
	// SessionRelay asks the node to pass the request to the leader instead of redirecting.
	SessionRelay SessionFlags = 1 << iota
	// SessionPing marks a request with no command. The result has StatusOK and MapVersion.
	SessionPing
	// SessionOldForm is how a frontend of commit cc1d362a marks a gRPC or JSON request in a form from before api_version 5. A node refuses it.
	SessionOldForm
	// sessionHasTimeout, from version 6, announces SessionRequest.TimeoutMs. It exists only in the encoding.
	sessionHasTimeout

	// KnownSessionFlags is the set of flags of this protocol version.
	KnownSessionFlags = SessionRelay | SessionPing | SessionOldForm
)

// SessionRequest is one command for one shard.
type SessionRequest struct {
	ID    uint64
	Shard quorum.ShardID
	Flags SessionFlags
	// TimeoutMs is the time that the caller has left when it sends the request, or 0 for no deadline.
	// It requires a cluster at protocol version 6.
	TimeoutMs uint32
	// Body is an encoded Command.
	Body []byte
}

// ToTimeoutMs returns the SessionRequest.TimeoutMs of a caller whose deadline is remaining from now. It is never 0.
func ToTimeoutMs(remaining time.Duration) uint32 {
	return uint32(min(max((remaining-1).Milliseconds()+1, 1), math.MaxInt32))
}

// GetTimeout returns TimeoutMs as a duration.
func (r *SessionRequest) GetTimeout() time.Duration {
	return time.Duration(r.TimeoutMs) * time.Millisecond
}

// AppendTo appends the request to a frame.
func (r *SessionRequest) AppendTo(frame []byte) []byte {
	frame = binary.AppendUvarint(frame, r.ID)
	frame = binary.AppendUvarint(frame, uint64(r.Shard))
	if r.TimeoutMs == 0 {
		frame = append(frame, byte(r.Flags))
	} else {
		frame = binary.AppendUvarint(append(frame, byte(r.Flags|sessionHasTimeout)), uint64(r.TimeoutMs))
	}
	return codec.AppendBytes(frame, r.Body)
}

// Decode reads the next request of a frame; call it while reader.Len() > 0. Body aliases the frame.
func (r *SessionRequest) Decode(reader *codec.Reader) error {
	r.ID = reader.Uvarint()
	r.Shard = quorum.ShardID(reader.Count(math.MaxInt32))
	flags := SessionFlags(reader.Byte())
	r.Flags = flags &^ sessionHasTimeout
	r.TimeoutMs = 0
	if flags&sessionHasTimeout != 0 {
		r.TimeoutMs = uint32(reader.Count(math.MaxInt32))
	}
	r.Body = reader.Bytes()
	return reader.Err()
}

// SessionResponse answers the request with the same ID.
type SessionResponse struct {
	ID uint64
	// Body is an encoded Result.
	Body []byte
}

// AppendSessionResponse appends a response to a frame. The length has a fixed width so that
// result is encoded in place.
func AppendSessionResponse(frame []byte, id uint64, result *Result) []byte {
	frame = append(binary.AppendUvarint(frame, id), 0, 0, 0, 0)
	start := len(frame)
	frame = result.AppendTo(frame)
	binary.LittleEndian.PutUint32(frame[start-4:], uint32(len(frame)-start))
	return frame
}

// Decode reads the next response of a frame; call it while reader.Len() > 0. Body aliases the frame.
func (r *SessionResponse) Decode(reader *codec.Reader) error {
	r.ID, r.Body = reader.Uvarint(), nil
	if length := reader.Take(4); length != nil {
		r.Body = reader.Take(int(min(binary.LittleEndian.Uint32(length), math.MaxInt32)))
	}
	return reader.Err()
}
