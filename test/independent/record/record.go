package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"
)

// The keys of Record.Counts. They show that a run reached the situations that it claims to test.
const (
	CountReweights         = "forced vote changes"
	CountMembershipChanges = "membership changes"
	CountTakeovers         = "takeovers"
	CountFullRestarts      = "restarts of all nodes"
	CountLostDisks         = "wiped or rolled-back disks"
	CountSingleOldDisks    = "single old disks beside dead voters"
)

// Record is the input of the checks.
type Record struct {
	ReplicaCount          int
	Seed                  uint64
	Origin                time.Time // The wall time of offset 0. The nodes share this clock, which must not step during a run.
	Phases                []Phase
	SlowDisks             []SlowDisks
	ProgressProbes        []ProgressProbe
	Snapshots             []Snapshot
	ForeignKeyCount       []uint64 // Per visit: the keys in another cluster that had served on this cluster's addresses.
	Digests               []Digest
	Counts                map[string]int
	Crashes               []string // Processes that exited by themselves, and halted replicas.
	Failures              []string // Steps of the run that failed or timed out.
	RestoredCalls         []Call   // Repeats of earlier writes, sent to the cluster restored from a backup.
	RestoredHoldCalls     []Call   // To that cluster too: repeats and captures of holds that the backup had open.
	ReplacedMinorityCalls []Call   // Those of a separate cluster, in which a replaced minority resumed.
	ShortRetention        ShortRetention
	BenchReports          []BenchReport
	BenchRestores         []BenchRestore
	OldForms              []OldFormProbe
	Admissions            []AdmissionProbe
	Calls                 []Call `json:"-"`
}

// ConvertUnixMs returns the offset of a wall time.
func (r *Record) ConvertUnixMs(unixMs int64) time.Duration {
	return time.UnixMilli(unixMs).Sub(r.Origin)
}

// ShortRetention has the calls of a separate cluster, in which each write credits 1 to a key of its own:
// Key for an Add, and otherwise To. The reads follow all writes.
type ShortRetention struct {
	Retention time.Duration // Both request_retention and idempotency_retention.
	Calls     []Call
}

// BenchReport is a part of the output of `wqkv bench --json`.
type BenchReport struct {
	Workload         string   `json:"workload"`
	IsVerified       bool     `json:"verified"`
	Inconclusive     string   `json:"inconclusive"`
	Violations       []string `json:"violations"`
	Read, Write, Hot struct{ Succeeded, Failed int }
}

// BenchRestore compares a restored backup with the final state of the cluster on which the benchmarks ran.
type BenchRestore struct {
	IsAtRest             bool  // The backup followed the last write.
	ExpectedTotal, Total int64 // Of the accounts of the workload payments.
	HasFinalValues       bool
}

// OldFormProbe is a request in a form that api_version 5 refuses.
type OldFormProbe struct {
	Form, Node string
	Code       string // Empty if the request was accepted.
}

// AdmissionProbe describes a member that had run for seconds with an empty directory, without rejoin-cluster-id.
type AdmissionProbe struct {
	Node                string
	IsReportedAsWaiting bool // By the cluster status.
	IsStarted           bool // By its /startupz.
}

// Phase is one fault with its recovery.
type Phase struct {
	Interval
	Name string
}

// SlowDisks is an interval in which every write quorum had a flush that took at least Delay.
type SlowDisks struct {
	Interval
	Delay time.Duration
}

// ProgressProbe is a write and a read of one shard during a fault, retried until a timeout.
type ProgressProbe struct {
	Phase, Interface string
	Shard            uint32
	IsCompleted      bool
	FailedNodes      []string
	Tables           []VoteTable // After a failed attempt: the shard's newest table, or both of a change.
}

// IsExempt reports that the failed nodes leave no write quorum. Every allowed table tolerates one failure.
func (p ProgressProbe) IsExempt() bool {
	return len(p.FailedNodes) > 1 && slices.ContainsFunc(p.Tables, func(table VoteTable) bool {
		var votes uint32
		for node, nodeVotes := range table.Votes {
			if !slices.Contains(p.FailedNodes, node) {
				votes += nodeVotes
			}
		}
		return votes < table.WriteThreshold
	})
}

// VoteTable is a shard's votes by node name.
type VoteTable struct {
	Votes          map[string]uint32
	WriteThreshold uint32
}

// Snapshot is the content of an export, or of a cluster restored from a backup taken in Interval.
type Snapshot struct {
	Interval
	IsRestored      bool
	Consistency     string
	Values          map[string]string
	Held, InTransit int64
}

// Digest is the hash of one replica.
type Digest struct {
	Node                 string
	Shard                uint32
	AppliedIndex, Digest uint64
}

// Save writes gzipped JSON Lines: the record without its calls, and then each call.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Fails only for an invalid level.
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(r)
	for index := 0; index < len(r.Calls) && err == nil; index++ {
		err = encoder.Encode(&r.Calls[index])
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(decompressor)
	var loaded Record
	if err := decoder.Decode(&loaded); err != nil {
		return nil, err
	}
	for {
		var call Call
		if err := decoder.Decode(&call); errors.Is(err, io.EOF) {
			return &loaded, nil
		} else if err != nil {
			return nil, err
		}
		loaded.Calls = append(loaded.Calls, call)
	}
}
