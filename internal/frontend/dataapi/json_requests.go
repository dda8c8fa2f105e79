package dataapi

import (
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

// mayBeDecimal saves other values the second parse: the base64 characters 0-9, + and - all start a byte of at least 0xd0.
func mayBeDecimal(put *wqkvv1.PutRequest) bool {
	return len(put.GetValue()) > 0 && put.Value[0] >= 0xd0
}

// checkJSONRequest refuses a Put of "value": "1250", which would replace a balance with three bytes. message is decoded from encoded.
func checkJSONRequest(encoded []byte, message proto.Message) error {
	if put, isPut := message.(*wqkvv1.PutRequest); !isPut || !mayBeDecimal(put) {
		return nil
	}
	var text struct {
		Value string `json:"value"`
	}
	if err := json.Unmarshal(encoded, &text); err != nil {
		return err
	}
	if decimalPattern.MatchString(lineBreakRemover.Replace(text.Value)) {
		return errAmbiguousValue
	}
	return nil
}
