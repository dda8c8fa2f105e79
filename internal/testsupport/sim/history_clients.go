package sim

// Clients page through statements under every fault. A listing must start at or after the key's last record that was
// committed before its call, have each earlier one in turn, and end only where the shard retains no more.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router/core"
)

const (
	// historyPercent of the seeds have history.
	historyPercent = 80
	// longHistoryRetention outlasts every run.
	longHistoryRetention = time.Hour
	statementInterval    = 150 * millisecond
)

var historyChange = fault{"history_retention changed", func(c *cluster) {
	// Most shards see only the second of two maps.
	if c.drawPercent(25) {
		c.setHistoryRetention(pick(c.random, 0, 0, shortRetention))
	}
	c.setHistoryRetention(pick(c.random, 0, shortRetention, longHistoryRetention, longHistoryRetention))
}}

// configureHistory follows configureArchive.
func (c *cluster) configureHistory(s *scenario) {
	s.historyRetention = pick(c.random, shortRetention, longHistoryRetention, longHistoryRetention)
	if s.protocolVersion == 0 {
		s.settings.HistoryRetention = s.historyRetention
	}
	if c.drawPercent(20) {
		s.faults = append(s.faults, historyChange)
	}
}

func (c *cluster) setHistoryRetention(retention time.Duration) {
	if c.clusterMap.Supports(protocol.Version5) {
		isTurnedOff := retention == 0 && c.clusterMap.HistoryRetention != 0
		c.historyRetention = retention
		c.changeSetting("history_retention", placement.FormatHistoryRetention(retention))
		if isTurnedOff {
			c.historyOffRevisions = append(c.historyOffRevisions, c.clusterMap.Revision)
		}
	}
}

// hasTurnedHistoryOff reports that the operator has done so in a revision of the settings after previous, and up to last.
func (c *cluster) hasTurnedHistoryOff(previous, last uint64) bool {
	return slices.ContainsFunc(c.historyOffRevisions, func(revision uint64) bool { return previous < revision && revision <= last })
}

// drawMetadata gives most writes of a cluster with history their own, and the text of their idempotency key.
func (c *cluster) drawMetadata(write *command.Command, target *key) {
	if c.historyRetention != 0 && target.resolvesWrites() && c.drawPercent(70) {
		write.Metadata = fmt.Append(nil, "m", c.takeTimestamp())
		write.AnnotateIdentity()
	}
}

func (c *cluster) startHistoryClients() {
	if c.historyRetention != 0 {
		c.scheduleStatement()
		c.startConsumers()
	}
}

// scheduleStatement also turns history on after an upgrade.
func (c *cluster) scheduleStatement() {
	c.schedule(c.drawDuration(2*statementInterval), func() {
		if c.areClientsStopped {
			return
		}
		target := pick(c.random, c.keys...)
		if c.clusterMap.HistoryRetention != c.historyRetention {
			c.setHistoryRetention(c.historyRetention)
		} else if target.resolvesWrites() {
			for range 4 {
				c.schedule(c.drawDuration(statementInterval), func() { c.listPeriod(target) })
			}
			c.readStatement(c.newListing(target, pick(c.random, 1, 3, 20, 1000)))
		}
		c.scheduleStatement()
	})
}

// listing is one statement, through all its pages.
type listing struct {
	key     *key
	request command.ListChangesArguments
	// nextIndex is that of the next expected record in key.records. Until isStarted, a later one may come first.
	nextIndex int
	isStarted bool
	// isFinished follows the last page or a final refusal.
	isFinished bool
	// isRequired makes the client retry until then.
	isRequired bool
}

func (c *cluster) newListing(target *key, limit int) *listing {
	return &listing{key: target, request: command.ListChangesArguments{Limit: limit, EndMs: math.MaxInt64}, nextIndex: len(target.records) - 1}
}

func (c *cluster) readStatement(current *listing) {
	wasOff := !current.key.shard.store.GetHistory().IsEnabled()
	startPosition := current.key.shard.store.GetHistory().GetStart().Position
	onResult := func(result *command.Result) {
		records := current.key.shard.store.GetHistory()
		switch {
		case result.Status == command.StatusOK:
			c.checkPage(current, result.Value)
		// Turning history on and off moves its start.
		case result.Refusal == command.RefusalHistoryOff && !wasOff && records.GetStart().Position == startPosition:
			failf("a statement of %s was refused, although history is on", current.key.name)
		case result.Refusal == command.RefusalCursorExpired && !current.hasLostRecords():
			failf("the cursor %+v of %s was refused, although its records are retained", current.request.Cursor, current.key.name)
		case result.Status == command.StatusExpired:
			current.isFinished = true
		}
		if !current.isFinished && (current.isRequired || !c.areClientsStopped && (result.Status == command.StatusOK || c.drawPercent(70))) {
			c.schedule(c.drawDuration(pick(c.random, millisecond, 20*millisecond)), func() { c.readStatement(current) })
		}
	}
	c.sendHistoryRead(current.key, current.request.BuildCommand(current.key.name), current.isRequired, onResult)
}

// sendHistoryRead sends request to any replica, or through a router. With needsRouter, onResult is certain to be called.
func (c *cluster) sendHistoryRead(target *key, request command.Command, needsRouter bool, onResult func(*command.Result)) {
	sent := c.newCheckedOperation(target, request, func(*command.Result) {})
	if len(c.routers) == 0 || !needsRouter && c.drawPercent(50) {
		c.sendAttempt(sent, pick(c.random, c.nodes...), onResult)
		return
	}
	// The callers of equal requests share the first, whose answers only onResult checks.
	if c.routedWrites[string(sent.body)] == nil {
		c.routedWrites[string(sent.body)] = sent
	}
	r := pick(c.random, c.routers...)
	r.core.Submit(target.shard.id, &sent.command, core.Options{Timeout: time.Second, CanRelay: true}, r.readClock(), onResult)
}

// hasLostRecords reports whether the shard has removed any record that its first page may have covered.
func (l *listing) hasLostRecords() bool {
	records := l.key.shard.store.GetHistory()
	return l.request.Cursor.BeforePosition-1 <= records.GetStart().Position || records.GetRetainedSinceMs() > l.request.Cursor.RetainedSinceMs
}

func (c *cluster) checkPage(current *listing, encoded []byte) {
	page, err := command.DecodeChangePage(encoded)
	requireNoError("decode a page", err)
	records := current.key.records
	for _, change := range page.Changes {
		isListed := func(record *loggedChange) bool { return record.isListedAs(&change) }
		if !current.isStarted {
			current.isStarted = true
			current.nextIndex = max(current.nextIndex, slices.IndexFunc(records, isListed))
		}
		if current.nextIndex < 0 || !isListed(records[current.nextIndex]) {
			failf("a statement of %s has %+v, expected its record %d of %d", current.key.name, change, current.nextIndex+1, len(records))
		}
		current.nextIndex--
	}
	c.count("history: page")
	current.request.Cursor = page.Next
	current.isFinished = page.Next.IsZero()
	if !current.isFinished || current.nextIndex < 0 {
		return
	}
	omitted := records[current.nextIndex]
	if omitted.Position > current.key.shard.store.GetHistory().GetStart().Position || omitted.TimeMs >= page.RetainedSinceMs {
		failf("a statement of %s ends before the record %+v, with retained_since %d", current.key.name, omitted.Record, page.RetainedSinceMs)
	}
	c.count("history: statement ends at retained_since")
}

// runHistoryPhase follows the convergence. It requires every statement, the whole feed, and the end of a short retention.
func (c *cluster) runHistoryPhase() {
	var listings []*listing
	for _, target := range c.keys {
		if len(target.records) > 0 {
			required := c.newListing(target, 50)
			required.isRequired = true
			c.readStatement(required)
			listings = append(listings, required)
		}
	}
	c.runUntil(progressTimeout, func() string {
		if slices.ContainsFunc(listings, func(required *listing) bool { return !required.isFinished }) {
			return "the healed cluster does not finish a statement"
		}
		return ""
	})
	c.drainConsumers()
	for _, shard := range c.shards[1:] {
		view := shard.store.OpenView()
		shard.checkFeedFromSnapshot(view)
		view.Release()
	}
	if c.clusterMap.HistoryRetention == shortRetention && c.drawPercent(50) {
		c.runUntil(progressTimeout, c.findUnexpiredRecord)
		c.runUntil(progressTimeout, c.findArchiveObstacle)
		c.count("history: all records expired")
	}
}

func (c *cluster) findUnexpiredRecord() string {
	for _, shard := range c.shards {
		records := shard.store.GetHistory()
		if records.GetStart() != records.GetEnd() {
			return fmt.Sprintf("shard %d keeps history beyond its retention", shard.id)
		}
	}
	return ""
}

// findUnfinishedHistory is findUnfinishedFile for the tails of history.
func (o *shardOracle) findUnfinishedHistory(leader *process) string {
	records := o.store.GetHistory()
	if records.GetFrozenTail() != nil || records.GetTailBytes() >= leader.options.Archive.HistoryTailFactor*leader.options.Archive.TailBytes {
		return fmt.Sprintf("shard %d has a tail of history that is frozen or due, with %d bytes", o.id, records.GetTailBytes())
	}
	return ""
}
