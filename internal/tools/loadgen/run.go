package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"
)

// Run loads the keys, generates the load of a single generator and verifies the answers.
// A wrong answer is not an error: it clears Report.Verified.
func Run(ctx context.Context, config Config, store Store) (Report, error) {
	result, err := Generate(ctx, config, store)
	if err != nil {
		return Report{}, err
	}
	return Merge(ctx, []*Result{result}, MergeOptions{})
}

// ballastBytes makes the generator's collections rare. With a small heap, a gRPC client's
// garbage starts dozens a second, and the generator limits the throughput that it measures.
const ballastBytes = 256 << 20

// allocateBallast serves all generators of a process: a second allocation would have to clear its pages.
var allocateBallast = sync.OnceValue(func() []byte { return make([]byte, ballastBytes) })

// residentHeapBytes takes about 30,000 operations in flight.
const residentHeapBytes = 64 << 20

// makeHeapResident leaves free pages that need no fault. A page fault in a VM takes longer than an operation, so a
// loop that allocates its operations on new pages falls behind, and then needs more: see journal/saturation-after-admission.md.
func makeHeapResident() {
	pages := make([]byte, residentHeapBytes)
	for offset := 0; offset < len(pages); offset += os.Getpagesize() {
		pages[offset] = 1
	}
	runtime.GC()
}

// Generate performs one generator's share of a run.
func Generate(ctx context.Context, config Config, store Store) (*Result, error) {
	allocateBallast()
	if err := config.prepare(store); err != nil {
		return nil, err
	}
	ledger := newLedger(&config.Plan, config.HistoryLimit)
	if len(ledger.excluded) == config.KeyCount {
		return nil, fmt.Errorf("--hot-key %q is the only account: raise --keys", config.HotKey)
	}
	if err := loadKeys(ctx, &config, ledger); err != nil {
		return nil, fmt.Errorf("load keys: %w", err)
	}
	if count := len(ledger.excluded); count > 0 {
		fmt.Fprintf(config.Progress, "accounts excluded because they contain other data: %d\n", count)
	}
	loopStores, err := openLoopStores(ctx, &config, store)
	for _, opened := range loopStores {
		defer opened.Close()
	}
	if err != nil {
		return nil, err
	}
	if len(loopStores) > 0 {
		makeHeapResident()
	}
	if config.WaitForStart != nil {
		if config.StartAt, err = config.WaitForStart(); err != nil {
			return nil, err
		}
	} else if config.StartAt.IsZero() {
		config.StartAt = time.Now()
	} else if delay := time.Until(config.StartAt); delay < 0 {
		return nil, fmt.Errorf("the load finished %v after --start-at: choose a later time", -delay.Round(time.Millisecond))
	} else {
		fmt.Fprintf(config.Progress, "starting in %v\n", delay.Round(time.Millisecond))
	}
	g := newGenerator(ctx, &config, store, loopStores, ledger, ledger.getTime()+time.Until(config.StartAt))
	if err := g.generateLoad(); err != nil {
		return nil, err
	}
	observed, err := readPartition(ctx, &config, ledger)
	result := g.buildResult()
	if err != nil {
		// The measurements remain valid, and a merge can read the balances later.
		result.ReadBackError = err.Error()
	} else {
		result.Observed = observed
	}
	return result, ctx.Err()
}

// prepare validates c, fills its optional fields and checks that the stores support the workload.
func (c *Config) prepare(store Store) error {
	if err := c.Validate(); err != nil {
		return err
	}
	if c.BulkStore == nil {
		c.BulkStore = store
	}
	if len(c.HotStores) == 0 {
		c.HotStores = []Store{store}
	}
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	if _, isSupported := store.(BatchReader); !isSupported && (c.Workload == BatchGet || c.Workload == Scan) {
		return fmt.Errorf("this store does not support --workload %s", c.Workload)
	}
	if _, isSupported := c.HotStores[0].(Updater); !isSupported && c.Workload == Merchant && c.HotOperation == HotUpdate {
		return errors.New("--hot-operation update requires --interface go")
	}
	return checkConnectivity(store, &c.Plan)
}

func readPartition(ctx context.Context, config *Config, ledger *ledger) (*Checksums, error) {
	if config.GeneratorCount > 1 {
		fmt.Fprintln(config.Progress, "waiting for the other generators")
		if err := awaitGenerators(ctx, config); err != nil {
			return nil, err
		}
	}
	first, end := config.getPartition(config.GeneratorIndex)
	return readBalances(ctx, config.BulkStore, ledger, first, end, config.GeneratorCount == 1 && !config.MayOverlapEarlierRun, config.Progress)
}
