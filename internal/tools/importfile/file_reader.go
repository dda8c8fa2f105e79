package importfile

import (
	"context"
	"errors"
	"io"

	"github.com/zeebo/xxh3"
)

const digestBlockBytes = 256 << 10

// ErrFileChanged means that another program wrote to the file of an import.
var ErrFileChanged = errors.New("the file changed during the import")

// fileReader is one pass over a Source. The first pass records each block's digest. A later one
// compares it before it returns any of the block, so that only validated rows are written.
type fileReader struct {
	ctx    context.Context
	source *Source
	phase  string

	offset      int64
	block       [digestBlockBytes]byte
	unreadBytes []byte
	err         error
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	if len(r.unreadBytes) == 0 && r.err == nil {
		r.unreadBytes, r.err = r.readBlock()
	}
	size := copy(buffer, r.unreadBytes)
	r.unreadBytes = r.unreadBytes[size:]
	return size, r.err
}

func (r *fileReader) readBlock() ([]byte, error) {
	s := r.source
	block, index := r.block[:min(s.File.Size()-r.offset, digestBlockBytes)], int(r.offset/digestBlockBytes)
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	} else if len(block) == 0 {
		return nil, io.EOF
	}
	if _, err := io.ReadFull(io.NewSectionReader(s.File, r.offset, digestBlockBytes), block); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, ErrFileChanged
	} else if err != nil {
		return nil, err
	}
	if digest := xxh3.Hash(block); index == len(s.blockDigests) {
		s.blockDigests = append(s.blockDigests, digest)
	} else if digest != s.blockDigests[index] {
		return nil, ErrFileChanged
	}
	r.offset += int64(len(block))
	s.Progress(r.phase, float64(r.offset)/float64(s.File.Size()))
	return block, nil
}
