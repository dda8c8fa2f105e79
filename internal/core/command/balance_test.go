package command

import (
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

// Old log entries replay only if ParseBalance accepts exactly what strconv writes.
func TestParseBalanceAcceptsOnlyCanonicalDecimals(t *testing.T) {
	verify := func(t interface{ Fatalf(string, ...any) }, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		isExpectedValid := err == nil && strconv.FormatInt(expected, 10) == text
		if !isExpectedValid {
			expected = 0
		}
		if balance, isValid := ParseBalance([]byte(text)); balance != expected || isValid != isExpectedValid {
			t.Fatalf("ParseBalance(%q) = %d, %t; expected %d, %t", text, balance, isValid, expected, isExpectedValid)
		}
	}
	for _, text := range []string{
		"", "-", "0", "-0", "00", "-01", "+1", "1_0", "/", ":", "9223372036854775807", "9223372036854775808",
		"-9223372036854775808", "-9223372036854775809", "9999999999999999999", "18446744073709551617",
	} {
		verify(t, text)
	}
	rapid.Check(t, func(t *rapid.T) { verify(t, rapid.StringMatching(`[-+ ]?[0-9]{0,21}[./:]?`).Draw(t, "text")) })
}
