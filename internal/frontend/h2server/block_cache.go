package h2server

import "golang.org/x/net/http2/hpack"

// blockCache has encoded header blocks that consist of one-byte references to the HPACK table. Such a block changes no
// table, and stays valid until another block does. Searching the table for a long error message costs more than the rest of a response.
type blockCache struct {
	entries   [8]cachedBlock
	nextIndex int
}

type cachedBlock struct {
	// firstField and the length of encoded identify a list of fields, which must be immutable.
	firstField *hpack.HeaderField
	encoded    string
}

// findBlock returns "" unless fields is cached.
func (c *blockCache) findBlock(fields []hpack.HeaderField) string {
	for index := range c.entries {
		if entry := &c.entries[index]; entry.firstField == &fields[0] && len(entry.encoded) == len(fields) {
			return entry.encoded
		}
	}
	return ""
}

// recordBlock must follow each use of the connection's encoder.
func (c *blockCache) recordBlock(fields []hpack.HeaderField, encoded []byte) {
	if len(encoded) != len(fields) {
		*c = blockCache{}
	} else {
		c.entries[c.nextIndex] = cachedBlock{&fields[0], string(encoded)}
		c.nextIndex = (c.nextIndex + 1) % len(c.entries)
	}
}
