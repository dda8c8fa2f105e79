package keys

// change is one change of one key, whose conditions are met.
type change struct {
	key []byte
	// value is unused if isDelete is set.
	value []byte
	// version is that of the entry that makes the change.
	version  uint64
	isDelete bool
	// isImport gives the key importedFlag, which no later change removes.
	isImport bool
}

// applyChange is the only function that creates, replaces or deletes a key. location has the key's previous
// value and version, and is invalid afterwards. A deleted key must exist, and any other must be writable.
func (s *State) applyChange(location *Location, applied *change) {
	switch {
	case applied.isDelete:
		if location.record.getImportedFlag() != 0 {
			s.addTombstone(applied.key, location.hash)
		} else {
			s.SuspectDeletions()
		}
		s.table.deleteKey(location)
	case applied.isImport:
		s.table.putKey(location, applied.key, applied.value, applied.version|importedFlag)
	default:
		s.table.putKey(location, applied.key, applied.value, applied.version)
	}
}
