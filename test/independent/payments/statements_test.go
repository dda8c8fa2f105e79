package payments

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	api "bunting.example/wqkv/api/wqkv/v1"
)

func convertChange(row *api.Change) Change {
	change := Change{Version: row.Version, Kind: row.Kind, Identity: row.IdempotencyKey + row.RequestId, Metadata: row.Metadata,
		Counterparty: row.Counterparty, Delta: row.Delta, Balance: row.GetBalance()}
	for _, leg := range row.Legs {
		change.Legs = append(change.Legs, KeyLeg{int(leg.LegIndex), leg.Counterparty, leg.Amount})
	}
	return change
}

// listChanges reads each page from a random node. It returns the changes and their times, oldest first.
func (w *workload) listChanges(request *api.ListChangesRequest) (changes []Change, times []*timestamppb.Timestamp) {
	for isFirstPage := true; isFirstPage || request.Cursor != ""; isFirstPage = false {
		var page api.ListChangesResponse
		w.invokeUntilAnswered(request, &page)
		request.Cursor = page.Cursor
		for _, row := range page.Changes {
			changes = append(changes, convertChange(row))
			times = append(times, row.Time)
		}
	}
	slices.Reverse(changes)
	slices.Reverse(times)
	return changes, times
}

// recordListing pages through a statement while its key changes.
func (w *workload) recordListing() {
	key := w.pickKey()
	listing, _ := w.listChanges(&api.ListChangesRequest{Key: key.Name, Limit: 20 + rand.N[uint32](100)})
	w.updateRecord(func() { key.Listings = append(key.Listings, listing) })
}

// recordPeriod lists the newest change of a period that has just ended.
func (w *workload) recordPeriod() {
	key := w.pickKey()
	period := Period{Interval: Interval{Start: w.getTime()}, EndTime: time.Now().Truncate(time.Millisecond)}
	var page api.ListChangesResponse
	_, answer := w.invoke(time.Second, &api.ListChangesRequest{Key: key.Name, EndTime: timestamppb.New(period.EndTime), Limit: 1}, &page)
	period.End = w.getTime()
	if answer.Code == "" && len(page.Changes) > 0 {
		period.LastVersion = page.Changes[0].Version
		w.updateRecord(func() { key.Periods = append(key.Periods, period) })
	}
}

// readStatementInTwoPeriods also requires that the periods before and from the time of one change have each change exactly once.
func (w *workload) readStatementInTwoPeriods(key string) (statement []Change, changeTimes []time.Time) {
	statement, times := w.listChanges(&api.ListChangesRequest{Key: key, Limit: 200})
	if len(statement) == 0 {
		return nil, nil
	}
	boundary := pickRandom(times...)
	if boundary.AsTime().After(time.Now()) { // Fast clocks have dated the change, and a listing would wait for that time.
		boundary = timestamppb.Now()
	}
	earlier, _ := w.listChanges(&api.ListChangesRequest{Key: key, EndTime: boundary})
	later, _ := w.listChanges(&api.ListChangesRequest{Key: key, StartTime: boundary})
	joined := slices.SortedFunc(slices.Values(slices.Concat(earlier, later)), func(a, b Change) int { return cmp.Compare(a.Version, b.Version) })
	if len(later) == 0 || !areEqualChanges(joined, statement) {
		w.t.Errorf("%s has %d changes before %v and %d from then on, which are not the %d of its statement", key, len(earlier), boundary.AsTime(), len(later), len(statement))
	}
	for _, timestamp := range times {
		changeTimes = append(changeTimes, timestamp.AsTime())
	}
	return statement, changeTimes
}
