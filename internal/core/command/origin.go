package command

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"bunting.example/wqkv/internal/base/codec"
)

// MaxMetadataBytes bounds the metadata of a write.
const MaxMetadataBytes = 256

// Origin is what history keeps of the write that has caused a change. At most one of its three identities is set.
// None is for a hold or a transfer that was debited below protocol version 5.
type Origin struct {
	RequestID      RequestID
	IdempotencyKey []byte
	// KeyDigest stands for an idempotency key whose text was not sent, as by a Go client of protocol version 4.
	KeyDigest RequestID
	Metadata  []byte
}

// The first byte of an encoded Origin says which identity follows.
const (
	originWithoutIdentity = 0
	originWithRequestID   = 1
	originWithKey         = 2
	originWithKeyDigest   = 3

	// MaxOriginFixedBytes bounds the encoding of an Origin without its slices.
	MaxOriginFixedBytes = 1 + len(RequestID{}) + 2
)

// GetOrigin returns the origin of a write. It aliases the slices of c.
func (c *Command) GetOrigin() Origin {
	switch {
	case !c.HasIdempotencyKey():
		return Origin{RequestID: c.RequestID, Metadata: c.Metadata}
	case len(c.IdempotencyKey) == 0:
		return Origin{KeyDigest: c.RequestID, Metadata: c.Metadata}
	}
	return Origin{IdempotencyKey: c.IdempotencyKey, Metadata: c.Metadata}
}

// HasIdentityOf reports whether write has the identity of o. It needs only the digest of write's idempotency key.
func (o *Origin) HasIdentityOf(write *Command) bool {
	switch {
	case !write.HasIdempotencyKey():
		return o.RequestID == write.RequestID
	case len(o.IdempotencyKey) > 0:
		return digestIdempotencyKey(o.IdempotencyKey) == write.RequestID
	}
	return o.KeyDigest == write.RequestID
}

// ComputeRequestID returns the request ID of o or the digest of its idempotency key, and zero if it has neither.
func (o *Origin) ComputeRequestID() RequestID {
	if len(o.IdempotencyKey) > 0 {
		return digestIdempotencyKey(o.IdempotencyKey)
	}
	return cmp.Or(o.RequestID, o.KeyDigest)
}

// AppendTo appends the encoding of o.
func (o *Origin) AppendTo(dst []byte) []byte {
	switch {
	case len(o.IdempotencyKey) > 0:
		dst = codec.AppendBytes(append(dst, originWithKey), o.IdempotencyKey)
	case o.RequestID != RequestID{}:
		dst = append(append(dst, originWithRequestID), o.RequestID[:]...)
	case o.KeyDigest != RequestID{}:
		dst = append(append(dst, originWithKeyDigest), o.KeyDigest[:]...)
	default:
		dst = append(dst, originWithoutIdentity)
	}
	return codec.AppendBytes(dst, o.Metadata)
}

// ReadOrigin reads what Origin.AppendTo wrote. The result aliases the data of reader.
func ReadOrigin(reader *codec.Reader) (origin Origin) {
	switch reader.Byte() {
	case originWithoutIdentity:
	case originWithRequestID:
		copy(origin.RequestID[:], reader.Take(len(origin.RequestID)))
	case originWithKey:
		origin.IdempotencyKey = reader.Bytes()
	case originWithKeyDigest:
		copy(origin.KeyDigest[:], reader.Take(len(origin.KeyDigest)))
	default:
		reader.Fail()
	}
	origin.Metadata = reader.Bytes()
	if len(origin.IdempotencyKey) > MaxIdempotencyKeyBytes || len(origin.Metadata) > MaxMetadataBytes {
		reader.Fail()
	}
	return origin
}

// AnnotateIdentity makes the encoding of a write that can change a key include the text of its idempotency key.
// It needs protocol version 5.
func (c *Command) AnnotateIdentity() {
	if len(c.IdempotencyKey) > 0 && c.Kind.IsWrite() && c.Kind != Resolve {
		c.Flags |= FlagAnnotated
	}
}

// appendAnnotation appends the fields that FlagAnnotated announces.
func (c *Command) appendAnnotation(dst []byte) []byte {
	if c.Kind == Credit {
		return codec.AppendBytes(dst, c.Value)
	}
	return codec.AppendBytes(codec.AppendBytes(dst, c.IdempotencyKey), c.Metadata)
}

func (c *Command) readAnnotation(reader *codec.Reader) {
	if c.Kind == Credit {
		c.Value = reader.Bytes()
		return
	}
	c.IdempotencyKey = reader.Bytes()
	c.Metadata = reader.Bytes()
}

// CheckAnnotation reports an annotation that no record could hold.
func (c *Command) CheckAnnotation() error {
	switch {
	case len(c.Metadata) > MaxMetadataBytes:
		return fmt.Errorf("metadata has %d bytes; the limit is %d", len(c.Metadata), MaxMetadataBytes)
	case len(c.IdempotencyKey) > MaxIdempotencyKeyBytes:
		return fmt.Errorf("idempotency_key has %d bytes; expected 1 to %d", len(c.IdempotencyKey), MaxIdempotencyKeyBytes)
	}
	return nil
}

func (c *Command) validateAnnotation() error {
	if len(c.Metadata) > 0 && (!c.Kind.IsWrite() || c.Kind == CreateAccount || c.Kind == UpdateAccount) {
		return fmt.Errorf("%s takes no metadata", c.Kind)
	}
	if err := c.CheckAnnotation(); err != nil {
		return err
	}
	if !utf8.Valid(c.Metadata) {
		return errors.New("metadata is not valid UTF-8")
	}
	return nil
}

// ValidateMetadata returns the error that a write with metadata would get.
func ValidateMetadata(metadata []byte) error {
	return (&Command{Kind: Put, Metadata: metadata}).validateAnnotation()
}

// SetCreditOrigin gives a Credit the source key of its transfer and the encoded Origin. It needs protocol version 5.
func (c *Command) SetCreditOrigin(value []byte) {
	c.Flags |= FlagAnnotated
	c.Value = value
}

// GetCreditOrigin returns the source key and the origin in the Value of a Credit, or zeros if it has none.
// That Value is the key as a byte string, and then the Origin.
func (c *Command) GetCreditOrigin() (source []byte, origin Origin) {
	reader := codec.NewReader(c.Value)
	source = reader.Bytes()
	origin = ReadOrigin(&reader)
	if reader.Finish() != nil || len(source) > MaxKeyBytes {
		return nil, Origin{}
	}
	return source, origin
}
