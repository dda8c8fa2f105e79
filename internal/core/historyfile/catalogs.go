package historyfile

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// Catalogs lists all files of a shard at one log index. A copy of the value is a frozen view.
type Catalogs struct {
	Outcomes archive.Catalog
	History  Catalog
}

// IterateFiles yields each file once.
func (c *Catalogs) IterateFiles(yield func(*archive.Descriptor) bool) {
	for file := range c.Outcomes.ListFiles(archive.AllHashes) {
		if !yield(file) {
			return
		}
	}
	for _, file := range c.History.files {
		if !yield(file) {
			return
		}
	}
}

// IsSame is Catalog.IsSame for both catalogs.
func (c *Catalogs) IsSame(other *Catalogs) bool {
	return c.Outcomes.IsSame(&other.Outcomes) && c.History.IsSame(&other.History)
}

// HasHadFiles reports whether a tail of either kind has left the state.
func (c *Catalogs) HasHadFiles() bool { return c.Outcomes.GetLastTail() > 0 || c.History.lastTail > 0 }

// DropFile is that of the catalog that lists the file.
func (c *Catalogs) DropFile(name archive.Name) bool {
	return c.Outcomes.DropFile(name) || c.History.DropFile(name)
}

// AppendTo appends the catalog of outcomes, and that of history unless it has never had a tail.
func (c *Catalogs) AppendTo(dst []byte) []byte {
	dst = c.Outcomes.AppendTo(dst)
	if c.History.lastTail > 0 {
		dst = c.History.AppendTo(dst)
	}
	return dst
}

// DecodeCatalogs parses what AppendTo wrote. No bytes mean no files.
func DecodeCatalogs(encoded []byte) (catalogs Catalogs, err error) {
	reader := codec.NewReader(encoded)
	if reader.Len() > 0 {
		catalogs.Outcomes = archive.ReadCatalog(&reader)
	}
	if reader.Len() > 0 {
		catalogs.History = ReadCatalog(&reader)
	}
	return catalogs, reader.Finish()
}
