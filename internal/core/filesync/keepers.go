package filesync

// A substitute fetches the files that are added while it applies the log, and leaves the old files, which were listed
// in its first state or a later state copy, to a keeper. The pair has every listed file only if the keeper has had that
// catalog, or a later one: a file that was listed then and is listed now has been listed in between.

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// catalogID identifies a replica's catalogs of both kinds. The zero value means none.
type catalogID struct {
	appliedIndex uint64
	// nameSum is that of the inventory. It shows that no file was added between two values of appliedIndex.
	nameSum uint64
}

func getNamePrefix(name archive.Name) uint64 { return binary.LittleEndian.Uint64(name[:]) }

func (s *Shard) getCatalogID() catalogID {
	return catalogID{appliedIndex: s.state.AppliedIndex, nameSum: s.inventory.nameSum}
}

// includes reports that id has each file of other that is still listed.
func (id catalogID) includes(other catalogID) bool {
	return id.appliedIndex >= other.appliedIndex || id.appliedIndex > 0 && id.nameSum == other.nameSum
}

func (id catalogID) appendTo(dst []byte) []byte {
	return codec.AppendUint64(appendUvarints(dst, id.appliedIndex), id.nameSum)
}

func readCatalogID(reader *codec.Reader) catalogID {
	return catalogID{appliedIndex: reader.Uvarint(), nameSum: reader.Uint64()}
}

// decodeCatalogID returns the zero value for an empty or malformed payload.
func decodeCatalogID(payload []byte) catalogID {
	reader := codec.NewReader(payload)
	decoded := readCatalogID(&reader)
	if reader.Finish() != nil {
		return catalogID{}
	}
	return decoded
}

func (s *Shard) exchangesCatalogIDs() bool { return s.node.env.ProtocolVersion >= protocol.Version6 }

// describeOldFiles returns the zero value unless this member is a substitute that lacks old files.
func (s *Shard) describeOldFiles() oldFiles {
	if !s.exchangesCatalogIDs() || s.isIntended(s.getSelf()) || s.inventory.count(oldQueue) == 0 {
		return oldFiles{}
	}
	described := oldFiles{catalog: s.baseCatalog}
	if !s.node.env.DiskFailed && !s.hasOverdueNewFile() && s.inventory.count(unavailableQueue) == 0 {
		described.otherFilesIndex = s.newFilesIndex
	}
	return described
}

// assignKeepers returns a keeper for each substitute whose old files it has. needsOldFiles reports a substitute
// that lacks files which none of the remaining keepers has.
func (c *coordinator) assignKeepers() (keepers map[quorum.NodeID]quorum.NodeID, needsOldFiles bool) {
	s := c.shard
	unassigned := slices.DeleteFunc(slices.Clone(c.formerMembers), func(former formerMember) bool { return !c.isKeeper(former) })
	if len(unassigned) == 0 {
		return nil, false
	}
	keepers = map[quorum.NodeID]quorum.NodeID{}
	for index := range c.members {
		member := &c.members[index]
		oldCatalog := member.report.oldFiles.catalog
		if s.isIntended(member.node) || c.hasAllFiles(member) || s.exchangesCatalogIDs() && oldCatalog == (catalogID{}) {
			continue
		}
		// The earliest sufficient catalog leaves the later ones to the other substitutes.
		best := -1
		for candidate, keeper := range unassigned {
			if keeper.catalog.includes(oldCatalog) && (best < 0 || keeper.catalog.appliedIndex < unassigned[best].catalog.appliedIndex) {
				best = candidate
			}
		}
		if best < 0 {
			needsOldFiles = true
			continue
		}
		keepers[member.node] = unassigned[best].node
		unassigned = slices.Delete(unassigned, best, best+1)
	}
	// Without a remaining keeper, the substitute's intended member is in the table, and one of the two is about to leave.
	return keepers, needsOldFiles && len(unassigned) > 0
}

// hasAllButOldFiles is the counterpart of hasAllFiles for a substitute. Below protocol version 6 no report shows it.
func (c *coordinator) hasAllButOldFiles(member *memberState) bool {
	index := member.report.oldFiles.otherFilesIndex
	return !c.shard.exchangesCatalogIDs() || index > 0 && index >= max(c.membersIndex, member.missedIndex)
}
