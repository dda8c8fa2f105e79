package loadgen

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"bunting.example/wqkv/internal/core/command"
)

// Workload names a mix of operations.
type Workload string

// BatchGet and Scan are Wallet with each read replaced by one such call, and Payments with each write replaced by a transfer.
const (
	Wallet   Workload = "wallet"
	Merchant Workload = "merchant"
	BatchGet Workload = "batch-get"
	Scan     Workload = "scan"
	Payments Workload = "payments"
)

// PaymentPattern selects the keys of a transfer.
type PaymentPattern string

// The merchant and the payroll account are the hot key. Checkout pays its first leg to the merchant, and its second to a fee account.
const (
	AmongAccounts PaymentPattern = "accounts"
	ToMerchant    PaymentPattern = "merchant"
	FromPayroll   PaymentPattern = "payroll"
	Checkout      PaymentPattern = "checkout"
)

// HotOperation names the way in which the hot key is used.
type HotOperation string

// Operations on the hot key.
const (
	HotAdd           HotOperation = "add"
	HotUpdate        HotOperation = "update"
	HotCompareAndSet HotOperation = "compare-and-set"
	HotGet           HotOperation = "get"
)

const (
	maxKeyCount  = 1 << 30
	maxRate      = 100e6
	maxBatchSize = 1000
	// maxInFlight bounds the generator's memory when the store stops answering.
	maxInFlight = 1 << 19
)

// Plan contains the parameters on which all generators of one run must agree.
type Plan struct {
	Workload  Workload
	KeyCount  int
	KeyPrefix string
	// ValueSize pads values to this many bytes and makes every write a compare-and-set; 0: no padding.
	ValueSize int
	// HotKey is used by Merchant, ToMerchant and FromPayroll. They continue from an existing balance under it.
	HotKey         string
	HotOperation   HotOperation
	PaymentPattern PaymentPattern
	// Asset, unless it is empty, makes the keys of Payments accounts.
	Asset    string
	WarmUp   time.Duration
	Duration time.Duration
	// HistoryKeyCount is the number of accounts whose operations are checked for linearizability.
	HistoryKeyCount int
	GeneratorCount  int
}

// Config describes one generator's share of a run.
type Config struct {
	Plan
	// Rate and HotRate are operations per second summed over all generators; 0: closed loop.
	Rate, HotRate float64
	// Surges multiply both rates for parts of the run. They are in order, and do not overlap.
	Surges []Surge
	// MaxSendDelay, if set, makes an open loop skip the operations that it would start later than that. A generator
	// at its own limit then offers a lower rate instead of measuring its backlog. The caller counts them with OnOutcome.
	MaxSendDelay time.Duration
	// Concurrency is the number of operations that a closed loop keeps in flight in this generator.
	Concurrency  int
	WritePercent int
	// AddPercent of the writes are an Add and the rest a compare-and-set. HoldPercent of the transfers are holds.
	AddPercent, HoldPercent int
	// LegCount is the number of payees of a payment, which has one payer.
	LegCount int
	// UsesIdempotencyKeys identifies the measured writes by idempotency keys instead of request IDs.
	UsesIdempotencyKeys bool
	// OutcomeLog, if set, receives those writes.
	OutcomeLog *OutcomeLog
	// UsesTurns makes each compare-and-set send the requests of Client.Update, whose read needs no quorum. It needs a routing client.
	UsesTurns bool
	// BatchSize is the number of keys per BatchGet or Scan.
	BatchSize int
	// Timeout, counted from the intended send time, is the latency at which an operation fails.
	Timeout time.Duration
	// DefersResends resolves the writes that are unknown at their Timeout only after the load.
	// Their resends would otherwise be a load that is neither in the rate nor in the goodput.
	DefersResends bool
	// HasClosingTimeout gives the Capture or Void of a hold a Timeout of its own. It requires OnOutcome, whose Outcome spans both calls.
	HasClosingTimeout bool
	// SkipLoad reads the initial balances but creates no key.
	SkipLoad bool
	// Overwrite permits replacing values that no run created.
	Overwrite bool
	// HistoryLimit bounds the number of recorded operations per key.
	HistoryLimit   int
	GeneratorIndex int
	// StartAt is the start of the warm-up; zero: as soon as the keys are loaded.
	StartAt time.Time
	// WaitForStart, if set, is called once the keys are loaded, and returns StartAt. A time in the past is
	// accepted, and delays the first operations.
	WaitForStart func() (time.Time, error)
	// MayOverlapEarlierRun means that an earlier run's writes may still be applied, which makes the balances unverifiable.
	MayOverlapEarlierRun bool
	// RecordDeltas keeps per-key deltas in the Result, so that a merge can name a wrong key.
	RecordDeltas bool

	// BulkStore loads and verifies the keys; nil: the Store under test.
	BulkStore Store
	// ExtraStores are independent clients that share the operations on the accounts with the Store under test.
	ExtraStores []Store
	// HotStores are the independent clients of the hot key; empty: the Store under test.
	HotStores []Store
	// Progress receives progress bars and a line per second; nil: none.
	Progress io.Writer
	// OnSecond, if set, replaces the line per second. Its Failed counts the failures since the previous call.
	OnSecond func(SecondReport)
	// OnTimeline, if set, borrows an unfinished result after each second.
	OnTimeline func(second int, unfinished *Result)
	// OnOutcome, if set, receives every operation, concurrently, in place of the timeline and the failure counts.
	OnOutcome func(Outcome)
	// ReportDelay postpones the report of each second, so that it includes slower operations.
	ReportDelay time.Duration
}

// Surge is an interval, counted from the end of the warm-up, with a multiple of the rate.
type Surge struct {
	From, To time.Duration
	Factor   float64
}

// Outcome is a finished operation. Its times count from the end of the warm-up.
type Outcome struct {
	Started, Completed time.Duration
	// Failure is a Failure constant or the name of an error status; empty for a success.
	Failure string
	// IsTimedOut marks a failure, whatever its status, that came in the last tenth of Config.Timeout or later.
	// IsContended marks a compare-and-set that had by then lost several races for its key.
	IsContended bool
	IsTimedOut  bool
	IsWrite     bool
	// HotClientIndex is the index in HotStores, or -1 for an operation on the accounts.
	HotClientIndex int
}

// DefaultConfig returns a short wallet run that a small machine sustains.
func DefaultConfig() Config {
	return Config{
		Plan: Plan{
			Workload: Wallet, KeyCount: 100_000, KeyPrefix: "account/",
			HotKey: "bench/merchant", HotOperation: HotAdd, PaymentPattern: AmongAccounts,
			Duration: 10 * time.Second, HistoryKeyCount: 16, GeneratorCount: 1,
		},
		Rate: 5000, HotRate: 5000, Concurrency: 1024, WritePercent: 20, AddPercent: 50, LegCount: 1, BatchSize: 100,
		Timeout: 10 * time.Second, HistoryLimit: 4_000_000,
	}
}

// Validate reports the first invalid parameter, by the name of its flag.
func (c *Config) Validate() error {
	if err := c.validatePlan(); err != nil {
		return err
	}
	switch {
	case !(c.Rate >= 0 && c.Rate <= maxRate && c.HotRate >= 0 && c.HotRate <= maxRate):
		return fmt.Errorf("--rate %v and --hot-rate %v must be between 0 and %.0f", c.Rate, c.HotRate, maxRate)
	case c.Concurrency < 1 || c.Concurrency > maxInFlight/2:
		return fmt.Errorf("--concurrency %d must be between 1 and %d", c.Concurrency, maxInFlight/2)
	case c.WritePercent < 0 || c.WritePercent > 100:
		return fmt.Errorf("--write-percent %d must be between 0 and 100", c.WritePercent)
	case min(c.AddPercent, c.HoldPercent) < 0 || max(c.AddPercent, c.HoldPercent) > 100:
		return fmt.Errorf("--add-percent %d and --hold-percent %d must be between 0 and 100", c.AddPercent, c.HoldPercent)
	case c.Workload != Payments && (c.HoldPercent != 0 || c.PaymentPattern != AmongAccounts || c.LegCount != 1 || c.Asset != ""):
		return errors.New("--payment-pattern, --hold-percent, --legs and --asset require --workload payments")
	case c.LegCount < 1 || c.LegCount > command.MaxLegs:
		return fmt.Errorf("--legs %d must be between 1 and %d", c.LegCount, command.MaxLegs)
	case c.PaymentPattern == Checkout && c.LegCount < 2:
		return errors.New("--payment-pattern checkout requires --legs 2 or more")
	case c.Asset != "" && command.ValidateAsset(c.Asset) != nil:
		return fmt.Errorf("--asset: %w", command.ValidateAsset(c.Asset))
	case c.UsesIdempotencyKeys && c.Workload == Merchant && c.HotOperation == HotUpdate:
		return errors.New("--idempotency-keys excludes --hot-operation update, whose merged writes have request IDs")
	case c.BatchSize < 1 || c.BatchSize > maxBatchSize:
		return fmt.Errorf("--batch-size %d must be between 1 and %d", c.BatchSize, maxBatchSize)
	case c.Timeout <= 0:
		return fmt.Errorf("--timeout %v must be positive", c.Timeout)
	case c.HistoryLimit < 0:
		return fmt.Errorf("--history-limit %d must not be negative", c.HistoryLimit)
	case c.GeneratorIndex < 0 || c.GeneratorIndex >= c.GeneratorCount:
		return fmt.Errorf("--generator-index %d must be between 0 and %d", c.GeneratorIndex, c.GeneratorCount-1)
	case c.GeneratorCount > 1 && c.StartAt.IsZero() && c.WaitForStart == nil:
		return errors.New("--start-at is required when --generator-count exceeds 1")
	case c.SkipLoad && c.Overwrite:
		return errors.New("--skip-load and --overwrite are mutually exclusive")
	}
	return nil
}

func (p *Plan) validatePlan() error {
	switch {
	case !slices.Contains([]Workload{Wallet, Merchant, Payments, BatchGet, Scan}, p.Workload):
		return fmt.Errorf("--workload %q must be wallet, merchant, payments, batch-get or scan", p.Workload)
	case p.Workload == Payments && !slices.Contains([]PaymentPattern{AmongAccounts, ToMerchant, FromPayroll, Checkout}, p.PaymentPattern):
		return fmt.Errorf("--payment-pattern %q must be accounts, merchant, payroll or checkout", p.PaymentPattern)
	case p.Workload == Payments && (p.ValueSize != 0 || p.KeyCount < 2):
		return fmt.Errorf("--workload payments requires a --value-size of 0 and at least 2 --keys, not %d and %d", p.ValueSize, p.KeyCount)
	case !slices.Contains([]HotOperation{HotAdd, HotUpdate, HotCompareAndSet, HotGet}, p.HotOperation):
		return fmt.Errorf("--hot-operation %q must be add, update, compare-and-set or get", p.HotOperation)
	case p.KeyCount < 1 || p.KeyCount > maxKeyCount:
		return fmt.Errorf("--keys %d must be between 1 and %d", p.KeyCount, maxKeyCount)
	case len(p.KeyPrefix) > command.MaxKeyBytes-maxIndexDigits || !utf8.ValidString(p.KeyPrefix):
		return fmt.Errorf("--key-prefix must be UTF-8 of at most %d bytes", command.MaxKeyBytes-maxIndexDigits)
	case p.HotKey == "" || len(p.HotKey) > command.MaxKeyBytes || !utf8.ValidString(p.HotKey):
		return fmt.Errorf("--hot-key must be UTF-8 of 1 to %d bytes", command.MaxKeyBytes)
	case p.ValueSize != 0 && (p.ValueSize < balanceDigits || p.ValueSize > command.MaxValueBytes):
		return fmt.Errorf("--value-size %d must be 0 or between %d and %d", p.ValueSize, balanceDigits, command.MaxValueBytes)
	case p.Duration <= 0 || p.WarmUp < 0:
		return fmt.Errorf("--duration %v must be positive and --warm-up %v not negative", p.Duration, p.WarmUp)
	case p.HistoryKeyCount < 0 || p.HistoryKeyCount > 100_000:
		return fmt.Errorf("--history-keys %d must be between 0 and 100000", p.HistoryKeyCount)
	case p.GeneratorCount < 1:
		return fmt.Errorf("--generator-count %d must be at least 1", p.GeneratorCount)
	}
	return nil
}
