package dataapi

import (
	"encoding/base64"
	"strconv"
	"testing"
)

func TestDecodedAmountsAreRecognized(t *testing.T) {
	texts := []string{"1e10", "+125", "9223372036854775807", "-9223372036854775808"}
	for amount := -20_000; amount <= 200_000; amount++ {
		texts = append(texts, strconv.Itoa(amount))
	}
	for _, text := range texts {
		for _, encoding := range []*base64.Encoding{base64.RawStdEncoding, base64.RawURLEncoding} {
			if value, err := encoding.DecodeString(text); err == nil && !isDecodedDecimal(value) {
				t.Fatalf("the bytes %x of %q are not recognized", value, text)
			}
		}
	}
	for _, value := range []string{"", "1250", "-1", "привет", "שלום", "\xff\xff\xff", "\xd7\xff\xff\xff", "\xd7\x6e\x74\x00"} {
		if isDecodedDecimal([]byte(value)) {
			t.Errorf("%q is taken for a decoded number", value)
		}
	}
}
