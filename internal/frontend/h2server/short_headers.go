package h2server

// The Framer allocates a list of fields for each request, which was a quarter of the cost of a refusal.
// So the usual HEADERS frame, which is short and has no option, is decoded here into a pooled list, with the same checks.

import (
	"bufio"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes    = 9
	maxShortHeaderBytes = 1 << 10
)

// fieldList takes the fields that gRPC libraries send.
type fieldList [12]hpack.HeaderField

var (
	fieldLists       = sync.Pool{New: func() any { return new(fieldList) }}
	pseudoFieldNames = []string{":method", ":scheme", ":authority", ":path"}
)

// shortHeaderReader belongs to a connection's reading goroutine. It shares decoder with the Framer.
type shortHeaderReader struct {
	decoder        *hpack.Decoder
	maxHeaderBytes int
	emitField      func(hpack.HeaderField)

	// The other fields describe the latest frame.
	frame     http2.MetaHeadersFrame
	sizeBytes int
	// pseudoMask has a bit for each index of pseudoFieldNames.
	pseudoMask                 uint8
	hasRegularField, isInvalid bool
}

func newShortHeaderReader(decoder *hpack.Decoder, maxHeaderBytes int) *shortHeaderReader {
	r := &shortHeaderReader{decoder: decoder, maxHeaderBytes: maxHeaderBytes, frame: http2.MetaHeadersFrame{HeadersFrame: new(http2.HeadersFrame)}}
	r.emitField = r.addField
	return r
}

// readFrame is that of the Framer, but reads nothing unless input has buffered a whole short HEADERS frame.
// The frame is valid until the next call, and its Fields are the caller's.
func (r *shortHeaderReader) readFrame(input *bufio.Reader) (frame http2.Frame, isRead bool, err error) {
	buffered, _ := input.Peek(input.Buffered()) // It cannot fail.
	if len(buffered) < frameHeaderBytes || http2.FrameType(buffered[3]) != http2.FrameHeaders || http2.Flags(buffered[4]) != http2.FlagHeadersEndHeaders {
		return nil, false, nil
	}
	length, streamID := int(binary.BigEndian.Uint32(buffered)>>8), binary.BigEndian.Uint32(buffered[5:])&maxWindowBytes
	if length > maxShortHeaderBytes || len(buffered) < frameHeaderBytes+length || streamID == 0 {
		return nil, false, nil
	}
	r.frame.FrameHeader = http2.FrameHeader{Type: http2.FrameHeaders, Flags: http2.FlagHeadersEndHeaders, Length: uint32(length), StreamID: streamID}
	r.frame.Fields, r.frame.Truncated = fieldLists.Get().(*fieldList)[:0], false
	r.sizeBytes, r.pseudoMask, r.hasRegularField, r.isInvalid = 0, 0, false, false
	r.decoder.SetEmitEnabled(true)
	r.decoder.SetMaxStringLength(r.maxHeaderBytes)
	r.decoder.SetEmitFunc(r.emitField)
	_, err = r.decoder.Write(buffered[frameHeaderBytes:][:length])
	if err != nil || r.decoder.Close() != nil {
		return nil, true, http2.ConnectionError(http2.ErrCodeCompression)
	}
	_, _ = input.Discard(frameHeaderBytes + length) // The bytes are buffered.
	if r.isInvalid {
		return nil, true, http2.StreamError{StreamID: streamID, Code: http2.ErrCodeProtocol}
	}
	return &r.frame, true, nil
}

func (r *shortHeaderReader) addField(field hpack.HeaderField) {
	r.sizeBytes += int(field.Size())
	switch {
	case !r.checkField(field):
		r.isInvalid = true
		r.decoder.SetEmitEnabled(false)
	case r.sizeBytes > r.maxHeaderBytes:
		r.frame.Truncated = true
		r.decoder.SetEmitEnabled(false)
	default:
		r.frame.Fields = append(r.frame.Fields, field)
	}
}

// checkField reports whether RFC 9113 allows field at this position of a request.
func (r *shortHeaderReader) checkField(field hpack.HeaderField) bool {
	if !httpguts.ValidHeaderFieldValue(field.Value) {
		return false
	}
	if !field.IsPseudo() {
		r.hasRegularField = true
		return httpguts.ValidHeaderFieldName(field.Name) && strings.ToLower(field.Name) == field.Name
	}
	index := slices.Index(pseudoFieldNames, field.Name)
	if index < 0 || r.hasRegularField || r.pseudoMask&(1<<index) != 0 {
		return false
	}
	r.pseudoMask |= 1 << index
	return true
}

// releaseFields takes fields that nothing refers to.
func releaseFields(fields []hpack.HeaderField) {
	if cap(fields) == len(fieldList{}) {
		fieldLists.Put((*fieldList)(fields[:cap(fields)]))
	}
}
