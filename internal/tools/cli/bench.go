package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	maxClients      = 1000
	benchWindowHelp = "also report the seconds `[NAME=]FROM-TO`; repeatable"
	// An open loop gets no more threads than it needs. Waking idle ones doubles its own send delay: see journal/peak-latency.md.
	minGeneratorThreads    = 12
	ratePerGeneratorThread = 60_000
)

// benchOptions are the flags of bench.
type benchOptions struct {
	config         loadgen.Config
	connection     *clientFlags
	interfaceName  string
	proxyAddresses []string
	isHedging      switchValue
	clientCount    int
	hotClientCount int
	resultPath     string
	outcomePath    string
	windowTexts    []string
}

func newBenchCommand() *cobra.Command {
	options := &benchOptions{config: loadgen.DefaultConfig(), isHedging: true}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload, measure its latency and verify every balance",
		Long: `Load accounts, run a workload, and verify that every balance equals what the
acknowledged writes imply. Latency runs from the intended send time and includes
retries; a failed operation counts as taking --timeout. Exit code 3: not verified.

Keys that contain other data are left alone unless --overwrite is given.`,
		Example: `  wqkv bench --workload wallet --keys 100000 --rate 20000 --duration 30s
  wqkv bench --workload merchant --hot-key merchant/1 --hot-rate 5000 --json
  wqkv bench --workload payments --payment-pattern merchant --hold-percent 10
  wqkv bench --workload payments --payment-pattern checkout --legs 4 --asset USD
  wqkv bench --rate 0 --concurrency 4096 --interface grpc`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runBenchmark(command) },
	}
	options.connection = addClientFlags(command)
	options.addFlags(command.Flags())
	command.AddCommand(newBenchMergeCommand(), newBenchResendCommand())
	return command
}

func (o *benchOptions) addFlags(flags *pflag.FlagSet) {
	config := &o.config
	flags.StringVar((*string)(&config.Workload), "workload", string(config.Workload), "wallet, merchant, payments, batch-get or scan")
	flags.IntVar(&config.KeyCount, "keys", config.KeyCount, "number of accounts")
	flags.StringVar(&config.KeyPrefix, "key-prefix", config.KeyPrefix, "prefix of the account keys")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "operations per second, over all generators; 0: closed loop")
	flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "operations in flight in a closed loop")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the measured interval")
	flags.DurationVar(&config.WarmUp, "warm-up", 0, "unmeasured load before the measured interval")
	flags.IntVar(&config.WritePercent, "write-percent", config.WritePercent, "percentage of operations that are writes; 100 by default for payments")
	flags.IntVar(&config.AddPercent, "add-percent", config.AddPercent, "percentage of writes that are an Add instead of a compare-and-set")
	flags.StringVar((*string)(&config.PaymentPattern), "payment-pattern", string(config.PaymentPattern), "payments: accounts (among them), merchant (one leg to --hot-key), payroll (all from it) or checkout (one leg to it, and one to a fee account)")
	flags.IntVar(&config.LegCount, "legs", config.LegCount, "payments: payees of each payment, which has one payer; 2 by default for checkout")
	flags.StringVar(&config.Asset, "asset", "", "payments: make the keys accounts of this `asset`, for good; the default --key-prefix and --hot-key then start with it")
	flags.IntVar(&config.HoldPercent, "hold-percent", 0, "payments: percentage of transfers that are a hold followed by a capture or a void")
	flags.BoolVar(&config.UsesIdempotencyKeys, "idempotency-keys", false, "send idempotency keys, with first_sent_at, instead of request IDs")
	flags.StringVar(&o.outcomePath, "outcome-file", "", "write the oldest 10,000 writes and one in 1,000 of the rest to this new `file`, for 'bench resend'")
	flags.BoolVar(&config.UsesTurns, "turns", false, "with --interface go, do each compare-and-set as the client's Update does: in a turn, with no quorum read")
	flags.IntVar(&config.ValueSize, "value-size", 0, "pad values to this many `bytes`; all writes are then compare-and-set")
	flags.IntVar(&config.BatchSize, "batch-size", config.BatchSize, "keys per call in the batch-get and scan workloads")
	o.addInterfaceFlag(flags)
	flags.StringSliceVar(&o.proxyAddresses, "proxy", nil, "`host:port` of each 'wqkv proxy' that gets the measured load; loading and verifying still use --endpoints")
	flags.IntVar(&o.clientCount, "clients", 1, "independent clients of the accounts in this generator; each operation of an open loop draws one")
	flags.Var(&o.isHedging, "hedging", "hedge the Go client's reads")
	flags.StringVar(&config.HotKey, "hot-key", config.HotKey, "merchant: the key to which each update adds 1; payments: the merchant or payroll account")
	flags.Float64Var(&config.HotRate, "hot-rate", config.HotRate, "merchant: updates per second, over all generators; 0: closed loop")
	flags.IntVar(&o.hotClientCount, "hot-clients", 8, "merchant: independent clients of the hot key in this generator")
	flags.StringVar((*string)(&config.HotOperation), "hot-operation", string(config.HotOperation), "merchant: add, update, compare-and-set or get")
	flags.BoolVar(&config.SkipLoad, "skip-load", false, "create no key; only read the initial balances")
	flags.BoolVar(&config.Overwrite, "overwrite", false, "replace values that bench did not create")
	flags.IntVar(&config.HistoryKeyCount, "history-keys", config.HistoryKeyCount, "accounts whose histories are checked for linearizability")
	flags.IntVar(&config.HistoryLimit, "history-limit", config.HistoryLimit, "operations recorded per key; later ones are not checked")
	flags.StringArrayVar(&o.windowTexts, "window", nil, benchWindowHelp)
	flags.IntVar(&config.GeneratorCount, "generator-count", config.GeneratorCount, "number of generators in a distributed run")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0, "index of this generator, from 0")
	flags.Func("start-at", "start `time` common to all generators, as Unix seconds or RFC 3339", func(text string) error {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			config.StartAt = time.Unix(seconds, 0)
			return nil
		}
		return config.StartAt.UnmarshalText([]byte(text))
	})
	flags.StringVar(&o.resultPath, "result-file", "", "write histograms, checksums and histories to this new `file`, for 'bench merge'")
	flags.BoolVar(&config.RecordDeltas, "record-deltas", false, "add per-key deltas to the result file, so that a merge can name a wrong key")
}

func (o *benchOptions) addInterfaceFlag(flags *pflag.FlagSet) {
	flags.StringVar(&o.interfaceName, "interface", "go", "go, grpc, grpc-health (balanced by the library, with health checks), stream or json")
}

func (o *benchOptions) validateInterface() error {
	if o.interfaceName != "go" && loadgen.HTTPStores[o.interfaceName] == nil {
		return fmt.Errorf("--interface %q must be go, grpc, grpc-health, stream or json", o.interfaceName)
	}
	return nil
}

func (o *benchOptions) validate() error {
	if err := o.validateInterface(); err != nil {
		return err
	}
	switch {
	case o.outcomePath != "" && !o.config.UsesIdempotencyKeys:
		return errors.New("--outcome-file requires --idempotency-keys")
	case o.interfaceName != "go" && o.config.UsesTurns:
		return errors.New("--turns requires --interface go")
	case o.interfaceName == "go" && len(o.proxyAddresses) > 0:
		return errors.New("--proxy requires --interface grpc, grpc-health, stream or json")
	case o.clientCount < 1 || o.clientCount > maxClients:
		return fmt.Errorf("--clients %d must be between 1 and %d", o.clientCount, maxClients)
	case o.hotClientCount < 1 || o.hotClientCount > maxClients:
		return fmt.Errorf("--hot-clients %d must be between 1 and %d", o.hotClientCount, maxClients)
	case o.config.GeneratorCount > 1 && o.resultPath == "":
		return errors.New("--result-file is required when --generator-count exceeds 1")
	}
	return o.config.Validate()
}

// completeDefaults sets those that depend on other flags.
func (o *benchOptions) completeDefaults(flags *pflag.FlagSet) {
	config := &o.config
	if config.Workload == loadgen.Payments && !flags.Changed("write-percent") {
		config.WritePercent = 100
	}
	if config.PaymentPattern == loadgen.Checkout && !flags.Changed("legs") {
		config.LegCount = 2
	}
	// The other workloads could not write the default keys once they are accounts.
	if config.Asset != "" && !flags.Changed("key-prefix") {
		config.KeyPrefix = config.Asset + "/" + config.KeyPrefix
	}
	if config.Asset != "" && !flags.Changed("hot-key") {
		config.HotKey = config.Asset + "/" + config.HotKey
	}
}

func (o *benchOptions) runBenchmark(command *cobra.Command) error {
	o.config.Timeout, o.config.Progress = o.connection.timeout, command.ErrOrStderr()
	o.completeDefaults(command.Flags())
	if err := o.validate(); err != nil {
		return usageError{err}
	}
	windows, err := loadgen.ParseWindows(o.windowTexts, o.config.Duration)
	if err != nil {
		return usageError{err}
	}
	// The file is created first, so that a bad path does not cost a whole run.
	var resultFile *os.File
	if o.resultPath != "" {
		if resultFile, err = createNewFile(o.resultPath); err != nil {
			return err
		}
		defer resultFile.Close()
	}
	result, err := o.generateRecordedLoad(command.Context())
	if resultFile != nil {
		if err != nil {
			return errors.Join(err, os.Remove(o.resultPath))
		}
		err = errors.Join(result.Encode(resultFile), resultFile.Sync())
	}
	if err != nil {
		return err
	}
	report, err := loadgen.Merge(command.Context(), []*loadgen.Result{result}, loadgen.MergeOptions{Windows: windows})
	if err != nil {
		return err
	}
	if o.config.GeneratorCount > 1 && report.ViolationCount == 0 {
		report.Inconclusive = "this is one generator's share; pass all result files to 'wqkv bench merge'"
		return printBenchReport(command, &report)
	}
	if err := printBenchReport(command, &report); err != nil {
		return err
	}
	return checkBenchVerified(&report)
}

func createNewFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// generateRecordedLoad keeps the outcome file of a failed run too, because its writes were acknowledged.
func (o *benchOptions) generateRecordedLoad(ctx context.Context) (*loadgen.Result, error) {
	if o.outcomePath == "" {
		return o.generateLoad(ctx)
	}
	file, err := createNewFile(o.outcomePath)
	if err != nil {
		return nil, err
	}
	o.config.OutcomeLog = loadgen.NewOutcomeLog(file)
	result, err := o.generateLoad(ctx)
	return result, errors.Join(err, o.config.OutcomeLog.Flush(), file.Close())
}

func (o *benchOptions) generateLoad(ctx context.Context) (*loadgen.Result, error) {
	if o.interfaceName == "go" && o.config.Rate > 0 {
		rate := int(o.config.Rate) / o.config.GeneratorCount
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minGeneratorThreads, rate/ratePerGeneratorThread)))
	}
	// Keys are loaded and verified through the Go client, whichever interface is measured.
	interfaceNames := append([]string{"go"}, slices.Repeat([]string{o.interfaceName}, o.clientCount)...)
	for index := 0; o.config.Workload == loadgen.Merchant && index < o.hotClientCount; index++ {
		interfaceNames = append(interfaceNames, o.interfaceName)
	}
	var stores []loadgen.Store
	for _, interfaceName := range interfaceNames {
		store, err := o.openStore(ctx, interfaceName)
		if err != nil {
			return nil, err
		}
		defer store.Close()
		stores = append(stores, store)
	}
	o.config.BulkStore, o.config.HotStores = stores[0], stores[1+o.clientCount:]
	o.config.ExtraStores = stores[2 : 1+o.clientCount]
	if o.interfaceName == "go" {
		o.config.BulkStore = stores[1] // the load then opens the measured client's connections
	}
	return loadgen.Generate(ctx, o.config, stores[1])
}

func (o *benchOptions) openStore(ctx context.Context, interfaceName string) (loadgen.Store, error) {
	if interfaceName == "go" {
		config := o.connection.buildClientConfig()
		config.DisableHedging = !bool(o.isHedging)
		return loadgen.OpenClientStore(ctx, config)
	}
	if len(o.proxyAddresses) == 0 {
		return loadgen.HTTPStores[interfaceName](o.connection.endpoints, o.connection.tlsConfig), nil
	}
	var urls []string
	for _, address := range o.proxyAddresses {
		urls = append(urls, "http://"+strings.TrimPrefix(address, "http://"))
	}
	return loadgen.HTTPStores[interfaceName](urls, nil), nil
}
