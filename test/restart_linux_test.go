package test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"bunting.example/wqkv/internal/base/timeutil"
)

func TestCrashingNodeDoesNotBlockRestartBesideDeadNode(t *testing.T) {
	c := startCluster(t, 6, 6)
	data, crashing := dataSet{"key", 50, 20}, c.Nodes[0]
	c.writeData(data)
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), c.RestartNodes(t.Context(), c.Nodes[:5]...)))
	ctx, cancel := context.WithCancel(t.Context())
	var crashes errgroup.Group
	crashes.Go(func() (err error) {
		for err == nil && timeutil.Sleep(ctx, 3*time.Second) {
			err = errors.Join(c.KillNodes(crashing), c.RestartNode(crashing.ID))
		}
		return err
	})
	defer func() {
		cancel()
		requireNoError(t, crashes.Wait())
	}()
	c.verifyData(data)
	c.writeData(data)
}

func TestEmptyNodeThatCannotStoreStateCopiesDoesNotBlockRestart(t *testing.T) {
	c := startCluster(t, 5, 5)
	data, empty := dataSet{"key", 400, 40 << 10}, c.Nodes[0]
	c.writeData(data)
	requireNoError(t, errors.Join(c.KillNodes(c.Nodes...), os.RemoveAll(empty.DataDirectory), c.RestartNodes(t.Context(), empty)))
	// The limit admits the first log segments, but no state copy of a data shard.
	const maxFileBytes = 600 << 10
	requireNoError(t, unix.Prlimit(c.Describe().Nodes[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileBytes, Max: maxFileBytes}, nil))
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes[1:]...))
	c.waitForLogText(empty.LogFile, "cannot write checkpoint")
	c.writeData(dataSet{"after", 50, 20})
	c.verifyData(data)
}
