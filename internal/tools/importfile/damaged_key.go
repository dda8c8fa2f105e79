package importfile

// Another program can turn a key into a different valid key. No control total reveals that, since the amounts are intact.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/width"
)

var (
	// nullMarkers are how databases and Python write a missing key. NA and Nan are a country and a name.
	nullMarkers = []string{"NULL", "null", `\N`, "nan", "NaN", "None", "N/A"}
	// leadBytePattern matches the usual first bytes of UTF-8 sequences, as Windows-1252. It omits those that precede Š or ’ in real words.
	leadBytePattern = regexp.MustCompile(`[Â-ÅÎ-ÑØÙà-ï]`)
	// dayMonthPattern matches how a spreadsheet saves a code such as 1-2. The form Jan-24 is also a numbered name.
	dayMonthPattern = regexp.MustCompile(`^[0-9]{1,2}-(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)$`)
)

// findKeyDoubt returns nil unless the key of record is probably not the intended one.
func (o *ReadOptions) findKeyDoubt(record Record) *LineError {
	if record.isEscaped {
		return nil
	}
	key := string(record.Key)
	err := checkKeyDamage(key)
	if err == nil && record.hasLiteralJSONKey {
		err = checkKeyCell(key)
	}
	switch {
	case err == nil || matchesKey(o.AcceptedKeys, key):
		return nil
	case errors.Is(err, errReformattedKey): // it names the remedy
		return &LineError{record.Line, fmt.Errorf("key %s %w", quoteCell(key), err)}
	}
	return &LineError{record.Line, fmt.Errorf("key %s %w; if the key is right, pass --accept-keys", quoteCell(key), err)}
}

// checkKeyDamage returns an error that completes the sentence "key X ...". Unlike checkKeyCell it does not make export escape a key.
func checkKeyDamage(key string) error {
	switch {
	case slices.Contains(nullMarkers, key):
		return errors.New("marks a missing value")
	case len(key) > 1 && key[0] == '"' && key[len(key)-1] == '"':
		return errors.New("includes its quotes, so it was probably quoted twice")
	case strings.Contains(strings.TrimSuffix(key, "?"), "?") && !strings.Contains(key, "="): // not a question or a URL's query
		return errors.New("has a question mark, which replaces a character that a file's encoding lacks; save the source as UTF-8")
	case dayMonthPattern.MatchString(key):
		return errors.New("was converted to a date by a spreadsheet; export the column from its source as text")
	case isASCII(key):
		return nil
	case isASCII(width.Fold.String(key)):
		return errors.New("has full-width characters in place of ASCII ones")
	}
	if original, err := charmap.Windows1252.NewEncoder().String(key); err == nil && utf8.ValidString(original) && leadBytePattern.MatchString(key) {
		return fmt.Errorf("looks like %s read in the wrong encoding; check --encoding, or export the source again", quoteCell(original))
	}
	return nil
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}
