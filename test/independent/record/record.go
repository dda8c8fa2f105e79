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
	ReplicaCount    int
	Seed            uint64
	Phases          []Phase
	SlowDisks       []SlowDisks
	ProgressProbes  []ProgressProbe
	Snapshots       []Snapshot
	ForeignKeyCount []uint64 // Per visit: the keys in another cluster that had served on this cluster's addresses.
	Digests         []Digest
	Counts          map[string]int
	Crashes         []string // Processes that exited by themselves, and halted replicas.
	Failures        []string // Steps of the run that failed or timed out.
	RestoredCalls   []Call   // Repeats of earlier writes, sent to the cluster restored from a backup.
	Calls           []Call   `json:"-"`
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
