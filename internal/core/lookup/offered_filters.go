package lookup

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
)

// maxOfferedFilters is the number of tasks for outcome files that a node leads at once.
const maxOfferedFilters = 18

// offeredFilters are of files that no catalog lists yet, oldest first. A name is the hash of a file's content, so
// none is ever stale, and that of an abandoned file only waits for its eviction.
type offeredFilters []offeredFilter

type offeredFilter struct {
	name   archive.Name
	filter archive.Filter
}

// OfferFilter saves the load of a filter, if a catalog soon lists the file called name.
func (n *Node) OfferFilter(name archive.Name, filter archive.Filter) {
	offered := &n.filters.offered
	if len(*offered) == maxOfferedFilters {
		*offered = slices.Delete(*offered, 0, 1)
	}
	*offered = append(*offered, offeredFilter{name: name, filter: filter})
}

func (o *offeredFilters) takeFilter(name archive.Name) (filter archive.Filter, ok bool) {
	for index, offered := range *o {
		if offered.name == name {
			*o = slices.Delete(*o, index, index+1)
			return offered.filter, true
		}
	}
	return archive.Filter{}, false
}
