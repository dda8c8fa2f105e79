package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const adminTimeout = 2 * time.Second

// requestNode sends one HTTP request to a local node, and returns the body of its answer.
func (m *machine) requestNode(ctx context.Context, offset int, timeout time.Duration, method, path, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, m.getURL(m.index, offset)+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: m.tls, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", path, answer)
	}
	return answer, err
}

// callNode calls an admin method of a local node with a JSON request.
func (m *machine) callNode(ctx context.Context, offset int, method, body string) ([]byte, error) {
	return m.requestNode(ctx, offset, adminTimeout, http.MethodPost, "/wqkv.v1.Admin/"+method, body)
}

// saveProfile writes the CPU profile of the first node's next seconds to NAME.pprof.
func (m *machine) saveProfile(ctx context.Context, name string, seconds int) {
	timeout := time.Duration(seconds)*time.Second + 5*adminTimeout
	profile, err := m.requestNode(ctx, 0, timeout, http.MethodGet, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), "")
	if err == nil {
		err = os.WriteFile(filepath.Join(m.outputDirectory, name+".pprof"), profile, 0o600)
	}
	if err != nil {
		log.Print(err)
	}
}
