package payments

import (
	"reflect"
	"slices"
	"strings"
)

const snapshotKind = "snapshot"

func areEqualChanges(a, b []Change) bool {
	return slices.EqualFunc(a, b, func(a, b Change) bool { return reflect.DeepEqual(a, b) })
}

// checkPeriods exempts a period after which most clocks were wrong, since a large step back reopens it.
func (c *checker) checkPeriods(key *Key) {
	for _, period := range key.Periods {
		for index, change := range key.Statement {
			isMissing := change.Version > period.LastVersion && key.ChangeTimes[index].Before(period.EndTime)
			if isMissing && !c.hasWrongClocks(Interval{period.Start, never}) {
				c.report(PeriodsAreFinal, "%+v of %s lacks %+v from %v", period, key.Name, change, key.ChangeTimes[index])
				break
			}
		}
	}
}

func (c *checker) checkListings(key *Key) {
	for _, listing := range key.Listings {
		if len(listing) == 0 || !areEqualChanges(listing, key.Statement[:min(len(listing), len(key.Statement))]) {
			c.report(ListingsHaveNoGap, "a listing of %s with %d changes is not the start of its statement: %+v", key.Name, len(listing), listing)
		}
	}
}

// checkFeed requires that the stored changes of key are the end of its statement, from early enough.
func (c *checker) checkFeed(feed *Feed, key *Key) {
	stored := feed.Stored[key.Name]
	if !strings.HasPrefix(key.Name, feed.Prefix) {
		if len(stored) > 0 {
			c.report(FeedsHaveNoGap, "%s has %s, which lacks its prefix %q", feed.Name, key.Name, feed.Prefix)
		}
		return
	}
	isSnapshot := func(change Change) bool { return change.Kind == snapshotKind }
	changes := slices.DeleteFunc(slices.Clone(stored), isSnapshot)
	// The first change of a statement creates its key, which precedes every feed.
	skippedCount := len(key.Statement) - len(changes)
	if skippedCount < 1 || !areEqualChanges(changes, key.Statement[skippedCount:]) {
		c.report(FeedsHaveNoGap, "the %d changes of %s in %s are not the end of its statement of %d: %+v", len(changes), key.Name, feed.Name, len(key.Statement), changes)
		return
	}
	lastSkipped := c.timelines[key.Name][skippedCount-1]
	if lastSkipped.startedAt > feed.StartedAt {
		c.report(FeedsHaveNoGap, "%s, which started at %v, lacks %+v of %s from %v", feed.Name, feed.StartedAt, lastSkipped.Change, key.Name, lastSkipped.startedAt)
	}
	if feed.ExportedBalances != nil && feed.ExportedBalances[key.Name] != lastSkipped.balance {
		c.report(FeedsHaveNoGap, "%s has %d in the export, but %s continues after %+v", key.Name, feed.ExportedBalances[key.Name], feed.Name, lastSkipped.Change)
	}
	switch index := slices.IndexFunc(stored, isSnapshot); {
	case feed.WithSnapshot != (len(stored) == len(changes)+1) || len(stored) > len(changes)+1:
		c.report(FeedsHaveNoGap, "%s has %d snapshots of %s", feed.Name, len(stored)-len(changes), key.Name)
	case index >= 0 && stored[index].Balance != key.Statement[skippedCount-1+index].Balance:
		c.report(FeedsHaveNoGap, "%s has %+v of %s after %+v", feed.Name, stored[index], key.Name, key.Statement[skippedCount-1+index])
	}
	for _, change := range feed.Discarded[key.Name] {
		if !isSnapshot(change) && !slices.ContainsFunc(changes, func(committed Change) bool { return reflect.DeepEqual(committed, change) }) {
			c.report(FeedsHaveNoGap, "%s delivered %+v of %s once, and never again", feed.Name, change, key.Name)
		}
	}
}
