package bulk

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

func TestEscapedJSONIsPrintableAndKeepsItsValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.String().Draw(t, "text") + "é\u007f\u009b\u202e\u2066\U000e0041"
		encoded, err := json.Marshal(text)
		if err != nil {
			t.Fatal(err)
		}
		escaped := string(EscapeJSON(encoded))
		var decoded string
		err = json.Unmarshal([]byte(escaped), &decoded)
		isPrintable := !strings.ContainsFunc(escaped, func(character rune) bool { return !strconv.IsPrint(character) })
		if err != nil || decoded != text || !isPrintable || !strings.Contains(escaped, "é") {
			t.Fatalf("%q is escaped as %q, which decodes to %q with the error %v", text, escaped, decoded, err)
		}
	})
}
