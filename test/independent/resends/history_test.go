package resends

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
)

// clockTolerance covers the rounding of a change's time, and the bounds that a leader takes from its peers' clocks.
const clockTolerance = 500 * time.Millisecond

// writeName is an identity with its scope. A hold and its closing have the same.
type writeName struct{ key, identity string }

func (w *settledWrite) getName() writeName {
	return writeName{w.request.Key, w.request.IdempotencyKey + w.request.RequestID}
}

// getKind returns that of the change of an applied write's own key.
func (w *settledWrite) getKind() string {
	switch {
	case w.request.HoldTimeout > 0:
		return "hold"
	case w.request.Method == record.Transfer:
		return "transfer_out"
	}
	return strings.ToLower(string(w.request.Method))
}

// groupWrites returns the writes of each name, oldest first.
func (l *ledger) groupWrites() map[writeName][]settledWrite {
	groups := map[writeName][]settledWrite{}
	for _, write := range l.writes {
		groups[write.getName()] = append(groups[write.getName()], write)
	}
	return groups
}

// verifyLookups reads the states of a sample of the writes.
func (l *ledger) verifyLookups() {
	l.cluster.t.Helper()
	groups := l.groupWrites()
	l.runConcurrently(200, func(int) error {
		group := groups[l.writes[rand.N(len(l.writes))].getName()]
		first, last := group[0], group[len(group)-1]
		expectedState := cmp.Or(map[string]string{"hold": "held", "capture": "captured", "void": "voided"}[last.getKind()], "applied")
		if !last.outcome.Applied {
			expectedState = cmp.Or(map[string]string{"canceled": "canceled"}[last.outcome.Reason], "rejected")
		}
		request := &api.LookupRequest{Key: first.request.Key, IdempotencyKey: first.request.IdempotencyKey, RequestId: first.request.RequestID}
		if first.request.FirstSentUnixMs != 0 {
			request.FirstSentAt = timestamppb.New(time.UnixMilli(first.request.FirstSentUnixMs))
		}
		var response api.LookupResponse
		err := l.cluster.callUntilAnswered("KV/Lookup", request, &response)
		if err == nil && response.State != expectedState && (!l.allowsForgetting || response.State != "expired") {
			return fmt.Errorf("the Lookup of %+v got %v, expected the state %s", group, &response, expectedState)
		}
		return err
	})
}

// readStatement returns the changes of key, oldest first. It returns none if history is off.
func (c *testCluster) readStatement(key string) (changes []*api.Change, retainedSince time.Time, err error) {
	request := &api.ListChangesRequest{Key: key}
	for isFirstPage := true; isFirstPage || request.Cursor != ""; isFirstPage = false {
		var page api.ListChangesResponse
		err := c.callUntilAnswered("KV/ListChanges", request, &page)
		switch {
		case status.Code(err) == codes.FailedPrecondition && isFirstPage:
			return nil, time.Now(), nil
		case status.Code(err) == codes.FailedPrecondition: // Its remaining changes have expired.
			return c.readStatement(key)
		case err != nil:
			return nil, time.Time{}, err
		}
		request.Cursor = page.Cursor
		changes = append(changes, page.Changes...)
		retainedSince = page.RetainedSince.AsTime()
	}
	slices.Reverse(changes)
	return changes, retainedSince, nil
}

// verifyStatements requires that each adds up to its key's balance, and has one change for each applied write since retained_since.
func (l *ledger) verifyStatements(keys []string) (changeCount int) {
	l.cluster.t.Helper()
	groups := l.groupWrites()
	var count atomic.Int64
	l.runConcurrently(len(keys), func(index int) error {
		key := keys[index]
		changes, retainedSince, err := l.cluster.readStatement(key)
		count.Add(int64(len(changes)))
		kindsByName := map[writeName][]string{}
		for position, change := range changes {
			isLast := position == len(changes)-1
			if isLast && change.GetBalance() != l.balances[key] || !isLast && change.GetBalance()+changes[position+1].Delta != changes[position+1].GetBalance() {
				return fmt.Errorf("the statement of %s, whose balance is %d, does not add up at %v", key, l.balances[key], changes[position:min(position+2, len(changes))])
			}
			if change.Kind != "transfer_in" {
				name := writeName{key, change.IdempotencyKey + change.RequestId}
				kindsByName[name] = append(kindsByName[name], change.Kind)
			}
		}
		for name, group := range groups {
			if name.key != key {
				continue
			}
			var expectedKinds []string
			for _, write := range group {
				if write.outcome.Applied {
					expectedKinds = append(expectedKinds, write.getKind())
				}
			}
			kinds := kindsByName[name]
			if group[0].sentAt.Before(retainedSince.Add(clockTolerance)) {
				expectedKinds = expectedKinds[max(len(expectedKinds)-len(kinds), 0):]
			}
			if !slices.Equal(kinds, expectedKinds) {
				return fmt.Errorf("the statement of %s, complete from %v, has %q for %+v", key, retainedSince, kinds, group)
			}
		}
		return err
	})
	return int(count.Load())
}
