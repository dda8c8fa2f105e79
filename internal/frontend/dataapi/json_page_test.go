package dataapi

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

// requireSmallJSONPages lists all pages of a method, and expects each of expectedCount keys or changes once.
func (f *fixture) requireSmallJSONPages(t *testing.T, methodName, fields string, expectedCount int) {
	type element struct{ Key, Version string }
	var page struct {
		Entries, Changes []element
		Cursor           string
	}
	seen := map[element]bool{}
	for isFirst := true; isFirst || page.Cursor != ""; isFirst = false {
		request := strings.NewReader(fmt.Sprintf(`{%s, "cursor": %q}`, fields, page.Cursor))
		response, err := f.httpClient.Post(f.url+formatProcedure(methodName), "application/json", request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != http.StatusOK || len(body) >= 4<<20 {
			t.Fatalf("the page has %d bytes and the error %v, expected less than 4 MiB: %.200s", len(body), err, body)
		}
		requireNoError(t, json.Unmarshal(body, &page))
		for _, listed := range slices.Concat(page.Entries, page.Changes) {
			if seen[listed] {
				t.Fatalf("%+v is listed twice", listed)
			}
			seen[listed] = true
		}
	}
	if len(seen) != expectedCount {
		t.Errorf("the pages have %d elements, expected %d", len(seen), expectedCount)
	}
}

func TestJSONScanPagesAreBelow4MiB(t *testing.T) {
	t.Parallel()
	f := newFixture(t, security.RoleRead)
	const keyCount = 2000
	for index := range keyCount {
		f.cluster.Apply(command.Command{Kind: command.Put, Key: fmt.Append(nil, strings.Repeat(`"`, 500), index), Value: []byte("1")})
	}
	f.requireSmallJSONPages(t, "Scan", `"limit": 10000`, keyCount)
}

func TestJSONChangePagesAreBelow4MiB(t *testing.T) {
	t.Parallel()
	f := newFixture(t, security.RoleRead)
	const changeCount = 1000
	text := []byte(strings.Repeat("\x01", command.MaxKeyBytes))
	for _, node := range f.cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			_ = request.Decode(call.Request.Body)
			arguments := request.GetListChanges()
			var changes []byte
			next := arguments.Cursor
			for count := 0; count < arguments.Limit && next.BeforePosition < changeCount; count++ {
				next.BeforePosition++
				changes = (&command.Change{Key: text, Counterparty: text, Version: next.BeforePosition}).AppendTo(changes)
			}
			if next.BeforePosition == changeCount {
				next = command.ChangeCursor{}
			}
			call.Reply(command.Result{Value: command.EncodeChangePage(changes, next, 0)})
		})
	}
	f.requireSmallJSONPages(t, "ListChanges", `"key": "k", "limit": 1000`, changeCount)
}

func TestJSONSizesAreUpperBounds(t *testing.T) {
	change := convertChanges([]command.Change{{
		Version: math.MaxUint64, Delta: math.MinInt64, HasBalance: true, Balance: math.MinInt64, Value: []byte{}, TimeMs: 1,
		Legs: slices.Repeat([]command.KeyLeg{{Index: command.MaxLegs - 1, Amount: math.MinInt64}}, command.MaxLegs),
	}})[0]
	encoded, err := jsonCodec.Marshal(change)
	if err != nil || len(encoded) >= measureJSONChange(change) {
		t.Errorf("a change has %d bytes and the error %v, expected less than %d", len(encoded), err, measureJSONChange(change))
	}
	entry := command.ScanEntry{Value: fmt.Append(nil, int64(math.MinInt64))}
	encoded = appendArray(nil, []*wqkvv1.Entry{{Value: entry.Value, Version: math.MaxUint64}}, nil)
	if len(encoded) >= measureJSONEntry(entry) {
		t.Errorf("an entry has %d bytes, expected less than %d", len(encoded), measureJSONEntry(entry))
	}
}
