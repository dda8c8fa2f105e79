package historyfile

import (
	"encoding/binary"
	"slices"
	"sort"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// Catalog lists a shard's history files. It is replicated state: its methods depend on nothing but their arguments.
// They never modify shared memory, so a copy of the value is a frozen view. The zero value is empty.
//
// Invariant: each record from GetStart to GetEnd is in exactly one file. Every earlier one is before GetHorizon.
type Catalog struct {
	// files are oldest first, with consecutive tails and positions. The last ends at lastTail and end.
	files    []*archive.Descriptor
	lastTail uint64
	end      Point
	horizon  archive.Time
}

// GetFiles returns the files, oldest first. The caller must not modify them.
func (c *Catalog) GetFiles() []*archive.Descriptor { return c.files }

// GetLastTail returns the number of the newest tail that has become a file, or 0.
func (c *Catalog) GetLastTail() uint64 { return c.lastTail }

// GetStart returns the point before the oldest retained record of the files, which is GetEnd if there is none.
func (c *Catalog) GetStart() Point {
	if len(c.files) == 0 {
		return c.end
	}
	return GetStart(c.files[0])
}

// GetEnd returns the point after the last record that has left the tails.
func (c *Catalog) GetEnd() Point { return c.end }

// GetHorizon returns a time after that of every record that is gone, or 0 if none is.
func (c *Catalog) GetHorizon() archive.Time { return c.horizon }

// GetRetainedSinceMs returns the first Unix millisecond after every record that is gone.
func (c *Catalog) GetRetainedSinceMs() int64 {
	// The horizon is one second after the latest such time, rounded up.
	return (int64(c.horizon)-1)*1000 + 1
}

// FindFile returns the file that has position, or nil.
func (c *Catalog) FindFile(position uint64) *archive.Descriptor {
	index := sort.Search(len(c.files), func(index int) bool { return GetEnd(c.files[index]).Position >= position })
	if index == len(c.files) || c.files[index].FirstPosition > position {
		return nil
	}
	return c.files[index]
}

// HasFile reports whether c lists file.
func (c *Catalog) HasFile(file *archive.Descriptor) bool {
	listed := c.FindFile(file.FirstPosition)
	return listed != nil && listed.Name == file.Name
}

// AddTail adds the file of the next frozen tail. It reports false, and changes nothing, for any other file.
func (c *Catalog) AddTail(file archive.Descriptor) bool {
	if file.Extent != GetExtent(c.lastTail+1, c.lastTail+1) || GetStart(&file) != c.end {
		return false
	}
	c.files = append(slices.Clip(c.files), &file)
	c.lastTail++
	c.end = GetEnd(&file)
	return true
}

// PrepareMerge returns the files that one with extent would replace, oldest first, or false if it would be refused.
func (c *Catalog) PrepareMerge(extent archive.Extent) (inputs []*archive.Descriptor, ok bool) {
	start, end, ok := c.findInputs(extent)
	return c.files[start:end], ok
}

func (c *Catalog) findInputs(extent archive.Extent) (start, end int, ok bool) {
	start = sort.Search(len(c.files), func(index int) bool { return c.files[index].Tails.First >= extent.Tails.First })
	end = sort.Search(len(c.files), func(index int) bool { return c.files[index].Tails.Last > extent.Tails.Last })
	if end-start < 2 || extent != GetExtent(c.files[start].Tails.First, c.files[end-1].Tails.Last) {
		return 0, 0, false
	}
	return start, end, true
}

// AddMerged replaces two or more files by file. It reports false, and changes nothing, unless file has exactly their records.
func (c *Catalog) AddMerged(file archive.Descriptor) bool {
	start, end, ok := c.findInputs(file.Extent)
	if !ok || file.Summary != SumFiles(c.files[start:end]) || GetStart(&file) != GetStart(c.files[start]) {
		return false
	}
	c.files = slices.Concat(c.files[:start], []*archive.Descriptor{&file}, c.files[end:])
	return true
}

// SumFiles returns the summary of the records of files.
func SumFiles(files []*archive.Descriptor) (sum archive.Summary) {
	for _, file := range files {
		sum.RecordCount += file.RecordCount
		sum.Sum += file.Sum
		sum.MaxTime = max(sum.MaxTime, file.MaxTime)
	}
	return sum
}

// Expire removes the oldest files for as long as all their records are before horizon. It reports whether there were any.
func (c *Catalog) Expire(horizon archive.Time) bool {
	count := 0
	for count < len(c.files) && c.files[count].MaxTime < horizon {
		count++
	}
	c.removeOldest(count)
	return count > 0
}

// GetFirstTail returns the oldest tail that has not expired.
func (c *Catalog) GetFirstTail() uint64 {
	if len(c.files) == 0 {
		return c.lastTail + 1
	}
	return c.files[0].Tails.First
}

// ExpireTails removes the files that end before firstTail, which is the GetFirstTail of a later version of c.
// It leaves the horizon, so the result serves no reader.
func (c *Catalog) ExpireTails(firstTail uint64) {
	c.files = c.files[sort.Search(len(c.files), func(index int) bool { return c.files[index].Tails.Last >= firstTail }):]
}

// DropFile gives up a file that has no good copy, and all older ones, because no reader may pass a gap.
// It reports false if the catalog has no such file.
func (c *Catalog) DropFile(name archive.Name) bool {
	index := slices.IndexFunc(c.files, func(file *archive.Descriptor) bool { return file.Name == name })
	c.removeOldest(index + 1)
	return index >= 0
}

// Clear removes every file, and passes the tails up to lastTail and the records up to end, which get no file.
// Those records must be before horizon.
func (c *Catalog) Clear(lastTail uint64, end Point, horizon archive.Time) {
	c.removeOldest(len(c.files))
	*c = Catalog{lastTail: lastTail, end: end, horizon: max(c.horizon, horizon)}
}

func (c *Catalog) removeOldest(count int) {
	if count > 0 {
		c.horizon = max(c.horizon, SumFiles(c.files[:count]).MaxTime+1)
		c.files = c.files[count:]
	}
}

// IsSame reports, in constant time, that other is a copy of c with the same files. It is false for an equal catalog
// that was decoded or built separately.
func (c *Catalog) IsSame(other *Catalog) bool {
	return len(c.files) == len(other.files) && (len(c.files) == 0 || &c.files[0] == &other.files[0])
}

// VisitChanges calls removed for each file that only old lists, and then added for each that only c lists, oldest
// first. A file that the two share through a copy costs one comparison of pointers.
func (c *Catalog) VisitChanges(old *Catalog, added, removed func(*archive.Descriptor)) {
	visitExtraFiles(old.files, c.files, removed)
	visitExtraFiles(c.files, old.files, added)
}

func visitExtraFiles(files, others []*archive.Descriptor, visit func(*archive.Descriptor)) {
	for _, file := range files {
		for len(others) > 0 && others[0] != file && others[0].FirstPosition < file.FirstPosition {
			others = others[1:]
		}
		if len(others) > 0 && (others[0] == file || others[0].Name == file.Name) {
			others = others[1:]
		} else {
			visit(file)
		}
	}
}

// AppendTo appends the encoding of c, which is equal for equal catalogs: its last tail, its end's position and
// sum (8), its horizon, a count, and that many descriptors.
func (c *Catalog) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, c.lastTail)
	dst = codec.AppendUint64(binary.AppendUvarint(dst, c.end.Position), c.end.Sum)
	dst = binary.AppendUvarint(dst, uint64(c.horizon))
	dst = binary.AppendUvarint(dst, uint64(len(c.files)))
	for _, file := range c.files {
		dst = file.AppendTo(dst)
	}
	return dst
}

// ReadCatalog decodes what AppendTo wrote. It fails reader if the files have a gap or an overlap.
func ReadCatalog(reader *codec.Reader) Catalog {
	var c Catalog
	c.lastTail = reader.Uvarint()
	c.end = Point{Position: reader.Uvarint(), Sum: reader.Uint64()}
	c.horizon = archive.ReadTime(reader)
	for count := reader.Count(reader.Len()); count > 0 && reader.Err() == nil; count-- {
		c.files = append(c.files, new(archive.ReadDescriptor(reader)))
	}
	lastTail := c.lastTail
	end := c.end
	for _, file := range slices.Backward(c.files) {
		if file.Kind != archive.HistoryKind || file.Tails.Last != lastTail || GetEnd(file) != end {
			reader.Fail()
		}
		lastTail = file.Tails.First - 1
		end = GetStart(file)
	}
	return c
}
