package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// plan is the TOML file that all machines share. Rates and key counts are per storage machine, so a plan fits any size.
type plan struct {
	NodesPerMachine int      `toml:"nodes_per_machine"`
	InitFlags       []string `toml:"init_flags"`
	ServerFlags     []string `toml:"server_flags"`
	Steps           []step   `toml:"step"`
}

// step is one verified bench run of every tenant, or one run of the echo.
type step struct {
	Name string `toml:"name"`
	// Interface is "go" (the default), "proxy" or "echo".
	Interface string `toml:"interface"`
	// Rate is in operations per second; 0: closed loop, with Concurrency in flight per generator.
	Rate        float64 `toml:"rate"`
	Concurrency int     `toml:"concurrency"`
	// UsesTurns and UsesIdempotencyKeys are the flags --turns and --idempotency-keys of `wqkv bench`.
	UsesTurns           bool `toml:"turns"`
	UsesIdempotencyKeys bool `toml:"idempotency_keys"`
	// RecordsDeltas is its flag --record-deltas. It adds about a byte per key to the result of each generator.
	RecordsDeltas bool `toml:"record_deltas"`
	// SendsTransfers makes every write a transfer between two accounts.
	SendsTransfers bool `toml:"transfers"`
	// WritePercent is by default 100 with SendsTransfers, and otherwise that of `wqkv bench`.
	WritePercent int `toml:"write_percent"`
	// ClientCount is the number of independent Go clients that share a generator's rate; 0: one.
	ClientCount int `toml:"clients"`
	// Steps with equal KeySet, KeyCount, TenantSize and CellCount use the same keys.
	KeySet   string `toml:"key_set"`
	KeyCount int    `toml:"keys"`
	// A tenant is TenantSize generators that share keys, and is verified by itself; 0: all generators.
	TenantSize int `toml:"tenant_size"`
	// CellCount confines a tenant's keys to that many cells, as a sharded service would; 0: all.
	CellCount int `toml:"cells"`

	// HotRate is the rate of the hot key, summed over HotClientCount clients in all; 0: no hot key.
	HotRate        float64              `toml:"hot_rate"`
	HotClientCount int                  `toml:"hot_clients"`
	HotOperation   loadgen.HotOperation `toml:"hot_operation"`
	HotKey         string               `toml:"hot_key"`

	// HasFeedConsumer makes the first observer follow and verify the changes of KeySet, which the next step must not write.
	HasFeedConsumer bool `toml:"feed"`
	// BackupSecond is the time after the warm-up at which the second observer starts a backup; 0: no backup.
	BackupSecond int `toml:"backup_second"`

	// WaitsForSignal delays the start until the key largerun/NAME/signal exists. Whoever writes
	// that key knows the start to a second, and can time faults from outside the machines.
	WaitsForSignal bool    `toml:"wait_for_signal"`
	WarmUpSeconds  int     `toml:"warm_up_seconds"`
	Phases         []phase `toml:"phases"`
}

// phase is an interval of a step that is reported by itself. Its faults apply to one storage machine in seven.
type phase struct {
	Name    string `toml:"name"`
	Seconds int    `toml:"seconds"`
	// Group, from 0 to 6, selects them. Use a new group for each fault: votes and leaders stay away from the last one for a while.
	Group int `toml:"group"`
	// HasSingleMachine confines the faults to the first machine of Group.
	HasSingleMachine bool `toml:"single_machine"`
	// RateFactor multiplies the step's rates; 0: 1.
	RateFactor float64 `toml:"rate_factor"`
	// Pauses of PauseMs begin at random intervals with the mean PauseIntervalMs.
	PauseMs         int `toml:"pause_ms"`
	PauseIntervalMs int `toml:"pause_interval_ms"`
	NetworkDelayMs  int `toml:"network_delay_ms"`
	// ReweightRate is the forced vote changes per second and storage machine. The hot key's shard gets ten more.
	ReweightRate float64 `toml:"reweight_rate"`
	// IsProfiled saves a CPU profile of each selected machine's first node.
	IsProfiled bool `toml:"profile"`
}

func readPlan(path string) (parsed plan, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return parsed, err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&parsed); err != nil {
		return parsed, fmt.Errorf("plan %s: %w", path, err)
	}
	parsed.NodesPerMachine = cmp.Or(parsed.NodesPerMachine, 1)
	tenantSizes := map[string]int{}
	for index := range parsed.Steps {
		s := &parsed.Steps[index]
		s.HotOperation, s.HotKey, s.KeySet = cmp.Or(s.HotOperation, loadgen.HotAdd), cmp.Or(s.HotKey, "bench/merchant"), cmp.Or(s.KeySet, "account")
		if s.Name == "" || len(s.Phases) == 0 || s.HotRate > 0 && s.TenantSize > 0 {
			return parsed, fmt.Errorf("plan %s: step %d needs a name and phases, and cannot have both hot_rate and tenant_size", path, index+1)
		}
		// The fence between steps covers only a tenant's own generators.
		if size, isUsed := tenantSizes[s.KeySet]; isUsed && s.TenantSize > 0 && s.TenantSize != size {
			return parsed, fmt.Errorf("plan %s: step %d has tenant_size %d, expected %d as in the earlier steps of key_set %q", path, index+1, s.TenantSize, size, s.KeySet)
		} else if s.TenantSize > 0 {
			tenantSizes[s.KeySet] = s.TenantSize
		}
	}
	return parsed, nil
}

// listWindows returns the phases as seconds after the warm-up.
func (s *step) listWindows() (windows []loadgen.Window) {
	second := 0
	for _, current := range s.Phases {
		windows = append(windows, loadgen.Window{Name: current.Name, FromSecond: second, ToSecond: second + current.Seconds})
		second += current.Seconds
	}
	return windows
}

func (s *step) listSurges() (surges []loadgen.Surge) {
	for index, window := range s.listWindows() {
		if factor := s.Phases[index].RateFactor; factor > 0 {
			surges = append(surges, loadgen.Surge{From: time.Duration(window.FromSecond) * time.Second, To: time.Duration(window.ToSecond) * time.Second, Factor: factor})
		}
	}
	return surges
}

// getTime returns the time of a second of the timeline, for a step whose warm-up begins at start.
func (s *step) getTime(start time.Time, second int) time.Time {
	return start.Add(time.Duration(s.WarmUpSeconds+second) * time.Second)
}

func (s *step) countSeconds() int { return s.listWindows()[len(s.Phases)-1].ToSecond }
