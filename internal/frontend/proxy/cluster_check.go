package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

const (
	checkInterval      = time.Second
	answerPollInterval = 100 * time.Millisecond
	// checkTimeout exceeds a read through nodes that all delay their messages by 800 ms.
	checkTimeout = 4 * time.Second
	// probeCount probes go to different shards, so that one stopped shard does not fail a check.
	probeCount = 4
)

// isPermanent reports an error that only other settings can end.
func isPermanent(err error) bool {
	failure, isFailure := errors.AsType[*router.Error](err)
	return isFailure && (failure.Status == command.StatusInvalid || failure.Status == command.StatusDenied || transport.FindCertificateAlert(failure.Cause) != nil)
}

// probeRandomShard reads no key, because the grants of the proxy's certificate may allow none.
func (p *proxy) probeRandomShard(ctx context.Context) error {
	clusterMap, err := p.router.LoadMap(ctx)
	if err != nil {
		return err
	}
	_, err = p.router.DoOnShard(ctx, clusterMap.FindShard(rand.Uint64()), command.BuildProbe())
	return err
}

// checkCluster probes random shards, and is ready if any shard answers. A node's overload is an answer: it is the same for every proxy.
// The proxy's own limit can refuse the reads, so the answers to its callers count too.
func (p *proxy) checkCluster(ctx context.Context) (err error) {
	checkCtx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	answerCount, readErrors := p.router.CountAnswers(), make(chan error, probeCount)
	for range probeCount {
		go func() { readErrors <- p.probeRandomShard(checkCtx) }()
	}
	isRefused := false
	for range probeCount {
		err = <-readErrors
		failure, isFailure := errors.AsType[*router.Error](err)
		if isRefused = isRefused || isFailure && failure.Status == command.StatusExhausted; p.router.CountAnswers() != answerCount {
			break
		}
	}
	for isRefused && p.router.CountAnswers() == answerCount && checkCtx.Err() == nil {
		timeutil.Sleep(checkCtx, answerPollInterval)
	}
	if p.router.CountAnswers() != answerCount {
		err = nil
	}
	if ctx.Err() == nil {
		p.health.SetFault(err)
	}
	return err
}

// watchCluster runs until ctx ends, or until the first map is refused for good.
func (p *proxy) watchCluster(ctx context.Context) error {
	for {
		// A discovery beside a silent endpoint outlasts a check.
		if _, err := p.router.LoadMap(ctx); isPermanent(err) {
			return err
		}
		if config := p.config.Router.Dialer.TLS; config != nil && config.GetClientCertificate != nil {
			// This reloads it. With stable sessions no handshake would, and a later invalid file would leave an expired one in use.
			_, _ = config.GetClientCertificate(new(tls.CertificateRequestInfo))
		}
		_ = p.checkCluster(ctx) // It reports the error.
		if !timeutil.Sleep(ctx, checkInterval) {
			return nil
		}
	}
}
