package ledger

import (
	"bytes"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// View is a frozen State, without the accounts, which are in the view of the keys. Any goroutine may use it.
type View struct {
	settings
	// These are in no fixed order.
	pending, held []*slot[Posting]
	decisions     []*slot[Decision]
	// dataBytes is about the size of their records.
	dataBytes int64
}

// OpenView copies one pointer for each posting and each decision. It runs in apply, and held postings have no limit.
func (s *State) OpenView() View {
	return View{
		settings:  s.settings,
		pending:   s.pending.shareItems(),
		held:      s.held.shareItems(),
		decisions: s.decisions.shareItems(),
		dataBytes: s.CountDataBytes(),
	}
}

// listRecords returns the backup records of the postings and the decisions, in the same order on every replica.
func (s *View) listRecords() [][]byte {
	records := make([][]byte, 0, len(s.pending)+len(s.held)+len(s.decisions))
	encoded := make([]byte, 0, s.dataBytes)
	addRecord := func(kind stateformat.RecordKind, appendTo func([]byte) []byte) {
		start := len(encoded)
		encoded = appendTo(append(encoded, byte(kind)))
		records = append(records, slices.Clip(encoded[start:]))
	}
	for _, postings := range [...][]*slot[Posting]{s.pending, s.held} {
		for _, shared := range postings {
			addRecord(stateformat.PostingRecord, shared.item.appendTo)
		}
	}
	for _, shared := range s.decisions {
		addRecord(stateformat.DecisionRecord, shared.item.appendTo)
	}
	slices.SortFunc(records, bytes.Compare)
	return records
}

func (s *settings) appendTo(dst []byte) []byte {
	return append(codec.AppendBool(codec.AppendBool(dst, s.hasAccounts), s.hasPayments), s.defaultAsset.GetName()...)
}

// IsUsed reports whether the shard has ever had an account, or a part in a payment with votes.
func (s *View) IsUsed() bool { return s.hasAccounts || s.hasPayments }

// YieldSections yields nothing for a shard without accounts, payments and a default asset.
func (s *View) YieldSections(yield stateformat.YieldSection) bool {
	if s.settings != (settings{}) && !yield(stateformat.LedgerSection, s.appendTo(nil)) {
		return false
	}
	return stateformat.YieldRuns(stateformat.LedgerRecordSection, s.listRecords(), func(record, dst []byte) []byte { return append(dst, record...) }, yield)
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.LedgerSection:
		s.hasAccounts = fields.Bool()
		s.hasPayments = fields.Bool()
		s.defaultAsset = command.ParseAsset(fields.Take(min(fields.Len(), command.MaxAssetBytes)))
	case stateformat.LedgerRecordSection:
		for fields.Len() > 0 {
			record := ReadRecord(stateformat.RecordKind(fields.Byte()), fields)
			if fields.Err() != nil || !s.addItem(&record) {
				fields.Fail()
			}
		}
	default:
		return false
	}
	return true
}

// addItem adds a posting or a decision, and returns false for one that the state has, and for an account.
func (s *State) addItem(record *Record) bool {
	switch record.kind {
	case stateformat.PostingRecord:
		added, table := &record.posting, &s.pending
		if added.isHeld {
			table = &s.held
		}
		if table.findSlot(added.AttemptID, added.keyHash, added.GetKey()) == nil {
			table.addPosting(added, nil)
			return true
		}
	case stateformat.DecisionRecord:
		if s.FindDecision(record.decision.ID) == nil {
			s.decisions.addDecision(&record.decision)
			return true
		}
	}
	return false
}
