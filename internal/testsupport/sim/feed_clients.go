package sim

// One consumer follows each shard's feed from a snapshot, through any replica, and sometimes falls far behind.
//   - A page has exactly the committed records between its two points.
//   - A cursor is refused only if the record after it is no longer retained. The consumer then starts again.
//   - In a healed cluster the consumer reaches the end, and then has the model's state of every key.

import (
	"bytes"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/tools/keymodel"
)

type consumer struct {
	shard    *shardOracle
	progress command.FeedProgress
	rows     map[string]keymodel.State
	// isDraining ends the pauses, and makes the consumer stop at the feed's end, where it sets isFinished.
	isDraining, isFinished bool
	// readCount identifies the read in flight. The answers to earlier ones are ignored.
	readCount int
}

func (c *cluster) startConsumers() {
	for _, shard := range c.shards[1:] {
		shard.consumer = &consumer{shard: shard}
		shard.consumer.restart()
		c.scheduleFeedRead(shard.consumer, statementInterval)
	}
}

func (f *consumer) restart() {
	f.progress = command.FeedProgress{InSnapshot: true}
	f.rows = map[string]keymodel.State{}
}

// scheduleFeedRead replaces the next read.
func (c *cluster) scheduleFeedRead(f *consumer, delay time.Duration) {
	f.readCount++
	readCount := f.readCount
	c.schedule(delay, func() {
		if readCount == f.readCount && !f.isFinished && (f.isDraining || !c.areClientsStopped) {
			c.readFeedPage(f)
		}
	})
}

func (c *cluster) readFeedPage(f *consumer) {
	// A crash loses the answer.
	c.scheduleFeedRead(f, time.Second)
	readCount := f.readCount
	if f.shard.store.GetVersion() < protocol.Version5 {
		return
	}
	// routedWrites needs the bodies of two shards to differ. No key has so low a hash.
	request := command.ReadFeedArguments{FeedProgress: f.progress, FirstHash: uint64(f.shard.id), LastHash: math.MaxUint64}
	request.PageBytes = pick(c.random, command.MinFeedPageBytes, command.LargeFeedPageBytes, command.LargeFeedPageBytes)
	request.WithPoints = f.shard.store.GetVersion() >= protocol.Version6
	end := f.shard.store.GetHistory().GetEnd()
	c.sendHistoryRead(f.shard.buildEmptyKey(), request.BuildCommand(nil), f.isDraining, func(result *command.Result) {
		if readCount != f.readCount {
			return
		}
		switch {
		case result.Status == command.StatusOK:
			f.checkPage(result.Value, end)
		case result.Refusal == command.RefusalCursorExpired:
			if f.progress.Position >= f.shard.store.GetHistory().GetStart().Position {
				failf("shard %d: the feed refused the cursor %+v, whose records are retained: %s", f.shard.id, f.progress, result.Message)
			}
			c.count("history: feed refused an expired cursor")
			f.restart()
		}
		delay := millisecond
		if !f.isDraining {
			delay = c.drawDuration(pick(c.random, 20*millisecond, 100*millisecond, 100*millisecond, 2*time.Second))
		}
		c.scheduleFeedRead(f, delay)
	})
}

// checkPage takes a page whose read began when the committed records ended at end.
func (f *consumer) checkPage(encoded []byte, end historyfile.Point) {
	o := f.shard
	page, err := command.DecodeFeedPage(encoded)
	requireNoError("decode a page of the feed", err)
	point := historyfile.Point{Position: f.progress.Position, Sum: f.progress.Sum}
	next := historyfile.Point{Position: page.Next.Position, Sum: page.Next.Sum}
	if point.Position == 0 {
		if next.Position < end.Position {
			failf("shard %d: the feed starts at %+v, before the committed %+v", o.id, next, end)
		}
		point = next
	}
	if o.store.GetHistory().GetCatalog().FindFile(point.Position+1) != nil && next != point {
		o.cluster.count("history: feed page of a file")
	}
	expected := o.listRecordsAfter(point.Position)
	points := codec.NewReader(page.Points)
	for reader := codec.NewReader(page.Changes); reader.Len() > 0; {
		change := command.ReadChange(&reader)
		requireNoError("decode a change", reader.Err())
		if change.Kind == command.SnapshotChangeKind {
			f.rows[string(change.Key)] = keymodel.State{Found: true, Value: change.Balance, Version: change.Version}
			continue
		}
		if len(expected) == 0 || expected[0].Position != point.Position+1 || !expected[0].isListedAs(&change) {
			failf("shard %d: the feed has %+v after %+v, which is not the next committed record", o.id, change, point)
		}
		f.rows[string(change.Key)] = applyRecord(f.rows[string(change.Key)], &expected[0].Record)
		point = expected[0].end
		expected = expected[1:]
		if len(page.Points) > 0 && command.ReadFeedProgress(&points) != (command.FeedProgress{Position: point.Position, Sum: point.Sum}) {
			failf("shard %d: the page lacks the point %+v after %+v", o.id, point, change)
		}
	}
	if point != next {
		failf("shard %d: the changes of a page end at %+v, and its cursor at %+v", o.id, point, next)
	}
	f.progress = page.Next
	f.isFinished = f.isDraining && !page.HasMore && next == o.store.GetHistory().GetEnd()
	if f.isFinished {
		f.checkRows()
	}
}

func (f *consumer) checkRows() {
	for _, checked := range f.shard.cluster.keys {
		expected := checked.getState()
		actual := f.rows[string(checked.name)]
		if checked.shard == f.shard && actual != expected && (actual.Found || expected.Found) {
			failf("the feed gives %s the state %+v, expected %+v", checked.name, actual, expected)
		}
	}
	f.shard.cluster.count("history: feed rebuilt all keys")
}

func (l *loggedChange) isListedAs(change *command.Change) bool {
	return bytes.Equal(new(l.BuildChange()).AppendTo(nil), change.AppendTo(nil))
}

// drainConsumers follows the convergence.
func (c *cluster) drainConsumers() {
	for _, shard := range c.shards[1:] {
		if shard.consumer == nil || c.clusterMap.HistoryRetention == 0 {
			continue
		}
		shard.consumer.isDraining = true
		c.scheduleFeedRead(shard.consumer, 0)
		c.runUntil(progressTimeout, func() string {
			if !shard.consumer.isFinished {
				return "the healed cluster does not deliver its feed"
			}
			return ""
		})
	}
}
