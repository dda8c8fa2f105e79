package kv

func (s *Store) HasSavepoint(number uint64) bool { return s.findSavepoint(number) != nil }

const FormatVersion = formatVersion
const MaxSavepointLeases = maxSavepointLeases
const MaxSavepoints = maxSavepoints

var ErrReleased = errReleased
