package ledger

// A backup copies postings and decisions unchanged. They name each other by attempt, key and version, and name no shard,
// so a restored cluster with any number of shards finishes or aborts them as the copied one would have.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/stateformat"
)

// IsRecordKind reports whether ReadRecord reads kind.
func IsRecordKind(kind stateformat.RecordKind) bool {
	return kind == stateformat.AccountRecord || kind == stateformat.PostingRecord || kind == stateformat.DecisionRecord
}

// Record is a decoded backup record. It has the fields that its kind needs, and aliases its encoding.
type Record struct {
	kind       stateformat.RecordKind
	accountKey []byte
	account    command.Account
	posting    Posting
	decision   Decision
}

// ReadRecord reads the fields that follow kind, and fails reader if kind belongs to another package.
func ReadRecord(kind stateformat.RecordKind, reader *codec.Reader) Record {
	record := Record{kind: kind}
	switch kind {
	case stateformat.AccountRecord:
		record.accountKey = reader.Take(reader.Count(command.MaxKeyBytes))
		record.account = command.ReadAccount(reader)
		if command.ValidateAsset(record.account.Asset) != nil {
			reader.Fail()
		}
	case stateformat.PostingRecord:
		record.posting = readPosting(reader)
	case stateformat.DecisionRecord:
		record.decision = readDecision(reader)
	default:
		reader.Fail()
	}
	return record
}

// Describe returns what a backup must know of r, whose encoding is encoded.
func (r *Record) Describe(encoded []byte) stateformat.Record {
	switch {
	case r.kind == stateformat.AccountRecord:
		return stateformat.Record{Encoded: encoded, KeyHash: command.HashKey(r.accountKey), From: r.accountKey}
	case r.kind == stateformat.DecisionRecord:
		return stateformat.Record{Encoded: encoded, KeyHash: r.decision.Identity.KeyHash}
	case r.posting.isHeld:
		return stateformat.Record{Encoded: encoded, KeyHash: r.posting.keyHash, Amount: r.posting.amount, From: r.posting.GetKey()}
	}
	return stateformat.Record{Encoded: encoded, KeyHash: r.posting.keyHash, From: r.posting.GetKey()}
}

// GetAccount returns false for a posting or a decision.
func (r *Record) GetAccount() (key []byte, account command.Account, ok bool) {
	return r.accountKey, r.account, r.kind == stateformat.AccountRecord
}

// YieldRecords yields the records of the accounts in keyView, in the order of their keys, and then those of the
// postings and the decisions. Each is valid until the next one.
func (s *View) YieldRecords(keyView *keys.View, yield func(stateformat.Record) bool) bool {
	isOpen := true
	if s.hasAccounts {
		var encoded []byte
		keyView.RangeAccounts(func(key []byte, balance int64, data *keys.AccountData) bool {
			described := new(decodeAccount(data)).describe(balance)
			encoded = described.AppendTo(codec.AppendBytes(append(encoded[:0], byte(stateformat.AccountRecord)), key))
			isOpen = yield(stateformat.Record{Encoded: encoded, KeyHash: command.HashKey(key), From: key})
			return isOpen
		})
	}
	for _, encoded := range s.listRecords() {
		record := ReadRecord(stateformat.RecordKind(encoded[0]), new(codec.NewReader(encoded[1:])))
		isOpen = isOpen && yield(record.Describe(encoded))
	}
	return isOpen
}

// RestoreRecord adds record unless the state has it, and reports whether it fits the restored keys.
// An account whose key has not arrived yet creates it, with version. Its amounts stay 0 until FinishRestore.
func (s *State) RestoreRecord(record *Record, version uint64) bool {
	if record.kind != stateformat.AccountRecord {
		s.addItem(record)
		s.hasPayments = true
		return true
	}
	location := s.keys.FindKey(command.HashKey(record.accountKey), record.accountKey)
	balance, reason := keys.BuildCredit(0, false).Evaluate(&location)
	if !location.IsWritable() || location.Exists() && (reason != command.ReasonNone || balance != record.account.Balance) {
		return false
	}
	restored := account{asset: command.ParseAsset(record.account.Asset), rules: record.account.Rules, rulesVersion: record.account.RulesVersion}
	s.storeAccount(&location, record.accountKey, &restored, record.account.Balance, version, nil)
	return true
}

// FinishRestore adds the restored postings to the amounts of their accounts. The caller adds its holds.
func (s *State) FinishRestore() {
	for _, table := range [...]*postingTable{&s.pending, &s.held} {
		for restored := range table.iterateItems {
			location := s.keys.FindKey(restored.keyHash, restored.GetKey())
			s.addAmounts(&location, restored.getAmounts(), 1)
		}
	}
}
