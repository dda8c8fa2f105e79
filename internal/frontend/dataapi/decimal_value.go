package dataapi

// A Put of "value": "1250" would replace a balance with three bytes, because JSON and tools such as grpcurl take
// the field as base64. A JSON request shows its text. From a tool only the bytes arrive, so they are encoded again.

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"regexp"
	"strings"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// decimalPattern matches the numbers that are also base64, in the standard or the URL alphabet.
var decimalPattern = regexp.MustCompile(`^[-+]?[0-9_]+([eE][-+]?[0-9]+)?$`)

// lineBreakRemover removes what the base64 decoder skips.
var lineBreakRemover = strings.NewReplacer("\r", "", "\n", "")

var errAmbiguousValue = errors.New(`value is base64, but this one is also a decimal number: ` +
	`use "balance" to store the number, or "binary_value" if it is base64`)

// mayBeDecimal saves other values the exact check: the base64 characters 0-9, + and - all start a byte of at least 0xd0.
func mayBeDecimal(value []byte) bool { return len(value) > 0 && value[0] >= 0xd0 }

// isDecodedDecimal reports whether value results from decoding some decimal number as base64, with or without padding.
func isDecodedDecimal(value []byte) bool {
	if !mayBeDecimal(value) {
		return false
	}
	// In the URL alphabet, the bytes 0xff of a small negative integer would pass as the separator "_".
	text := base64.RawStdEncoding.AppendEncode(nil, value)
	// A last group of one byte keeps only two bits of its last character, so every digit there returns as "w".
	last := &text[len(text)-1]
	if len(value)%3 == 1 && *last == 'w' {
		*last = '0'
	}
	return decimalPattern.Match(text)
}

// checkJSONRequest refuses a value whose text is a decimal number. message is decoded from encoded.
func checkJSONRequest(encoded []byte, message proto.Message) error {
	put, _ := message.(*wqkvv1.PutRequest)
	if resolve, ok := message.(*wqkvv1.ResolveRequest); ok {
		put = resolve.GetPut()
	}
	if !mayBeDecimal(put.GetValue()) {
		return nil
	}
	// The request has passed protojson, so only one of the two values is set.
	var text struct {
		Value string `json:"value"`
		Put   struct {
			Value string `json:"value"`
		} `json:"put"`
	}
	if err := json.Unmarshal(encoded, &text); err != nil {
		return err
	}
	if decimalPattern.MatchString(lineBreakRemover.Replace(text.Value + text.Put.Value)) {
		return errAmbiguousValue
	}
	// The text has decided, so isDecodedDecimal must not refuse "150=" for its equal bytes.
	if put.BinaryValue == nil {
		put.BinaryValue = put.Value
		put.Value = nil
	}
	return nil
}
