package engine_test

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
)

// freezeEachRecord makes a file of every keyed write, and merges none until there are 1,000.
func freezeEachRecord(options *engine.Options) {
	options.Archive.TailBytes = 1
	options.Archive.TierRunCount = 1000
}

func mergeFourFiles(options *engine.Options) { options.Archive.TierRunCount = 4 }

// getCatalog returns an empty catalog for a node without data.
func (c *cluster) getCatalog(id quorum.NodeID) *archive.Catalog {
	_, view, err := c.nodes[id].engine.OpenView(dataShard)
	if err != nil {
		return new(archive.Catalog)
	}
	defer view.Release()
	return new(*view.Outcomes.GetCatalog())
}

func (c *cluster) listFiles(id quorum.NodeID) []*archive.Descriptor {
	return slices.Collect(c.getCatalog(id).ListFiles(archive.AllHashes))
}

// hasFiles reads the node's disk.
func (c *cluster) hasFiles(id quorum.NodeID, files []*archive.Descriptor) bool {
	return !slices.ContainsFunc(files, func(file *archive.Descriptor) bool {
		data := c.nodes[id].getArchive().GetData(archive.Key{Shard: dataShard, Name: file.Name})
		return archive.File{Descriptor: file, Data: data}.VerifyName() != nil
	})
}
