package ledger

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// Join finds the money of a snapshot that is decided and not posted. Only the key's own shard knows whether a Finish
// has arrived, so it needs the records of all shards. The zero value is ready to use.
type Join struct {
	isDebit   map[postingName]bool
	decisions []Decision
}

type postingName struct {
	attemptID command.AttemptID
	version   uint64
	key       string
}

// AddRecord copies what it needs of record.
func (j *Join) AddRecord(record *Record) {
	switch record.kind {
	case stateformat.PostingRecord:
		if j.isDebit == nil {
			j.isDebit = map[postingName]bool{}
		}
		added := &record.posting
		j.isDebit[postingName{added.AttemptID, added.Version, string(added.GetKey())}] = added.isDebit
	case stateformat.DecisionRecord:
		decision := record.decision
		decision.data = slices.Clone(decision.data)
		j.decisions = append(j.decisions, decision)
	}
}

// IterateTransit yields each change that a Finish has yet to make to the sum of a key's balance and held amount.
func (j *Join) IterateTransit(yield func(key []byte, amount int64) bool) {
	for index := range j.decisions {
		for _, finish := range j.decisions[index].IterateFinishes {
			isDebit, found := j.isDebit[postingName{finish.AttemptID, finish.Version, string(finish.Key)}]
			if !found || finish.Amount == 0 || finish.Step != command.FinishPost && finish.Step != command.FinishCapture {
				continue
			}
			if isDebit {
				finish.Amount = -finish.Amount
			}
			if !yield(finish.Key, finish.Amount) {
				return
			}
		}
	}
}
