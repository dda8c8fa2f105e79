// Package wire defines the client protocol. A frame contains requests, or
// responses, back to back. Responses arrive in any order and echo the request's ID.
package wire

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// SessionPath upgrades to a framed client connection.
	SessionPath = "/session"
	// MapPath returns the encoded cluster map, or status 503 before init.
	MapPath = "/cluster-map"
	// MaxMapBytes bounds the response of MapPath.
	MaxMapBytes = command.MaxSystemValueBytes
	// MaxFrameRequests bounds the requests of one frame, which a node's event loop decodes without a pause.
	MaxFrameRequests = 1 << 15
	// ClusterHeader and NodeHeader name the intended node in a request, and the answering one in a response.
	ClusterHeader = "Wqkv-Cluster-Id"
	NodeHeader    = "Wqkv-Node"
)

// Flags modify a request.
type Flags uint8

const (
	// FlagRelay asks the node to pass the request to the leader instead of redirecting.
	FlagRelay Flags = 1 << iota
	// FlagPing marks a request with no command. The result has StatusOK, and the
	// version of the node's cluster map in Version.
	FlagPing

	// KnownFlags is the set of flags of this protocol version.
	KnownFlags = FlagRelay | FlagPing
)

// Request is one command for one shard.
type Request struct {
	ID    uint64
	Shard quorum.ShardID
	Flags Flags
	// Body is an encoded command.Command.
	Body []byte
}

// AppendTo appends the request to a frame.
func (r *Request) AppendTo(frame []byte) []byte {
	frame = binary.AppendUvarint(frame, r.ID)
	frame = binary.AppendUvarint(frame, uint64(r.Shard))
	return codec.AppendBytes(append(frame, byte(r.Flags)), r.Body)
}

// Decode reads the next request of a frame; call it while reader.Len() > 0. Body aliases the frame.
func (r *Request) Decode(reader *codec.Reader) error {
	r.ID = reader.Uvarint()
	r.Shard = quorum.ShardID(reader.Count(math.MaxInt32))
	r.Flags = Flags(reader.Byte())
	r.Body = reader.Bytes()
	return reader.Err()
}

// Response answers the request with the same ID.
type Response struct {
	ID uint64
	// Body is an encoded command.Result.
	Body []byte
}

// AppendResponse appends a response to a frame. The length has a fixed width so that
// result is encoded in place.
func AppendResponse(frame []byte, id uint64, result *command.Result) []byte {
	frame = append(binary.AppendUvarint(frame, id), 0, 0, 0, 0)
	start := len(frame)
	frame = result.AppendTo(frame)
	binary.LittleEndian.PutUint32(frame[start-4:], uint32(len(frame)-start))
	return frame
}

// Decode reads the next response of a frame; call it while reader.Len() > 0. Body aliases the frame.
func (r *Response) Decode(reader *codec.Reader) error {
	r.ID, r.Body = reader.Uvarint(), nil
	if length := reader.Take(4); length != nil {
		r.Body = reader.Take(int(min(binary.LittleEndian.Uint32(length), math.MaxInt32)))
	}
	return reader.Err()
}
