package importfile

// A CSV cell has no type, and a spreadsheet rewrites whatever resembles a number, a
// date or a formula. Import refuses cells that show signs of that. Export escapes every
// cell that a spreadsheet would rewrite or that import would refuse, so it round-trips.

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxExactKeyDigits is the length up to which a spreadsheet saves a number without an exponent.
const maxExactKeyDigits = 11

var (
	// reformattedKeyPattern spares 1.100 and 12e34, which are usual as an account code and as a hexadecimal ID.
	reformattedKeyPattern = regexp.MustCompile(`^([0-9]+[.,]0+|[0-9]{1,3}((,[0-9]{2})*([,'’\pZ][0-9]{3})+([.,]0+)?|(\.[0-9]{3})+(\.[0-9]{3}|,0+))|[0-9]+([.,][0-9]+[eE][-+]?|[eE][-+])[0-9]+)$`)
	missingValuePattern   = regexp.MustCompile(`(?i)^(#[A-Z/0]+[!?]|#N/A|#+|N/?A|NaN|null|none|[-–—])$`)
	// convertedWordPattern matches text that starts with a letter and still becomes a date or a Boolean.
	convertedWordPattern = regexp.MustCompile(`(?i)^(true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/., ]*[0-9][-/., 0-9:]*)$`)
)

var errReformattedKey = errors.New("was reformatted as a number (scientific notation, decimals or digit grouping); " +
	"export the column from its source as text or, if the key is right, pass --accept-keys")

func isInvisible(character rune) bool { return character == ' ' || !strconv.IsPrint(character) }

func isSpaceLookalike(character rune) bool {
	return character > unicode.MaxASCII && (unicode.Is(unicode.Zs, character) || strings.ContainsRune("\u200b\u2060\ufeff", character))
}

// hasHiddenCharacter reports whether text has a character without a glyph. Joiners and variation
// selectors are part of the spelling after an emoji or a letter of a script such as Persian.
func hasHiddenCharacter(text string) bool {
	previous := ' '
	for index, character := range text {
		if character > unicode.MaxASCII && unicode.In(character, unicode.Cf, unicode.Zl, unicode.Zp, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			canBeModified := previous > unicode.MaxASCII && !unicode.In(previous, unicode.Latin, unicode.Greek, unicode.Cyrillic)
			isKeycapEmoji := strings.HasPrefix(text[index:], "\ufe0f\u20e3")
			if !isKeycapEmoji && (!canBeModified || !unicode.In(character, unicode.Join_Control, unicode.Variation_Selector)) {
				return true
			}
		}
		previous = character
	}
	return false
}

func isNoLetter(character rune) bool { return !unicode.IsLetter(character) }

// checkKeyCell returns an error, which completes the sentence "key X ...", if cell is probably not the intended key.
func checkKeyCell(cell string) error {
	switch {
	case cell == "":
		return nil // refused with the other limits
	case strings.TrimFunc(cell, isInvisible) != cell:
		return errors.New("starts or ends with a space or an invisible character")
	case strings.ContainsFunc(cell, isSpaceLookalike):
		return errors.New("contains a no-break or zero-width space")
	case hasHiddenCharacter(cell):
		return errors.New("contains an invisible character, so it differs from the same key as typed")
	case !norm.NFC.IsNormalString(cell):
		return errors.New("is not in Unicode normalization form C, so it differs from the same key as typed")
	case cell[0] == '\'' || cell[0] == '=':
		return errors.New("starts with a spreadsheet's text marker or formula sign")
	case cell[0] == '#' && missingValuePattern.MatchString(cell):
		return errors.New("is a spreadsheet's error marker")
	case strings.Trim(cell, "-–—") == "":
		return errors.New("is a placeholder; delete the row")
	case isDigits(cell[:1]) && !isDigits(cell) && reformattedKeyPattern.MatchString(cell) && net.ParseIP(cell) == nil:
		return errReformattedKey
	case strings.ContainsFunc(cell, unicode.IsControl):
		return errors.New("contains a line break or another control character")
	case strings.HasPrefix(cell, "# ") || strings.HasPrefix(cell, "// "):
		return errors.New("starts like a comment; delete the row")
	}
	return nil
}

// isReportLabel reports whether cell marks a repeated header, a trailer or a total row.
func isReportLabel(cell string) bool { return strings.EqualFold(cell, "key") || isSummaryLabel(cell) }

// parseValueCell returns the value of a cell: the canonical form of an amount, or else the text itself.
func parseValueCell(cell string, amounts AmountOptions) (string, error) {
	trimmed := strings.TrimSpace(cell)
	switch {
	case amounts.isRequired():
		return amounts.parseAmount(cell)
	case isCanonicalInteger(trimmed):
		return trimmed, nil
	case isDigits(strings.TrimPrefix(trimmed, "-")) && strings.HasPrefix(strings.TrimPrefix(trimmed, "-"), "0"):
		return "", errors.New("has leading zeros, so it could be an amount or a code; pass --integers if all values are amounts")
	case trimmed == "" || scientificPattern.MatchString(trimmed) || formattedNumberPattern.MatchString(trimmed):
		return amounts.parseAmount(cell)
	}
	return cell, nil
}

// isPlainText reports whether a spreadsheet, in any locale, reads text as one unchanged text cell.
func isPlainText(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return (unicode.IsLetter(first) || strings.ContainsRune("{[_/", first)) && !strings.HasSuffix(text, " ") &&
		!strings.ContainsFunc(text, needsPercentEncoding) && !convertedWordPattern.MatchString(text)
}

// needsPercentEncoding includes the semicolon, at which some locales start a new cell.
func needsPercentEncoding(character rune) bool {
	return character == ';' || character == utf8.RuneError || !strconv.IsPrint(character)
}

func isPlainKey(key string) bool {
	isShortNumber := len(key) <= maxExactKeyDigits && isDigits(key) && isCanonicalInteger(key)
	return isShortNumber || isPlainText(key) && checkKeyCell(key) == nil && !isReportLabel(key)
}

func isPlainValue(value string) bool {
	if isCanonicalInteger(value) {
		return true
	}
	parsed, err := parseValueCell(value, AmountOptions{})
	return err == nil && parsed == value && isPlainText(value) && !missingValuePattern.MatchString(value)
}

// escapeCell returns an apostrophe, which makes a spreadsheet treat the cell as text, and then percent-encoded text.
func escapeCell(text string) string {
	escaped := []byte{'\''}
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if needsPercentEncoding(character) || character == '%' || character == '\'' || text == " " {
			for _, encodedByte := range []byte(text[:size]) {
				escaped = fmt.Appendf(escaped, "%%%02X", encodedByte)
			}
		} else {
			escaped = append(escaped, text[:size]...)
		}
		text = text[size:]
	}
	return string(escaped)
}

// unescapeCell reverses escapeCell. The apostrophe is optional, because some spreadsheets remove it.
func unescapeCell(cell string) (string, error) {
	text, err := url.PathUnescape(strings.TrimPrefix(cell, "'"))
	if err != nil {
		return "", errors.New("is marked as escaped, but is not valid percent-encoding")
	}
	return text, nil
}

// quoteCell returns the start of a cell for an error message.
func quoteCell(cell string) string { return fmt.Sprintf("%.60q", cell) }
