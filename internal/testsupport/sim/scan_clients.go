package sim

// A client pages through a shard under every fault. A page must have each key of its prefix and range of hashes as a Get would return it.

import (
	"bytes"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/keymodel"
)

const (
	scanSeedInterval = 10
	scanSeedOffset   = 6
	// maxScanPause is the longest time between the starts of two scans.
	maxScanPause = 40 * time.Millisecond
)

func isScanSeed(seed uint64) bool {
	return seed >= firstExtendedSeed && seed%scanSeedInterval == scanSeedOffset
}

func (c *cluster) scheduleScan() {
	c.schedule(c.drawDuration(maxScanPause), func() {
		if c.areClientsStopped {
			return
		}
		target := pick(c.random, c.keys...)
		prefix := pick(c.random, nil, target.name[:1], target.name)
		c.readScanPage(&key{name: prefix, hash: command.HashKey(prefix), shard: target.shard}, command.ScanArguments{Limit: pick[uint32](c.random, 1, 2, 100)})
		c.scheduleScan()
	})
}

// readScanPage continues on a random node after each page, and ends at the first error.
func (c *cluster) readScanPage(prefix *key, arguments command.ScanArguments) {
	oldestStates := map[*key]int{}
	for _, stored := range c.keys {
		oldestStates[stored] = len(stored.states) - 1
	}
	sent := c.newCheckedOperation(prefix, command.Command{Kind: command.Scan, Scan: arguments}, func(*command.Result) {})
	c.sendAttempt(sent, pick(c.random, c.nodes...), func(result *command.Result) {
		if result.Status != command.StatusOK {
			return
		}
		var page command.ScanPage
		requireNoError("decode a page of a Scan", page.Decode(result.Value))
		c.checkScanPage(prefix, arguments.Cursor, &page, oldestStates)
		if !page.Done && !c.areClientsStopped {
			c.count("scan: further page")
			arguments.Cursor = page.NextCursor
			c.schedule(c.drawDuration(5*millisecond), func() { c.readScanPage(prefix, arguments) })
		}
	})
}

// checkScanPage takes the index of each key's last state that was committed before the request.
func (c *cluster) checkScanPage(prefix *key, cursor uint64, page *command.ScanPage, oldestStates map[*key]int) {
	checkedRowCount := 0
	for _, stored := range c.keys {
		isInRange := stored.hash >= cursor && (page.Done || stored.hash < page.NextCursor)
		if stored.shard != prefix.shard || !bytes.HasPrefix(stored.name, prefix.name) || !isInRange {
			continue
		}
		var actual keymodel.State
		index := slices.IndexFunc(page.Entries, func(row command.ScanEntry) bool { return bytes.Equal(row.Key, stored.name) })
		if index >= 0 {
			actual = keymodel.State{Found: true, Value: parseValue(page.Entries[index].Value), Version: page.Entries[index].Version}
			checkedRowCount++
			c.count("scan: row")
		}
		allowed := stored.states[oldestStates[stored]:]
		if !slices.ContainsFunc(allowed, func(state keymodel.State) bool { return state == actual || !state.Found && !actual.Found }) {
			failf("shard %d: a Scan of %q from %d has %+v for %s, expected one of %+v", prefix.shard.id, prefix.name, cursor, actual, stored.name, allowed)
		}
	}
	if checkedRowCount != len(page.Entries) {
		failf("shard %d: a Scan of %q from %d has %d rows, expected only the %d distinct keys of its prefix and range", prefix.shard.id, prefix.name, cursor, len(page.Entries), checkedRowCount)
	}
}
