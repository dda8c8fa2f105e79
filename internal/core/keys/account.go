package keys

// An account is a key whose record ends with AccountData. So a payment finds the balance and the rules in one cache
// miss, and views, checkpoints and digests cover both. Package ledger gives the data its meaning.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/core/command"
)

// AccountData is the state of an account beside its balance. Its size is a stored format.
type AccountData [69]byte

// accountFlag shares a record's key size.
const accountFlag = 1 << 15

func (r record) countAccountBytes() int {
	if binary.LittleEndian.Uint16(r[8:])&accountFlag == 0 {
		return 0
	}
	return len(AccountData{})
}

func (r record) getAccountData() *AccountData { return (*AccountData)(r[len(r)-len(AccountData{}):]) }

// Exists reports whether the key has a value.
func (l *Location) Exists() bool { return l.record != nil }

// IsAccount reports whether the key exists and is an account.
func (l *Location) IsAccount() bool { return l.record != nil && l.record.countAccountBytes() != 0 }

// GetAccountData requires an account. The caller must not modify the result.
func (l *Location) GetAccountData() *AccountData { return l.record.getAccountData() }

// EditAccountData returns the data of the account at location, for a change that keeps its balance and version.
// location stays valid.
func (s *State) EditAccountData(location *Location) *AccountData {
	s.table.prepareEdit(location)
	return location.GetAccountData()
}

// prepareEdit makes the record at location one that no view shares.
func (t *keyTable) prepareEdit(location *Location) {
	target := t.prepareWrite(location.pageIndex, 0)
	location.record = target.getRecord(int(target.getSlot(location.slot) & offsetMask))
}

// ConvertToAccount adds data to the plain balance at location, which keeps its value and version. location is invalid afterwards.
func (s *State) ConvertToAccount(location *Location, key []byte, data *AccountData) {
	s.putAccount(location, key, location.record.value(), location.GetVersion(), data)
}

// putAccount copies value and data first, since either may be in the record that it replaces.
func (s *State) putAccount(location *Location, key, value []byte, version uint64, data *AccountData) {
	var buffer [1 + command.MaxBalanceDigits + len(AccountData{})]byte
	s.table.putKey(location, key, append(append(buffer[:0], value...), data[:]...), version, accountFlag)
}

// RangeAccounts visits the accounts in (hash, key) order until visit returns false.
func (s *View) RangeAccounts(visit func(key []byte, balance int64, data *AccountData) bool) {
	s.rangeRecords(func(current record) bool {
		if current.countAccountBytes() == 0 {
			return true
		}
		balance, _ := command.ParseBalance(current.value())
		return visit(current.key(), balance, current.getAccountData())
	})
}
