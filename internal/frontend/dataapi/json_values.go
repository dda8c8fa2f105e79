package dataapi

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

// appendReadResponse writes the JSON of the responses that carry many or large values, and reports
// whether message is one. protojson reflects on each field and scans base64 for characters to escape.
// TestReadResponsesMatchProtoJSON fails if one of these messages gains a field.
func appendReadResponse(encoded []byte, message proto.Message) (_ []byte, isReadResponse bool) {
	switch response := message.(type) {
	case *wqkvv1.GetResponse:
		encoded = strconv.AppendBool(append(encoded, `{"found":`...), response.Found)
		return appendValueFields(encoded, response), true
	case *wqkvv1.BatchGetResponse:
		encoded = appendArray(append(encoded, `{"results":`...), response.Results, func(encoded []byte, result *wqkvv1.BatchGetResult) []byte {
			return strconv.AppendBool(append(encoded, `,"found":`...), result.Found)
		})
		return append(encoded, '}'), true
	case *wqkvv1.ScanResponse:
		encoded = appendArray(append(encoded, `{"entries":`...), response.Entries, nil)
		return append(appendJSONString(append(encoded, `,"cursor":`...), response.Cursor), '}'), true
	case *wqkvv1.WatchResponse:
		return appendWatchResponse(encoded, response), true
	}
	return encoded, false
}

type versionedValue interface {
	GetValue() []byte
	GetVersion() uint64
}

type keyedValue interface {
	versionedValue
	GetKey() string
}

// appendArray calls appendFields, if it is not nil, between an element's key and its value.
func appendArray[Element keyedValue](encoded []byte, elements []Element, appendFields func([]byte, Element) []byte) []byte {
	const elementOverheadBytes = 96
	var sizeBytes int
	for _, element := range elements {
		sizeBytes += elementOverheadBytes + len(element.GetKey()) + base64.StdEncoding.EncodedLen(len(element.GetValue()))
	}
	encoded = append(slices.Grow(encoded, sizeBytes), '[')
	for index, element := range elements {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = appendJSONString(append(encoded, `{"key":`...), element.GetKey())
		if appendFields != nil {
			encoded = appendFields(encoded, element)
		}
		encoded = appendValueFields(encoded, element)
	}
	return append(encoded, ']')
}

// appendValueFields also closes the object. The text of a balance is the value.
func appendValueFields(encoded []byte, message versionedValue) []byte {
	encoded = base64.StdEncoding.AppendEncode(append(encoded, `,"value":"`...), message.GetValue())
	encoded = strconv.AppendUint(append(encoded, `","version":"`...), message.GetVersion(), 10)
	if _, ok := command.ParseBalance(message.GetValue()); ok {
		encoded = append(append(encoded, `","balance":"`...), message.GetValue()...)
	}
	return append(encoded, `"}`...)
}

// appendJSONString requires valid UTF-8, which every stored key is.
func appendJSONString(encoded []byte, text string) []byte {
	encoded = append(encoded, '"')
	for _, character := range []byte(text) {
		if needsJSONEscape(character) {
			encoded = fmt.Appendf(encoded, `\u%04x`, character)
		} else {
			encoded = append(encoded, character)
		}
	}
	return append(encoded, '"')
}
