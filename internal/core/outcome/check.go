package outcome

import "bunting.example/wqkv/internal/core/command"

// MaxCheckHashes bounds what AppendCheckHashes appends.
const MaxCheckHashes = 2

// AppendCheckHashes appends the hashes whose records the command.Check of an encoded command must have: none unless
// it needs a check, that of its identity, and its unkeyed one too if the archive may have such records.
// They stay right for the tails that are frozen by now, whatever is applied before the command.
func (s *State) AppendCheckHashes(dst []uint64, encoded []byte, keyHash uint64) []uint64 {
	if !command.NeedsCheck(encoded) {
		return dst
	}
	s.scratch = appendIdentityFields(s.scratch[:0], command.PeekRequestID(encoded), command.PeekKey(encoded))
	keySecret := s.secrets.FindSecret(keyHash)
	if keySecret != nil {
		dst = append(dst, keySecret.HashBytes(s.scratch))
	}
	if keySecret == nil || s.mayHaveUnkeyedRecords && s.hasUnkeyedRecords {
		dst = append(dst, s.unkeyed.HashIdentity(s.scratch))
	}
	return dst
}

// IsCheckCurrent reports whether check covers every file of the catalog.
func (s *State) IsCheckCurrent(check command.Check) bool {
	return check.LastTail >= s.catalog.GetLastTail()
}

// BeginCheck makes every lookup until EndCheck see the records of check too.
func (s *State) BeginCheck(check command.Check) { s.check = check }

// EndCheck follows BeginCheck.
func (s *State) EndCheck() { s.check = command.Check{} }

// BuildStaleCheckRefusal returns the answer to an entry whose check is not current. The entry has had no effect.
func BuildStaleCheckRefusal() command.Result {
	const message = "the archive gained a file after the write was checked against it; this attempt had no effect"
	return command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalStaleCheck, Message: message}
}
