package importfile

import (
	"bytes"

	"golang.org/x/text/transform"
)

// returnRewriter adapts carriage returns to encoding/csv, which removes one before each line
// feed and ends no row at a lone one. In valid CSV, the parity of the quotes says what is quoted.
type returnRewriter struct {
	// keepsQuoted doubles the quoted return that encoding/csv would remove.
	keepsQuoted bool
	// endsRows replaces each unquoted return by a line feed.
	endsRows bool

	isQuoted, followsReturn bool
}

func (r *returnRewriter) Reset() { r.isQuoted, r.followsReturn = false, false }

func (r *returnRewriter) Transform(dst, src []byte, _ bool) (dstSize, srcSize int, err error) {
	output := dst[:0]
	for index, character := range src {
		switch {
		case len(output)+2 > len(dst):
			return len(output), index, transform.ErrShortDst
		case r.keepsQuoted && r.isQuoted && r.followsReturn && character == '\n':
			output = append(output, '\r', '\n')
		case r.endsRows && !r.isQuoted && character == '\r':
			output = append(output, '\n')
		default:
			output = append(output, character)
		}
		r.isQuoted, r.followsReturn = r.isQuoted != (character == '"'), character == '\r'
	}
	return len(output), len(src), nil
}

// hasReturnLineEndings reports whether the first line of start ends with a lone carriage return, as in "Macintosh CSV".
func hasReturnLineEndings(start []byte) bool {
	line, _, _ := bytes.Cut(start, []byte{'\n'})
	for index, part := range bytes.Split(bytes.TrimRight(line, "\r"), []byte{'"'}) {
		if index%2 == 0 && bytes.IndexByte(part, '\r') >= 0 {
			return true
		}
	}
	return false
}
