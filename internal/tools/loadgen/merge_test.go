package loadgen

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/command"
)

// newStartBarrier returns a WaitForStart that chooses the start time once generatorCount generators have loaded their keys.
func newStartBarrier(ctx context.Context, generatorCount int) func() (time.Time, error) {
	var loadedCount atomic.Int64
	var startAt time.Time
	allLoaded := make(chan struct{})
	return func() (time.Time, error) {
		if loadedCount.Add(1) == int64(generatorCount) {
			startAt = time.Now()
			close(allLoaded)
		}
		select {
		case <-allLoaded:
			return startAt, nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	}
}

// runGenerators runs three generators against store and passes their results through the file format.
func runGenerators(t *testing.T, store Store) []*Result {
	config := newTestConfig()
	config.Workload, config.GeneratorCount, config.RecordDeltas = Merchant, 3, true
	results := make([]*Result, config.GeneratorCount)
	group, ctx := errgroup.WithContext(t.Context())
	config.WaitForStart = newStartBarrier(ctx, config.GeneratorCount)
	for index := range results {
		config.GeneratorIndex = index
		config := config
		group.Go(func() error {
			result, err := Generate(ctx, config, store)
			if err != nil {
				return err
			}
			var file bytes.Buffer
			if err := result.Encode(&file); err != nil {
				return err
			}
			if _, err := decodeResult(bytes.NewReader(file.Bytes()[:file.Len()-1])); err == nil {
				t.Error("a truncated result file was accepted")
			}
			results[index], err = decodeResult(&file)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return results
}

func TestMerge(t *testing.T) {
	store := newMemoryStore(t)
	results := runGenerators(t, store)
	mergeResults := func(results []*Result, store Store) Report {
		t.Helper()
		report, err := Merge(t.Context(), results, MergeOptions{Store: store, ClockError: time.Millisecond, Windows: []Window{{"all", 0, 1}}})
		if err != nil {
			t.Fatal(err)
		}
		return report
	}
	report := mergeResults(results, nil)
	requireVerified(t, report)
	if window := report.Windows[0]; window.Read.Succeeded+window.Write.Succeeded != 1000 || window.Hot.Succeeded != 200 || window.Read.P50Ms == 0 {
		t.Errorf("window %+v, expected 1000 operations and 200 hot updates", window)
	}
	requireVerified(t, mergeResults(results, store))

	if mergeResults(results[:2], nil).Verified {
		t.Error("a run with a missing generator was verified")
	}
	if _, err := Merge(t.Context(), []*Result{results[0], results[0]}, MergeOptions{}); err == nil {
		t.Error("a duplicate result was accepted")
	}

	store.putValue("account/00000042", "7316000000000")
	if report := mergeResults(results, store); report.ViolationCount != 1 || !strings.Contains(report.Violations[0], `key "account/00000042"`) {
		t.Errorf("per-key violations: %q", report.Violations)
	}
	results[1].Offsets = nil
	if report := mergeResults(results, store); report.ViolationCount != 1 || !strings.Contains(report.Violations[0], `from "account/00000042"`) {
		t.Errorf("checksum violations: %q", report.Violations)
	}
	results[2].Observed.addOffset(&results[2].Plan, 199, 1)
	if mergeResults(results, nil).Verified {
		t.Error("a wrong balance in a generator's read-back was verified")
	}
}

func TestStartAtInThePastIsRefused(t *testing.T) {
	config := newTestConfig()
	config.StartAt = time.Now()
	if _, err := Generate(t.Context(), config, newMemoryStore(t)); err == nil || !strings.Contains(err.Error(), "after --start-at") {
		t.Errorf("error %v, expected a refusal of --start-at", err)
	}
}

// cancelingWriter calls cancel shortly after a write that contains text.
type cancelingWriter struct {
	text   string
	cancel context.CancelFunc
}

func (w cancelingWriter) Write(output []byte) (int, error) {
	if bytes.Contains(output, []byte(w.text)) {
		time.AfterFunc(200*time.Millisecond, w.cancel)
	}
	return len(output), nil
}

func TestNoOperationPrecedesStartAt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config, store := newTestConfig(), newMemoryStore(t)
	config.StartAt, config.BulkStore, config.Progress = time.Now().Add(time.Hour), newMemoryStore(t), cancelingWriter{"starting in", cancel}
	store.intercept = func(request *command.Command, result *command.Result) {
		if !request.Kind.IsRead() { // the connectivity check reads
			t.Errorf("%v %q was sent before --start-at", request.Kind, request.Key)
		}
		store.apply(request, result)
	}
	if _, err := Generate(ctx, config, store); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected a cancellation during the wait for --start-at", err)
	}
}

func TestParseWindows(t *testing.T) {
	windows, err := ParseWindows([]string{"onset=3-4", "0-10"}, 10*time.Second)
	if err != nil || windows[0] != (Window{"onset", 3, 4}) || windows[1] != (Window{"", 0, 10}) {
		t.Errorf("windows %v, error %v", windows, err)
	}
	for _, text := range []string{"", "3", "4-3", "0-11", "1-2x", "-1-2"} {
		if _, err := ParseWindows([]string{text}, 10*time.Second); err == nil {
			t.Errorf("window %q was accepted", text)
		}
	}
}
