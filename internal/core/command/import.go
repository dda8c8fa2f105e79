package command

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
)

// ImportArguments are those of an Import, which stores Command.Value at a missing key.
type ImportArguments struct {
	// Overwrite also replaces another value.
	Overwrite bool
	// Create also recreates a key that was deleted after an earlier Import named it.
	// With AbsentCreated, that deletion must precede the run with TrackedStartVersion, which the shard must still track.
	Create bool
	// IsAccount means that Command.Value is an Account without amounts besides its balance. Only a missing key becomes it. It needs an Absent policy.
	IsAccount bool
	// BackupID identifies the backup that the key is restored from. It is 0 for the row of an import.
	BackupID uint64
	// Absent applies to a missing key without a tombstone, unless Create is set.
	Absent AbsentPolicy
	// MaxVersion, unless it is 0, limits Overwrite to a key that has at most this version. It needs an Absent policy.
	MaxVersion uint64
	// TrackedStartVersion is the start version of the run that AbsentCreated refers to, and 0 under another policy.
	TrackedStartVersion uint64
}

// AbsentPolicy says what an Import does with a missing key that may have been deleted without a tombstone.
// Its numeric values are a stored format.
type AbsentPolicy uint8

const (
	// AbsentUnspecified is the only policy below protocol version 5, where it creates the key. From
	// then on it gives ReasonDeleted, the one refusal of a missing key that an earlier release's command explains.
	AbsentUnspecified AbsentPolicy = iota
	// AbsentRefused gives ReasonPossiblyDeleted.
	AbsentRefused
	// AbsentAlwaysCreated creates the key, even if a client has deleted it during the run. Protocol version 5 has no better way.
	AbsentAlwaysCreated
	// AbsentCreated creates the key if the shard tracks deletions for the run with TrackedStartVersion, and otherwise equals AbsentRefused.
	// It needs protocol version 6.
	AbsentCreated
)

// ReasonPossiblyDeleted means that the key of an Import is missing, in a shard that has deleted a key without a tombstone.
const ReasonPossiblyDeleted Reason = 52

// The other reasons of an Import. They have a range of their own, because the data API never returns them.
const (
	// ReasonSameValue means that the key already has the value.
	ReasonSameValue Reason = iota + 64
	// ReasonDeleted means that the key was deleted after an earlier Import named it.
	ReasonDeleted
)

func (a *ImportArguments) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(dst, a.Overwrite)
	dst = codec.AppendBool(dst, a.Create)
	return binary.AppendUvarint(dst, a.BackupID)
}

func (a *ImportArguments) readFrom(reader *codec.Reader) {
	a.Overwrite = reader.Bool()
	a.Create = reader.Bool()
	a.BackupID = reader.Uvarint()
}

// appendTrailer appends the fields of protocol version 5, which follow the value.
func (a *ImportArguments) appendTrailer(dst []byte) []byte {
	if a.Absent == AbsentUnspecified {
		return dst
	}
	dst = binary.AppendUvarint(append(dst, byte(a.Absent)), a.MaxVersion)
	if a.Absent == AbsentCreated {
		dst = binary.AppendUvarint(dst, a.TrackedStartVersion)
	}
	if a.IsAccount {
		dst = append(dst, 1)
	}
	return dst
}

func (a *ImportArguments) readTrailer(reader *codec.Reader) {
	if reader.Len() == 0 {
		return
	}
	a.Absent = AbsentPolicy(reader.Byte())
	a.MaxVersion = reader.Uvarint()
	if a.Absent == AbsentCreated {
		a.TrackedStartVersion = reader.Uvarint()
	} else if a.Absent != AbsentRefused && a.Absent != AbsentAlwaysCreated {
		reader.Fail()
	}
	if reader.Len() > 0 {
		a.IsAccount = reader.Bool()
		if !a.IsAccount {
			reader.Fail()
		}
	}
}

// DecodeImportedAccount parses the Value of an Import with IsAccount.
func DecodeImportedAccount(value []byte) (Account, error) {
	reader := codec.NewReader(value)
	account := ReadAccount(&reader)
	if account != (Account{Asset: account.Asset, Rules: account.Rules, Balance: account.Balance}) {
		reader.Fail()
	}
	if err := cmp.Or(reader.Finish(), ValidateAsset(account.Asset), account.Rules.CheckBounds()); err != nil {
		return Account{}, err
	}
	if account.Rules.Closed && account.Balance != 0 {
		return Account{}, fmt.Errorf("the account is closed and has the balance %d; expected 0", account.Balance)
	}
	return account, nil
}

func (a *ImportArguments) validate(value []byte) error {
	if !a.IsAccount {
		return nil
	}
	if a.Absent == AbsentUnspecified || a.BackupID != 0 {
		return errors.New("an account can be imported only with a policy for missing keys, and not by a restore")
	}
	_, err := DecodeImportedAccount(value)
	return err
}
