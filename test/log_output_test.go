package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestUnusableLogOutputStopsNeitherNodeNorProxy(t *testing.T) {
	basePort := clustertest.ReservePorts(t)
	address, unusedAddress := fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1)
	httpClient := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, arguments := range [][]string{
		{"server", "--name", "n1", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()},
		{"proxy", "--endpoints", unusedAddress, "--timeout", "100ms"},
	} {
		for _, fault := range []string{"closed", "full"} {
			t.Run(arguments[0]+"/"+fault, func(t *testing.T) {
				reader, writer, err := os.Pipe()
				requireNoError(t, err)
				defer reader.Close()
				defer writer.Close()
				if fault == "closed" {
					requireNoError(t, reader.Close())
				} else {
					requireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
					_, _ = writer.Write(make([]byte, 4<<20)) // The deadline ends it when the pipe is full.
				}
				process := exec.CommandContext(t.Context(), binaryPath, append(arguments, "--listen", address)...)
				process.Stdout, process.Stderr = io.Discard, writer
				requireNoError(t, process.Start())
				watchdog := time.AfterFunc(time.Minute, func() { _ = process.Process.Kill() }) // Wait reports the kill.
				defer watchdog.Stop()
				exited := make(chan error, 1)
				go func() { exited <- process.Wait() }()
				for {
					if response, err := httpClient.Get("http://" + address + "/healthz"); err == nil {
						requireNoError(t, response.Body.Close())
						break
					}
					select {
					case err := <-exited:
						t.Fatalf("the process ended before it answered /healthz: %v", err)
					case <-time.After(20 * time.Millisecond):
					}
				}
				requireNoError(t, process.Process.Signal(syscall.SIGTERM))
				requireNoError(t, <-exited)
			})
		}
	}
}
