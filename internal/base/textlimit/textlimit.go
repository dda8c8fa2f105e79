// Package textlimit bounds the texts that can quote a caller's input: error messages and log values.
package textlimit

import (
	"fmt"
	"strings"
)

// Truncate returns text if it has at most maxBytes. Otherwise a note replaces all but maxBytes, in the
// middle, because a message that quotes a long value often ends with what was expected.
func Truncate(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	// Either cut can split a character.
	prefix, suffix := strings.ToValidUTF8(text[:maxBytes/2], ""), strings.ToValidUTF8(text[len(text)-maxBytes/2:], "")
	return fmt.Sprintf("%s (%d bytes truncated) %s", prefix, len(text)-len(prefix)-len(suffix), suffix)
}
