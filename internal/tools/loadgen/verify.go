package loadgen

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
)

const (
	checksumBuckets = 256
	// barrierTimeout covers another generator's resolveTimeout.
	barrierTimeout = resolveTimeout + time.Minute
)

// Checksums contains, per range of key indexes, the sum modulo 2^64 of weight(key) x
// offset(key). Sums are linear, so those of the generators add up to those of the
// final balances. Weights are odd and pseudorandom: one wrong balance always
// changes a sum, and errors on several keys cancel with negligible probability.
type Checksums [checksumBuckets]uint64

func (p *Plan) getBucketSize() int { return p.countIndexes()/checksumBuckets + 1 }

// addOffset is safe for concurrent use.
func (c *Checksums) addOffset(plan *Plan, index int, offset int64) {
	if offset != 0 {
		var encoded [8]byte
		binary.LittleEndian.PutUint64(encoded[:], uint64(index))
		atomic.AddUint64(&c[index/plan.getBucketSize()], (xxh3.Hash(encoded[:])|1)*uint64(offset))
	}
}

func (c *Checksums) add(other *Checksums) {
	for bucket := range c {
		c[bucket] += other[bucket]
	}
}

func compareChecksums(plan *Plan, expected, observed *Checksums, violations *Violations) {
	for bucket := range expected {
		if expected[bucket] != observed[bucket] {
			first, end := bucket*plan.getBucketSize(), min((bucket+1)*plan.getBucketSize(), plan.countIndexes())
			violations.add("a balance from %q to %q differs from the acknowledged writes", plan.formatKey(first), plan.formatKey(end-1))
		}
	}
}

// readBalances reads the keys in [first, end) and returns their checksums. If
// hasAllDeltas, the ledger contains every generator's offsets and each key is compared too.
func readBalances(ctx context.Context, store Store, ledger *ledger, first, end int, hasAllDeltas bool, progress io.Writer) (*Checksums, error) {
	observed := new(Checksums)
	compareBalance := func(slot *pipelineSlot, result *command.Result) (bool, error) {
		index := slot.call.index
		if ledger.excluded[index] {
			return false, nil
		}
		if balance, isValid := ledger.checkRead(slot.call, result); isValid {
			offset := balance - initialBalance
			observed.addOffset(ledger.plan, index, offset)
			if difference := offset - ledger.keys[index].offset.Load(); hasAllDeltas && difference != 0 {
				if _, isUnresolved := ledger.unresolvedIndexes.Load(index); !isUnresolved {
					ledger.reportViolation(index, "the balance differs from the acknowledged writes by %+d", difference)
				}
			}
		}
		return false, nil
	}
	verification := pipeline{ledger: ledger, store: store, progress: progress, title: "verifying", handle: compareBalance}
	return observed, verification.visitKeys(ctx, first, end)
}

// awaitGenerators returns once every generator has finished writing. The barrier is a counter in the store.
func awaitGenerators(ctx context.Context, config *Config) error {
	ctx, cancel := context.WithTimeoutCause(ctx, barrierTimeout, fmt.Errorf("not all %d generators finished within %v", config.GeneratorCount, barrierTimeout))
	defer cancel()
	request := command.Command{
		Kind: command.Add, Key: fmt.Appendf(nil, "bench/barrier/%d/%x", config.StartAt.UnixMilli(), xxh3.HashString(config.KeyPrefix)), RequestID: command.NewRequestID(),
		Add: command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance, Create: true},
	}
	for {
		result := execute(config.BulkStore, &request)
		if result.Status == command.StatusOK {
			if request.Kind == command.Get && string(result.Value) == strconv.Itoa(config.GeneratorCount) {
				return nil
			}
			request.Kind = command.Get
		} else if !isRetriable(result.Status) {
			return fmt.Errorf("%v %q: %v: %s", request.Kind, request.Key, result.Status, result.Message)
		}
		if !timeutil.Sleep(ctx, 100*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// checkConnectivity fails after one attempt, so that a wrong endpoint is not retried for resolveTimeout.
func checkConnectivity(store Store, plan *Plan) error {
	result := execute(store, &command.Command{Kind: command.Get, Key: plan.appendKey(nil, 0)})
	if !result.Status.IsDefinite() {
		return errors.New(result.Status.String() + ": " + result.Message)
	}
	return nil
}

// execute makes one attempt and waits for its result.
func execute(store Store, request *command.Command) command.Result {
	results := make(chan command.Result, 1)
	store.Submit(request, time.Now().Add(attemptTimeout), func(result *command.Result) {
		owned := *result
		owned.Value = append([]byte(nil), result.Value...)
		results <- owned
	})
	return <-results
}
