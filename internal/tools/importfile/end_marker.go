package importfile

import (
	"bytes"

	"golang.org/x/text/transform"
)

// endMarkerRemover removes the Ctrl-Z with which DOS tools and mainframe transfers end a text
// file. One that precedes anything but line endings is kept, so no row is lost behind it.
type endMarkerRemover struct{ transform.NopResetter }

func (endMarkerRemover) Transform(dst, src []byte, atEOF bool) (dstSize, srcSize int, err error) {
	textSize := len(src)
	suffixStart := len(bytes.TrimRight(src, "\x1a\r\n"))
	if index := bytes.IndexByte(src[suffixStart:], 0x1a); index >= 0 {
		textSize = suffixStart + index
	}
	switch size := copy(dst, src[:textSize]); {
	case size < textSize:
		return size, size, transform.ErrShortDst
	case size < len(src) && !atEOF:
		return size, size, transform.ErrShortSrc
	}
	return textSize, len(src), nil
}
