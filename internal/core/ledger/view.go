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
	// records is a run of the backup records of the postings and the decisions, each with its length, in no fixed order.
	records []byte
}

// OpenView encodes the postings and the decisions, since their slots are reused.
func (s *State) OpenView() View {
	view := View{settings: s.settings, records: make([]byte, 0, s.CountDataBytes())}
	var encoded []byte
	for _, table := range [...]*postingTable{&s.pending, &s.held} {
		for open := range table.iterateItems {
			encoded = open.appendTo(append(encoded[:0], byte(stateformat.PostingRecord)))
			view.records = codec.AppendBytes(view.records, encoded)
		}
	}
	for decision := range s.IterateDecisions {
		encoded = decision.appendTo(append(encoded[:0], byte(stateformat.DecisionRecord)))
		view.records = codec.AppendBytes(view.records, encoded)
	}
	return view
}

// listRecords returns the records in the same order on every replica.
func (s *View) listRecords() (records [][]byte) {
	for reader := codec.NewReader(s.records); reader.Len() > 0; {
		records = append(records, reader.Bytes())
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
