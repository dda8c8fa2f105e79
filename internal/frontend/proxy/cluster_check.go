package proxy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

const (
	checkInterval = time.Second
	// checkTimeout exceeds a read through nodes that all delay their messages by 800 ms.
	checkTimeout = 4 * time.Second
	// checkKeyCount keys lie on different shards, so that one stopped shard does not fail a check.
	checkKeyCount = 4
)

// isPermanent reports an error that only other settings can end.
func isPermanent(err error) bool {
	failure, isFailure := errors.AsType[*router.Error](err)
	return isFailure && (failure.Status == command.StatusInvalid || failure.Status == command.StatusDenied || transport.FindCertificateAlert(failure.Cause) != nil)
}

// checkCluster reads random keys, and is ready if any shard answers. Overload is an answer: it is the same for every proxy.
func (p *proxy) checkCluster(ctx context.Context) (err error) {
	checkCtx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	type outcome struct {
		status command.Status
		err    error
	}
	outcomes := make(chan outcome, checkKeyCount)
	for range checkKeyCount {
		go func() {
			result, err := p.router.Do(checkCtx, &command.Command{Kind: command.Get, Key: fmt.Appendf(nil, "wqkv/probe/%x", rand.Uint64())})
			outcomes <- outcome{result.Status, err}
		}()
	}
	for range checkKeyCount {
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
	for timeutil.Sleep(ctx, checkInterval) {
		_ = p.checkCluster(ctx) // It reports the error.
	}
}
