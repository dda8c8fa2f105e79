package cli

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestProxyWithCertificateDefaultsToPrivateSocket(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, exitSuccess, "certs", "--dir", directory, "--client", "payments=write")
	files := security.GetFiles(directory, "payments")
	executable, err := os.Executable()
	failOnError(t, err)
	process := exec.CommandContext(t.Context(), executable, "proxy", "--endpoints", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t)),
		"--timeout=100ms", "--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	process.Dir = directory
	process.Stderr = t.Output()
	failOnError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the test's context has killed it

	t.Chdir(directory) // the absolute path can exceed the limit of a socket address
	const socketName = "wqkv-proxy.sock"
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketName)
	}}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for {
		response, err := client.Get("http://localhost/healthz")
		if err == nil {
			response.Body.Close()
			break
		}
		if !timeutil.Sleep(ctx, 20*time.Millisecond) {
			t.Fatalf("the proxy does not answer on %s: %v", socketName, err)
		}
	}
	info, err := os.Stat(filepath.Join(directory, socketName))
	if err != nil || info.Mode() != fs.ModeSocket|0o600 {
		t.Errorf("the socket is %v, error %v; expected mode 600", info, err)
	}
}
