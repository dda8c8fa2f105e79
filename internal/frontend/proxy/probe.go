package proxy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

const (
	probeInterval = time.Second
	// probeTimeout exceeds a read through nodes that all delay their messages by 800 ms.
	probeTimeout = 4 * time.Second
	// probeKeyCount keys lie on different shards, so that one stopped shard does not fail a probe.
	probeKeyCount = 4
)

// isPermanent reports an error that only other settings can end.
func isPermanent(err error) bool {
	failure, isFailure := errors.AsType[*router.Error](err)
	return isFailure && (failure.Status == command.StatusInvalid || failure.Status == command.StatusDenied)
}

// probeCluster reads random keys, and is ready if any shard answers. Overload is an answer: it is the same for every proxy.
func (p *proxy) probeCluster(ctx context.Context) (err error) {
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type outcome struct {
		status command.Status
		err    error
	}
	outcomes := make(chan outcome, probeKeyCount)
	for range probeKeyCount {
		go func() {
			result, err := p.router.Do(probeCtx, &command.Command{Kind: command.Get, Key: fmt.Appendf(nil, "wqkv/probe/%x", rand.Uint64())})
			outcomes <- outcome{result.Status, err}
		}()
	}
	for range probeKeyCount {
		answer := <-outcomes
		if err = answer.err; err == nil || answer.status == command.StatusExhausted {
			err = nil
			break
		}
	}
	if ctx.Err() == nil {
		p.health.SetFault(err)
	}
	return err
}

func (p *proxy) watchCluster(ctx context.Context) {
	for timeutil.Sleep(ctx, probeInterval) {
		_ = p.probeCluster(ctx) // It reports the error.
	}
}
