package node

import (
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	// scrubReadInterval limits a scrub to 5 MiB/s, which leaves the disk to the flushes.
	scrubReadInterval = 50 * time.Millisecond
	scrubPassInterval = 10 * time.Second
)

// scrubFiles verifies all data files, again and again, and has the engine replace the damaged ones from memory.
func (n *Node) scrubFiles() {
	pause := func() bool { return timeutil.Sleep(n.ctx, scrubReadInterval) }
	for timeutil.Sleep(n.ctx, scrubPassInterval) {
		err := n.store.Scrub(pause, func(damage storage.Damage) {
			n.logger.Error("a data file is damaged, and is being replaced from memory; check the disk", "file", damage.Path)
			n.inbox.pushCall(func(e *engine.Engine) { e.RepairDamage(damage) })
		})
		if err != nil && n.ctx.Err() == nil && n.diskErrors.allowEntry() {
			n.logger.Warn("cannot verify or repair the data files", "error", err)
		}
	}
}
