package server

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// listTextRequests returns, for each string that message can contain, the JSON in which only that string is set, to text.
func listTextRequests(message protoreflect.MessageDescriptor, text string) (requests []string) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		var values []string
		switch {
		case field.IsMap() && field.MapValue().Kind() == protoreflect.MessageKind:
			values = []string{fmt.Sprintf(`{%q: "1s"}`, text)}
		case field.IsMap():
			values = []string{fmt.Sprintf(`{%q: %[1]q}`, text)}
		case field.Kind() == protoreflect.StringKind:
			values = []string{fmt.Sprintf("%q", text)}
		case field.Kind() == protoreflect.MessageKind:
			values = listTextRequests(field.Message(), text)
		}
		for _, value := range values {
			if field.IsList() {
				value = "[" + value + "]"
			}
			requests = append(requests, fmt.Sprintf(`{%q: %s}`, field.Name(), value))
		}
	}
	return requests
}

func TestNoErrorQuotesALongStringField(t *testing.T) {
	node, text := initCluster(t, startNodes(t, 5))[0], strings.Repeat("x ", 100_000)
	errorCount := 0
	for _, name := range []protoreflect.FullName{"wqkv.v1.Admin", "wqkv.v1.Snapshots", "wqkv.v1.KV"} {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
		requireNoError(t, err)
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			method := methods.Get(index)
			for _, request := range listTextRequests(method.Input(), text) {
				_, body := node.sendHTTP(t, fmt.Sprintf("/%s/%s", name, method.Name()), request, nil)
				if len(body) > 4<<10 {
					t.Errorf("%s answered %.40s with %d bytes, expected at most 4 KiB", method.FullName(), request, len(body))
				}
				var failure struct{ Code string }
				if json.Unmarshal([]byte(body), &failure) == nil && failure.Code == "invalid_argument" {
					errorCount++
				}
			}
		}
	}
	if errorCount < 20 {
		t.Errorf("%d requests got invalid_argument, expected at least 20", errorCount)
	}
}
