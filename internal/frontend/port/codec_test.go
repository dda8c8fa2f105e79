package port

import (
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestNestedNullIsRefused(t *testing.T) {
	err := JSONCodec{}.Unmarshal([]byte(`{"key": "k", "members": [{"node": "n1", "votes": null}]}`), new(wqkvv1.ReweightRequest))
	if err == nil || !strings.Contains(err.Error(), "members/0/votes is null") {
		t.Errorf("error is %v, expected it to name members/0/votes", err)
	}
}
