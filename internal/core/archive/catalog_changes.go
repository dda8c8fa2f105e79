package archive

import "sort"

// IsSame reports, in constant time, that other is a copy of c with the same files. It is false for an equal catalog
// that was decoded or built separately.
func (c *Catalog) IsSame(other *Catalog) bool {
	return len(c.runs) == len(other.runs) && (len(c.runs) == 0 || &c.runs[0] == &other.runs[0])
}

// HasFile reports whether c lists file.
func (c *Catalog) HasFile(file *Descriptor) bool {
	for listed := range c.ListFiles(Range{First: file.Hashes.Last, Last: file.Hashes.Last}) {
		if listed.Name == file.Name {
			return true
		}
	}
	return false
}

// VisitChanges calls removed for each file that only old lists, and then added for each that only c lists, oldest
// first. A file that the two share through a copy costs one comparison of pointers.
func (c *Catalog) VisitChanges(old *Catalog, added, removed func(*Descriptor)) {
	visitExtraFiles(old.runs, c.runs, removed)
	visitExtraFiles(c.runs, old.runs, added)
}

// visitExtraFiles visits the files of runs that others lack. A file stays in the run of its tails for as long as it is listed.
func visitExtraFiles(runs, others []run, visit func(*Descriptor)) {
	for index := range runs {
		current := &runs[index]
		visitExtraFiles(current.sources, others, visit)
		shared := findRunFiles(others, current.tails)
		for _, file := range current.files {
			for len(shared) > 0 && shared[0] != file && shared[0].Hashes.First < file.Hashes.First {
				shared = shared[1:]
			}
			if len(shared) > 0 && (shared[0] == file || shared[0].Name == file.Name) {
				shared = shared[1:]
			} else {
				visit(file)
			}
		}
	}
}

// findRunFiles returns the files of the run, or the source of a merge, that has exactly tails.
func findRunFiles(runs []run, tails Range) []*Descriptor {
	index := sort.Search(len(runs), func(index int) bool { return runs[index].tails.Last >= tails.First })
	switch {
	case index == len(runs):
		return nil
	case runs[index].tails == tails:
		return runs[index].files
	}
	return findRunFiles(runs[index].sources, tails)
}
