package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/port"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

func newCheckedProxy(t *testing.T, script routertest.Script) *proxy {
	cluster := routertest.NewCluster(t, 7, 1)
	for _, node := range cluster.ListNodes() {
		node.SetScript(script)
	}
	p := &proxy{router: router.New(router.Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Hour, MaxInFlight: 16})}
	t.Cleanup(p.router.Close)
	p.health = port.NewHealth(p.checkStartup, nil, nil, slog.New(slog.DiscardHandler))
	_, err := p.router.LoadMap(t.Context())
	requireNoError(t, err)
	return p
}

func TestProxyAtItsLimitIsNotReadyWithoutAnswers(t *testing.T) {
	p := newCheckedProxy(t, func(*routertest.Call) {})
	for index := range 1000 {
		p.router.Submit(1, &command.Command{Kind: command.Get, Key: []byte(strconv.Itoa(index))}, time.Time{}, func(*command.Result) {})
	}
	if result, _ := p.router.Do(t.Context(), &command.Command{Kind: command.Get, Key: []byte("k")}); result.Status != command.StatusExhausted {
		t.Fatalf("a read beyond the limit returned %+v, expected a refusal", result)
	}
	if err := p.checkCluster(t.Context()); err == nil || p.health.CheckReadiness(t.Context()) == nil {
		t.Error("the proxy is ready, although no node answers")
	}
}

func TestProxyOfOverloadedClusterIsReady(t *testing.T) {
	p := newCheckedProxy(t, func(call *routertest.Call) {
		call.Reply(command.Result{Status: command.StatusExhausted, Refusal: command.RefusalOverload, Message: "overloaded"})
	})
	requireNoError(t, p.checkCluster(t.Context()))
}

func TestProxyReloadsItsCertificateWithoutHandshake(t *testing.T) {
	p := newCheckedProxy(t, func(call *routertest.Call) { call.Reply(call.Execute()) })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	p.config.Router.Dialer.TLS = &tls.Config{GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		cancel()
		return new(tls.Certificate), nil
	}}
	if requireNoError(t, p.watchCluster(ctx)); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the certificate was not requested")
	}
}
