package keys

// CountPageBytes returns the incremental counter of the pages' memory, and a recount.
func (s *State) CountPageBytes() (counter, recount int64) {
	for _, current := range s.table.pages {
		recount += int64(cap(current.data))
	}
	return s.table.pageBytes, recount
}

const MaxEqualHashKeys = maxEqualHashKeys
const MaxPageKeys = maxPageKeys
const MaxScanBytes = maxScanBytes
