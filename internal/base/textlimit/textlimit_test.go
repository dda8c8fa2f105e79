package textlimit

import "testing"

func TestTruncateKeepsBothEndsAndWholeCharacters(t *testing.T) {
	for text, expected := range map[string]string{
		"":        "",
		"abcdef":  "abcdef",
		"abcdefg": "abc (1 bytes truncated) efg",
		"ééééé":   "é (6 bytes truncated) é",
	} {
		if actual := Truncate(text, 6); actual != expected {
			t.Errorf("Truncate(%q, 6) is %q, expected %q", text, actual, expected)
		}
	}
}
