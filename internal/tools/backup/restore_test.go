package backup

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/bulk"
)

// Current leaders set this horizon themselves, and those up to commit 6a4e5e2 rely on the command.
func TestRestoreSendsIdempotencyHorizonOfItsTime(t *testing.T) {
	connection := router.New(router.Config{GetMap: func() *placement.Map { return &placement.Map{} }})
	defer connection.Close()
	cluster := bulk.Cluster{Router: connection, ClockOffset: time.Hour}
	expectedMs := cluster.GetTime().Add(10 * time.Minute).UnixMilli()
	if step := (&Backup{Manifest: &Manifest{}}).buildStep(cluster, command.RestoreRecords); step.HorizonMs < expectedMs {
		t.Errorf("the horizon is %d, expected at least %d", step.HorizonMs, expectedMs)
	}
}
