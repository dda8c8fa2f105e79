package historyfile

import (
	"sync"

	"bunting.example/wqkv/internal/core/archive"
)

const (
	// generationBytes is half of the memory of an IndexCache, and covers about 8 GiB of records.
	generationBytes         = 8 << 20
	cacheEntryOverheadBytes = 96
)

// IndexCache keeps the indexes of recently read files. A name is the hash of a file's content, so no entry is ever
// stale. It is safe for concurrent use, and the zero value is empty.
type IndexCache struct {
	mutex sync.Mutex
	// current replaces previous when it reaches generationBytes. A hit in previous is added to current.
	current, previous map[archive.Name]blockIndex
	currentBytes      int
}

func (c *IndexCache) findIndex(name archive.Name) (index blockIndex, ok bool) {
	c.mutex.Lock()
	index, ok = c.current[name]
	older, isInPrevious := c.previous[name]
	c.mutex.Unlock()
	if ok || !isInPrevious {
		return index, ok
	}
	c.addIndex(name, older)
	return older, true
}

func (c *IndexCache) addIndex(name archive.Name, index blockIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.currentBytes >= generationBytes {
		c.previous = c.current
		c.current = map[archive.Name]blockIndex{}
		c.currentBytes = 0
	}
	c.current[name] = index
	c.currentBytes += len(index) + cacheEntryOverheadBytes
}
