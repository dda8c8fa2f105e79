package archive

// A catalog is its last tail, its two horizons, and its runs. Runs are a count, and for each its first and last tail,
// a count and that many descriptors, its sources as runs, and its next hash (8) if it has sources.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// AppendTo appends the encoding of c, which is equal for equal catalogs.
func (c *Catalog) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, c.lastTail)
	dst = binary.AppendUvarint(dst, uint64(c.expiryHorizon))
	dst = binary.AppendUvarint(dst, uint64(c.lossHorizon))
	return appendRuns(dst, c.runs)
}

func appendRuns(dst []byte, runs []run) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(runs)))
	for _, current := range runs {
		dst = binary.AppendUvarint(dst, current.tails.First)
		dst = binary.AppendUvarint(dst, current.tails.Last)
		dst = binary.AppendUvarint(dst, uint64(len(current.files)))
		for _, file := range current.files {
			dst = file.AppendTo(dst)
		}
		dst = appendRuns(dst, current.sources)
		if current.isMerging() {
			dst = codec.AppendUint64(dst, current.nextHash)
		}
	}
	return dst
}

// ReadCatalog decodes what AppendTo wrote. It fails reader if the runs or files are out of order or overlap.
func ReadCatalog(reader *codec.Reader) Catalog {
	var c Catalog
	c.lastTail = reader.Uvarint()
	c.expiryHorizon = ReadTime(reader)
	c.lossHorizon = ReadTime(reader)
	c.runs = readRuns(reader, true)
	if len(c.runs) > 0 && getTails(c.runs).Last != c.lastTail {
		reader.Fail()
	}
	return c
}

func readRuns(reader *codec.Reader, allowsSources bool) (runs []run) {
	for count := reader.Count(reader.Len()); count > 0 && reader.Err() == nil; count-- {
		current := readRun(reader, allowsSources)
		if len(runs) > 0 && current.tails.First != getTails(runs).Last+1 {
			reader.Fail()
		}
		runs = append(runs, current)
	}
	return runs
}

func readRun(reader *codec.Reader, allowsSources bool) run {
	r := run{tails: Range{First: reader.Uvarint(), Last: reader.Uvarint()}}
	if !(Extent{Tails: r.tails}).isValid() {
		reader.Fail()
	}
	for count := reader.Count(reader.Len()); count > 0 && reader.Err() == nil; count-- {
		file := ReadDescriptor(reader)
		if file.Tails != r.tails || len(r.listFilesFrom(file.Hashes.First)) > 0 {
			reader.Fail()
		}
		r.files = append(r.files, &file)
	}
	if !allowsSources {
		reader.Count(0)
		return r
	}
	r.sources = readRuns(reader, false)
	if r.isMerging() {
		r.nextHash = reader.Uint64()
		if getTails(r.sources) != r.tails || len(r.listFilesFrom(r.nextHash)) > 0 {
			reader.Fail()
		}
	}
	return r
}

// getTails returns the tails of consecutive runs, of which there must be one or more.
func getTails(runs []run) Range {
	return Range{First: runs[0].tails.First, Last: runs[len(runs)-1].tails.Last}
}
