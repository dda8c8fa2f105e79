package node

import (
	"context"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
)

const (
	// maxExportWait is well below the second of silence after which a backup leaves a node.
	maxExportWait = 300 * time.Millisecond
	// maxExportPollInterval lets a stream notice that the budget has risen.
	maxExportPollInterval = 50 * time.Millisecond
)

// WaitForExportBudget returns when the node can spare cpuTime for a part of a backup or an export, or after maxExportWait.
func (n *Node) WaitForExportBudget(ctx context.Context, cpuTime time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxExportWait)
	defer cancel()
	for {
		delay, err := queryLoop(ctx, n, func(e *engine.Engine) (time.Duration, error) { return e.TryChargeExport(cpuTime), nil })
		if err != nil || delay == 0 || !timeutil.Sleep(ctx, min(delay, maxExportPollInterval)) {
			return
		}
	}
}
