package server

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/proxy"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

func TestProxyExitsIfTheHandshakeRefusesItsCertificate(t *testing.T) {
	expectProxyExit(t, waitTimeout)
}

// The discovery outlasts the proxy's first check, and the silent endpoint's error is its last.
func TestProxyWithRefusedCertificateExitsBesideSilentEndpoint(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer silent.Close()
	expectProxyExit(t, 5*time.Second, silent.Addr().String())
}

func expectProxyExit(t *testing.T, routerTimeout time.Duration, otherEndpoints ...string) {
	node, _ := startTLSNode(t, buildTestConfig(t, "n1"))
	foreign, _ := issueCredential(t, t.TempDir(), "foreign", security.RoleWrite)
	foreign.CA = node.config.TLS.CA
	credential, err := security.LoadClientConfig(foreign)
	requireNoError(t, err)
	listener, err := proxy.Listen("127.0.0.1:0", 0)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	err = proxy.Run(ctx, proxy.Config{
		Listener: listener, Logger: node.config.Logger, ShutdownTimeout: time.Second,
		Router: router.Config{Endpoints: append(otherEndpoints, node.url), Dialer: transport.Dialer{TLS: credential}, Timeout: routerTimeout},
	})
	if err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("the proxy ended with %v, expected an error that names the certificate", err)
	}
}

func TestAdminCommandsOfASessionAreLogged(t *testing.T) {
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireNoError(t, err)
	defer logFile.Close()
	_, adminTLS := issueCredential(t, directory, "restorer", security.RoleAdmin)
	nodes := startTLSCluster(t, directory, adminTLS, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(logFile, nil)) })
	client := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: transport.Dialer{TLS: adminTLS}, Timeout: waitTimeout})
	defer client.Close()
	isLogged := func() bool {
		content, err := os.ReadFile(logFile.Name())
		requireNoError(t, err)
		return regexp.MustCompile(`admin request.*caller=restorer.*command=`).Match(content)
	}
	read := &command.Command{Kind: command.Get, Key: []byte("k")}
	if _, err := client.Do(t.Context(), read); err != nil || isLogged() {
		t.Errorf("a read of a data shard was logged, or returned %v", err)
	}
	if _, err := client.DoOnShard(t.Context(), quorum.SystemShard, read); err != nil || !isLogged() {
		t.Errorf("a read of the system shard was not logged, or returned %v", err)
	}
}
