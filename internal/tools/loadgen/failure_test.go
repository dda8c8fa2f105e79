package loadgen

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestRevokedCredentialEndsTheRun(t *testing.T) {
	for name, modify := range map[string]func(*Config){
		"wallet":    func(*Config) {},
		"batch-get": func(c *Config) { c.Workload, c.WritePercent = BatchGet, 0 },
		// The only operation is a write that stays unknown.
		"one write in flight": func(c *Config) { c.Rate, c.Concurrency, c.WritePercent = 0, 1, 100 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := routertest.NewCluster(t, 7, 8)
			store, err := OpenClientStore(t.Context(), client.Config{Endpoints: cluster.ListEndpoints()})
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			config := newTestConfig()
			config.Rate, config.Duration = 100, time.Hour
			modify(&config)
			config.OnSecond = func(SecondReport) {
				for _, node := range cluster.ListNodes() {
					node.SetScript(func(call *routertest.Call) {
						if call.IsRead() && config.WritePercent > 0 {
							call.Reply(call.Execute())
							return
						}
						for _, denying := range cluster.ListNodes() {
							denying.SetDenied(true)
						}
					})
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := Generate(ctx, config, store); !errors.Is(err, client.ErrPermissionDenied) || !strings.Contains(err.Error(), "deny list") {
				t.Errorf("Generate returned %v, expected permission_denied with the node's explanation", err)
			}
		})
	}
}

func TestProgressLineCountsFailuresWhenTheyOccur(t *testing.T) {
	var output bytes.Buffer
	config := newTestConfig()
	config.Duration, config.Progress = 2*time.Second, &output
	g := newGenerator(t.Context(), &config, nil, nil, newLedger(&config.Plan, 0), -config.Duration)
	// The failure belongs to second 1, and is known before the line of second 0 is printed.
	(&operation{generator: g, intended: -time.Second}).record(0, command.StatusUnavailable.String())
	if err := g.reportSeconds(); err != nil {
		t.Fatal(err)
	}
	if lines := strings.Split(output.String(), "\n"); !strings.Contains(lines[0], "failed 1 ") || !strings.Contains(lines[1], "failed 0 ") {
		t.Errorf("expected the failure once, in the next line to be printed:\n%s", &output)
	}
}

func TestOnSecondCountsFailureOfSecondAlreadyReported(t *testing.T) {
	config := newTestConfig()
	config.Duration = 3 * time.Second
	g := newGenerator(t.Context(), &config, nil, nil, newLedger(&config.Plan, 0), -config.Duration)
	var failureCounts []int64
	config.OnSecond = func(report SecondReport) {
		failureCounts = append(failureCounts, report.Failed)
		if report.Second == 0 {
			(&operation{generator: g, intended: -config.Duration}).record(0, failureTimeout)
		}
	}
	if err := g.reportSeconds(); err != nil {
		t.Fatal(err)
	}
	if expected := []int64{0, 1, 0}; !slices.Equal(failureCounts, expected) {
		t.Errorf("OnSecond received the failure counts %v, expected %v", failureCounts, expected)
	}
}
