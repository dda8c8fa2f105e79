package node

import (
	"context"
	"log/slog"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/event"
)

// observeInterval is the period at which events are logged and the load and the disk usage are sampled.
const observeInterval = time.Second

// eventLevels lists the kinds that are logged above the info level.
var eventLevels = map[event.Kind]slog.Level{
	event.NodeFaulty: slog.LevelWarn, event.DiskRollback: slog.LevelError, event.ReplicaStopped: slog.LevelError, event.DiskDamaged: slog.LevelError,
}

// ListEvents returns the newest limitPerKind summaries of each kind, oldest first.
func (n *Node) ListEvents(ctx context.Context, limitPerKind int) ([]event.Summary, error) {
	return queryLoop(ctx, n, func(e *engine.Engine) ([]event.Summary, error) { return e.GetEvents().List(limitPerKind), nil })
}

// observeEngine logs the events on its own goroutine, because a write to the log can block.
func (n *Node) observeEngine() {
	for timeutil.Sleep(n.ctx, observeInterval) {
		var summaries []event.Summary
		var droppedCount int
		// An abandoned call would take events that nobody logs. An error means that the loop has stopped.
		_ = n.runOnLoop(context.WithoutCancel(n.ctx), func(e *engine.Engine) {
			summaries, droppedCount = e.GetEvents().TakeClosed(false)
			n.sampleLoad()
			n.loop.keySampler.StartPeriod(n.loop.iterationTime)
			n.sampleDiskUsage(e)
		})
		n.logEvents(summaries, droppedCount)
	}
	<-n.loop.stopped
	n.logEvents(n.loop.engine.GetEvents().TakeClosed(true))
}

func (n *Node) logEvents(summaries []event.Summary, droppedCount int) {
	for _, summary := range summaries {
		attributes := []slog.Attr{
			slog.String("kind", summary.Kind.String()), slog.String("detail", summary.Detail), slog.Time("at", time.UnixMilli(summary.FirstUnixMs)),
		}
		if summary.Count > 1 {
			attributes = append(attributes, slog.Time("last_at", time.UnixMilli(summary.LastUnixMs)), slog.Int("count", summary.Count))
		}
		if len(summary.Shards) > 0 {
			attributes = append(attributes, slog.Any("shards", summary.Shards))
		}
		n.logger.LogAttrs(context.Background(), eventLevels[summary.Kind], "event", attributes...)
	}
	if droppedCount > 0 {
		n.logger.Warn("events were not logged, because too many different ones occurred at once", "count", droppedCount)
	}
}
