package port

// connect takes a pooled buffer of any earlier message's size before it waits for input, and no account has that
// memory. So it is given only messages that have arrived completely.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
)

// MessageReader is a request body whose Read never waits: it returns what Prefetch has received, and then the error.
type MessageReader struct {
	io.ReadCloser
	unread []byte
	err    error
}

func (r *MessageReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		return 0, cmp.Or(r.err, io.EOF)
	}
	count := copy(destination, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		r.unread = nil
	}
	return count, nil
}

// Prefetch waits for the next enveloped message or the end of the body. It returns false if the message exceeds limitBytes.
func (r *MessageReader) Prefetch(limitBytes int64) bool {
	envelope := make([]byte, envelopeBytes)
	count, err := io.ReadFull(r.ReadCloser, envelope)
	if r.unread, r.err = envelope[:count], err; err != nil {
		return true
	}
	sizeBytes := int64(binary.BigEndian.Uint32(envelope[1:]))
	if sizeBytes > limitBytes {
		return false
	}
	message := bytes.NewBuffer(envelope)
	message.Grow(int(min(sizeBytes, unchargedBytes)) + bytes.MinRead)
	_, r.err = io.CopyN(message, r.ReadCloser, sizeBytes)
	r.unread = message.Bytes()
	return true
}
