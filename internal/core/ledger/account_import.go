package ledger

import (
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/keys"
)

// ApplyAccountImport executes an Import with IsAccount whose identity has no record. The key and its rules appear in one entry,
// so that no payment can take the balance for one of the default asset.
func (s *State) ApplyAccountImport(request *command.Command, keyHash, version uint64, debits Debits, result *command.Result) {
	row, err := command.DecodeImportedAccount(request.Value)
	location := s.keys.FindKey(keyHash, request.Key)
	created := account{asset: command.ParseAsset(row.Asset), rules: row.Rules, rulesVersion: version}
	switch {
	case err != nil || !location.IsWritable():
		result.SetError(command.StatusInvalid, "the account is malformed, or too many keys have the same 64-bit hash as this key")
		return
	case location.IsAccount():
		current := decodeAccount(location.GetAccountData())
		result.Reason = command.ReasonIsAccount
		if current.asset == created.asset && current.rules == created.rules && location.GetBalance() == row.Balance {
			result.Reason = command.ReasonSameValue
		}
	case location.Exists():
		result.Reason = command.ReasonNotAnAccount
		s.keys.MarkImported(&location)
	default:
		result.Reason = s.keys.EvaluateMissingKey(request, keyHash)
	}
	if result.Reason == command.ReasonNone {
		result.Reason = s.adoptAmounts(&created, request.Key, keyHash, row.Balance, debits)
	}
	switch result.Reason {
	case command.ReasonNone:
		s.storeAccount(&location, request.Key, &created, row.Balance, version, &history.Cause{Kind: history.KindImport, Origin: request.GetOrigin()})
		result.Version = version
	case command.ReasonReserved:
		RefuseReserved(result)
	default:
		keys.RejectWrite(request.Kind, &location, result)
	}
}
