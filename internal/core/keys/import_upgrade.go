package keys

import "encoding/binary"

// MarkKeysImported sets importedFlag of every key, when a shard reaches protocol version 4. Version 1 imported
// with Put, and a store records neither which keys that were nor that it ever had that version.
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
