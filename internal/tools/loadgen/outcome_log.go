package loadgen

import (
	"bufio"
	"encoding/json"
	"io"
	"sync"
	"sync/atomic"

	"bunting.example/wqkv/internal/core/command"
)

// An OutcomeLog has a run's first oldestOutcomeCount writes, and one in outcomeSampleInterval of the later ones.
const (
	oldestOutcomeCount    = 10_000
	outcomeSampleInterval = 1000
)

// loggedWrite is one line of an OutcomeLog.
type loggedWrite struct {
	// Command is encoded, with its identity and its first_sent_at.
	Command []byte       `json:"command"`
	Outcome firstOutcome `json:"outcome"`
}

// firstOutcome is the part of a result that every interface returns, and that every resend must repeat.
type firstOutcome struct {
	Status  string `json:"status"`
	Version uint64 `json:"version,omitempty"`
	Balance int64  `json:"balance,omitempty"`
}

func buildFirstOutcome(kind command.Kind, result *command.Result) firstOutcome {
	first := firstOutcome{Status: result.Status.String()}
	// The resend of a rejected write can report the key's present version.
	if result.Status == command.StatusOK && !kind.IsClosing() {
		first.Balance = result.Balance
	}
	// The gRPC and JSON responses of protocol version 4 lack the version of a Transfer.
	if result.Status == command.StatusOK && (kind == command.Put || kind == command.Add) {
		first.Version = result.Version
	}
	return first
}

// OutcomeLog writes a sample of a run's writes and their outcomes as JSON Lines, for Resend. It is safe for concurrent use.
type OutcomeLog struct {
	writeCount atomic.Int64

	mutex sync.Mutex
	// output keeps its first error until Flush.
	output *bufio.Writer
}

// NewOutcomeLog returns a log that writes to output. The caller calls Flush after the run.
func NewOutcomeLog(output io.Writer) *OutcomeLog {
	return &OutcomeLog{output: bufio.NewWriter(output)}
}

// recordOutcome takes the definite result of a write.
func (l *OutcomeLog) recordOutcome(request *command.Command, result *command.Result) {
	count := l.writeCount.Add(1)
	if count > oldestOutcomeCount && count%outcomeSampleInterval != 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = json.NewEncoder(l.output).Encode(loggedWrite{request.AppendForCluster(nil, 1), buildFirstOutcome(request.Kind, result)})
}

// Flush writes the buffered lines, and returns the first error of all writes.
func (l *OutcomeLog) Flush() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.output.Flush()
}
