package keys

import "encoding/binary"

// MarkKeysImported sets importedFlag of every key.
func (s *State) MarkKeysImported() {
	t := &s.table
	for index := range t.pages {
		target := t.prepareWrite(index, 0)
		for offset := slotTableBytes; offset < len(target.data); {
			current := target.getRecord(offset)
			binary.LittleEndian.PutUint64(current, current.version()|importedFlag)
			offset += len(current)
		}
	}
}
