// Package sim runs the production engine and storage over a simulated network, disk and
// clock. A seed determines the whole run: the cluster, the enabled faults and their schedule.
//
// A run injects faults under load, heals only a read quorum or only a write quorum and
// requires progress, then heals everything and requires convergence. The invariants in
// oracle.go are checked after every engine iteration, and linearizability at the end.
// The archive has further ones, in archive_oracle.go, outcome_oracle.go and backups.go,
// and history in history_oracle.go, history_clients.go and feed_clients.go. Accounts have theirs in ledger_oracle.go.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
)

// cpuSeedInterval selects the seeds whose iterations take time.
const cpuSeedInterval = 4

// Result describes one run.
type Result struct {
	// TraceHash covers every frame, batch and response, with its time.
	TraceHash uint64
	// Counts contains how often each fault was injected and each rare state was reached.
	Counts map[string]int
}

// violation is the panic value that ends a run at the first broken invariant.
type violation string

// outOfLimits is the panic value that ends a run whose disk losses exceed what a vote table tolerates.
type outOfLimits struct{}

// Run simulates one seed. trace, if not nil, receives a line per event and does not change the run.
func Run(seed uint64, trace io.Writer) (Result, error) {
	c := newCluster(seed, trace)
	err := c.catchViolation(func() {
		s := drawScenario(c.random)
		if seed%cpuSeedInterval == 0 {
			c.count("CPU cost")
			s.costs, s.sharedCPUCount = buildCPUCosts(pick[float64](c.random, 1, 30, 300)), pick(c.random, 0, 1, 3)
		}
		if isExtendedSeed(seed) {
			c.addExtendedFault(&s)
		} else if isRunningStallSeed(seed) {
			configureRunningStall(&s)
		} else if isReplacedMinoritySeed(seed) {
			configureReplacedMinority(&s)
		} else if isTrustSeed(seed) {
			configureTrust(&s)
		} else if isPlannedRebootSeed(seed) {
			configurePlannedReboots(&s)
		} else if isTwoFaultyVotersSeed(seed) {
			configureTwoFaultyVoters(&s)
		} else if isOnsetSeed(seed) {
			c.configureOnset(&s)
		} else if isLedgerSeed(seed) {
			c.configureLedger(&s)
			limitLinks(&s, seed)
		}
		s.routesAllCredits = seed%otherCellSeedInterval == 0
		if seed%upgradeSeedInterval == 0 {
			configureUpgrade(&s, seed)
		}
		if seed%plainSeedInterval != 0 {
			c.configureArchive(&s)
		}
		if c.drawPercent(historyPercent) {
			c.configureHistory(&s)
		}
		c.start(s)
		c.scheduleUpgrade()
		if isScanSeed(seed) {
			c.scheduleScan()
		}
		c.runFaultPhase()
		c.runQuorumPhase()
		c.runConvergencePhase()
		c.runArchivePhase()
		c.runHistoryPhase()
		c.checkLinearizability()
	})
	return c.finishRun(seed, "", err)
}

// finishRun adds the command that replays seed to err.
func (c *cluster) finishRun(seed uint64, replayFlags string, err error) (Result, error) {
	if err != nil {
		err = fmt.Errorf("seed %d: %w\nreplay: go run ./internal/testsupport/sim/cmd/simulate%s -first %d -count 1 -trace", seed, err, replayFlags, seed)
	}
	c.counts["virtual milliseconds"] = int(c.now.Milliseconds())
	return Result{TraceHash: c.traceHash, Counts: c.counts}, err
}

// catchViolation also converts a panic of the code under test, so that it is reported with its seed.
func (c *cluster) catchViolation(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case outOfLimits:
			c.count("run ended early: the planner's table does not tolerate the disk losses")
		case violation:
			err = fmt.Errorf("at %v: %s", c.now, cause)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", c.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func failf(format string, arguments ...any) { panic(violation(fmt.Sprintf(format, arguments...))) }

func requireNoError(operation string, err error) {
	if err != nil {
		failf("%s: %v", operation, err)
	}
}
