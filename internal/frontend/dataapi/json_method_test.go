package dataapi

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func FuzzPlainGetMatchesProtoJSON(f *testing.F) {
	for _, body := range []string{`{"key":"a/1"}`, `{"key": ""}`, `{"key":"}`, `{"key":"a\u0041"}`, `{"key":"a","key":"b"}`, "{\"key\":\"\xff\"}", "{\"key\":\"\n\"}"} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		key, expected := parsePlainGet(body), new(wqkvv1.GetRequest)
		if err := jsonCodec.Unmarshal(body, expected); key != nil && (err != nil || string(key) != expected.Key) {
			t.Errorf("%q has the key %q, but protojson returns %q and error %v", body, key, expected.Key, err)
		}
	})
}
