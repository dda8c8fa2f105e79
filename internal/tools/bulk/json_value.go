package bulk

import "unicode/utf8"

// JSONValue contains a value as text if it is UTF-8, and otherwise in base64.
type JSONValue struct {
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

// BuildJSONValue returns the form of value in exports and command output.
func BuildJSONValue(value []byte) JSONValue {
	if utf8.Valid(value) {
		return JSONValue{Value: new(string(value))}
	}
	return JSONValue{ValueBase64: value}
}
