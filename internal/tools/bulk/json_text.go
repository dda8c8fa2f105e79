package bulk

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// EscapeJSON replaces each character of encoded that a terminal would not show as it is by its \u escape. encoding/json
// leaves DEL, the C1 controls and the bidirectional controls unescaped. The result may alias encoded.
func EscapeJSON(encoded []byte) []byte {
	var escaped []byte
	for {
		index := bytes.IndexFunc(encoded, needsJSONEscape)
		if index < 0 && escaped == nil {
			return encoded
		} else if index < 0 {
			return append(escaped, encoded...)
		}
		character, sizeBytes := utf8.DecodeRune(encoded[index:])
		escaped = append(escaped, encoded[:index]...)
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
		encoded = encoded[index+sizeBytes:]
	}
}

// needsJSONEscape is false for the C0 controls, which in valid JSON are only the white space between tokens.
func needsJSONEscape(character rune) bool {
	return character >= unicode.MaxASCII && !strconv.IsPrint(character)
}
