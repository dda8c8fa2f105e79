package importfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"bunting.example/wqkv/internal/core/command"
)

const maxDecimalPlaces = 18

// errText completes the sentence "value X ...".
var errText = errors.New("is not an integer; correct it or, to store text, pass --allow-text")

// AmountOptions say how text becomes a 64-bit integer. No step uses floating point.
type AmountOptions struct {
	// Required refuses any value that is not an amount. DecimalSeparator implies it.
	Required bool
	// DecimalSeparator, "." or ",", enables fractions, digit grouping and (negative) amounts.
	DecimalSeparator string
	// DecimalPlaces multiplies each amount by 10^DecimalPlaces: 2 converts 12.34 to 1234.
	DecimalPlaces int
}

func (o AmountOptions) validate() error {
	switch {
	case o.DecimalSeparator != "" && o.DecimalSeparator != "." && o.DecimalSeparator != ",":
		return fmt.Errorf(`--decimal-separator is %q, expected "." or ","`, o.DecimalSeparator)
	case o.DecimalPlaces < 0 || o.DecimalPlaces > maxDecimalPlaces:
		return fmt.Errorf("--decimal-places is %d, expected 0 to %d", o.DecimalPlaces, maxDecimalPlaces)
	case o.DecimalPlaces > 0 && o.DecimalSeparator == "":
		return errors.New("--decimal-places requires --decimal-separator")
	}
	return nil
}

func (o AmountOptions) isRequired() bool { return o.Required || o.DecimalSeparator != "" }

var (
	scientificPattern = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]*)?[eE][-+]?[0-9]+$`)
	signSuffixPattern = regexp.MustCompile(`(?i)[0-9]\pZ*(?:DR|CR)$`)
	// formattedNumberPattern matches digits with only signs, separators and a currency or unit around them.
	formattedNumberPattern = regexp.MustCompile(`^(?:[A-Z]{3}\pZ)?[-+−–('’="\p{Sc}\pZ]*[.,]?\p{Nd}[\p{Nd}.,'’_\pZ]*[-)%"\p{Sc}\pZ]*(?:\pZ(?:[A-Z]{3}|CR|DR))?$`)
	// amountPatterns capture the integer part and the fraction, by decimal separator.
	amountPatterns = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^([0-9]+|[1-9][0-9]{0,2}(?:[,'’\pZ][0-9]{2,3})*[,'’\pZ][0-9]{3})?(?:\.([0-9]+))?$`),
		",": regexp.MustCompile(`^([0-9]+|[1-9][0-9]{0,2}(?:[.'’\pZ][0-9]{3})+)?(?:,([0-9]+))?$`),
	}
)

// isCanonicalInteger reports whether text is an int64 in the one form that Add accepts.
func isCanonicalInteger(text string) bool {
	_, isBalance := command.ParseBalance([]byte(text))
	return isBalance
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// isZeroDash reports whether text is how accounting formats show zero.
func isZeroDash(text string) bool { return text == "-" || text == "–" || text == "—" }

// parseAmount returns the canonical form of an amount. The error completes the sentence "value X ...".
func (o AmountOptions) parseAmount(text string) (string, error) {
	text = strings.TrimSpace(text)
	if o.DecimalPlaces == 0 && isCanonicalInteger(text) {
		return text, nil
	}
	sign, magnitude := splitSign(text)
	digits, fraction := magnitude, ""
	switch {
	case text == "":
		return "", errors.New("is empty, expected an integer")
	case isZeroDash(text):
		return "0", nil
	case isDigits(magnitude):
	case scientificPattern.MatchString(text):
		return "", errors.New("is in scientific notation, which drops digits; export the column from its source as text")
	case signSuffixPattern.MatchString(text):
		return "", errors.New("has a debit or credit suffix; move it to a column of its own, and pass --sign-column")
	case !formattedNumberPattern.MatchString(text):
		return "", errText
	case strings.HasSuffix(text, "-"):
		return "", errors.New("has a trailing minus sign; put the sign before the number")
	case strings.ContainsFunc(text, func(character rune) bool { return character > '9' && unicode.IsDigit(character) }):
		return "", errors.New("has digits other than the ASCII digits 0 to 9")
	case o.DecimalSeparator == "":
		return "", errors.New("is a formatted number, expected a plain integer; for digit grouping or decimals pass --decimal-separator, and --decimal-places 2 to convert 12.34 to 1234")
	default:
		groups := amountPatterns[o.DecimalSeparator].FindStringSubmatch(magnitude)
		if groups == nil {
			return "", fmt.Errorf("is not a number with decimal separator %q, groups of three digits and no currency symbol", o.DecimalSeparator)
		}
		digits, fraction = "0"+strings.Map(keepDigit, groups[1]), strings.TrimRight(groups[2], "0")
	}
	if len(fraction) > o.DecimalPlaces {
		return "", fmt.Errorf("has more decimals than --decimal-places %d, and is not rounded", o.DecimalPlaces)
	}
	amount, err := strconv.ParseInt(sign+digits+fraction+strings.Repeat("0", o.DecimalPlaces-len(fraction)), 10, 64)
	if err != nil {
		return "", errors.New("is outside the range of a 64-bit integer")
	}
	return strconv.FormatInt(amount, 10), nil
}

func splitSign(text string) (sign, magnitude string) {
	if strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		return "-", text[1 : len(text)-1]
	}
	for _, minus := range []string{"-", "−"} {
		if magnitude, isNegative := strings.CutPrefix(text, minus); isNegative {
			return "-", magnitude
		}
	}
	return "", strings.TrimPrefix(text, "+")
}

func keepDigit(character rune) rune {
	if character < '0' || character > '9' {
		return -1
	}
	return character
}
