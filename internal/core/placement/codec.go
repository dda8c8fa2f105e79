package placement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// ErrNewerFormat reports a map encoded by a newer release.
var ErrNewerFormat = errors.New("cluster map has a newer format")

// coMembersMarker announces, from protocol version 6, that the map ends with the CoMembers of its shards.
const coMembersMarker = 180

// Encode returns the binary form of the map. Shards refer to nodes by index, in one or two bytes each.
func (m *Map) Encode() []byte { return m.EncodeFor(protocol.Latest) }

// EncodeFor is Encode for a client that supports only readerVersion. It omits what later versions added.
func (m *Map) EncodeFor(readerVersion protocol.Version) []byte {
	version := max(min(m.ProtocolVersion, readerVersion), protocol.Version1)
	dst := codec.AppendUint64([]byte{byte(version)}, m.ClusterID)
	dst = codec.AppendBytes(dst, m.ClusterName)
	dst = binary.AppendUvarint(dst, m.Version)
	dst = appendCounts(dst, m.ReplicaCount, m.MinWriteCopies, m.FailureMargin, m.CellSize)
	dst = binary.AppendVarint(dst, int64(m.RequestRetention))
	dst = binary.AppendVarint(dst, int64(m.RebuildDelay))

	nodeIndex := make(map[quorum.NodeID]int, len(m.Nodes))
	dst = appendCounts(dst, len(m.Nodes))
	for index, node := range m.Nodes {
		nodeIndex[node.ID] = index
		dst = codec.AppendUint64(dst, uint64(node.ID))
		for _, text := range []string{node.Name, node.Address, node.Zone, node.Machine} {
			dst = codec.AppendBytes(dst, text)
		}
		dst = appendCounts(dst, node.Capacity, node.Cell, int(node.State))
		dst = binary.AppendUvarint(dst, node.InitBootID)
	}
	dst = appendCounts(dst, len(m.Shards))
	for _, shard := range m.Shards {
		for _, ids := range [][]quorum.NodeID{shard.Members, shard.Previous} {
			dst = appendCounts(dst, len(ids))
			for _, id := range ids {
				dst = appendCounts(dst, nodeIndex[id])
			}
		}
	}
	hasCoMembers := version >= protocol.Version6 && slices.ContainsFunc(m.Shards, func(shard Shard) bool { return len(shard.CoMembers) > 0 })
	if version >= protocol.Version2 {
		// Nodes of version 2 use the first byte to refuse clients of version 1.
		marker := byte(protocol.Version2)
		if hasCoMembers {
			marker = coMembersMarker
		}
		dst = binary.AppendVarint(append(dst, marker), int64(m.IdempotencyRetention))
	}
	if version >= protocol.Version3 {
		dst = codec.AppendBool(dst, m.IsForRestore)
	}
	if version >= protocol.Version5 {
		dst = appendCounts(dst, m.APIVersion)
		dst = binary.AppendVarint(dst, int64(m.MaxConcurrentMoves))
		dst = codec.AppendBool(dst, m.RequiresFirstSend)
		dst = codec.AppendBool(dst, m.IsReadOnly)
		dst = binary.AppendVarint(dst, int64(m.HistoryRetention))
	}
	if version >= protocol.Version6 {
		dst = codec.AppendBytes(dst, m.DefaultAsset)
	}
	if version >= protocol.Version6 {
		dst = binary.AppendUvarint(dst, m.Revision)
		dst = binary.AppendUvarint(dst, m.HistoryOffRevision)
		dst = binary.AppendUvarint(dst, m.FiniteRevision)
		dst = m.EndedHistoryRetention.AppendTo(dst)
	}
	if hasCoMembers {
		dst = m.appendCoMembers(dst)
	}
	return dst
}

// appendCoMembers appends a count and that many sets for each shard.
func (m *Map) appendCoMembers(dst []byte) []byte {
	for _, shard := range m.Shards {
		dst = appendCounts(dst, len(shard.CoMembers))
		for _, coMembers := range shard.CoMembers {
			dst = appendCounts(dst, int(coMembers))
		}
	}
	return dst
}

func (m *Map) readCoMembers(reader *codec.Reader) {
	for index := range m.Shards {
		shard := &m.Shards[index]
		for range reader.Count(len(shard.Previous)) {
			shard.CoMembers = append(shard.CoMembers, quorum.Set(reader.Count(1<<len(shard.Members)-1)))
		}
	}
}

func appendCounts(dst []byte, counts ...int) []byte {
	for _, count := range counts {
		dst = binary.AppendUvarint(dst, uint64(count))
	}
	return dst
}

// Decode parses the result of Encode. The map does not alias data.
func Decode(data []byte) (*Map, error) {
	reader := codec.NewReader(data)
	version := protocol.Version(reader.Byte())
	switch {
	case version > protocol.Latest:
		return nil, fmt.Errorf("%w: version %d, supported up to %d", ErrNewerFormat, version, protocol.Latest)
	case version == 0:
		reader.Fail()
	}
	m := &Map{
		ClusterID:       reader.Uint64(),
		ClusterName:     string(reader.Bytes()),
		Version:         reader.Uvarint(),
		ProtocolVersion: version,
		Settings: Settings{
			ReplicaCount:     reader.Count(MaxReplicaCount),
			MinWriteCopies:   reader.Count(MaxReplicaCount),
			FailureMargin:    reader.Count(MaxReplicaCount),
			CellSize:         reader.Count(MaxCellSize),
			RequestRetention: time.Duration(reader.Varint()),
			RebuildDelay:     time.Duration(reader.Varint()),
		},
	}
	m.Nodes = make([]Node, reader.Count(min(MaxNodeCount, reader.Len())))
	for index := range m.Nodes {
		m.Nodes[index] = readNode(&reader)
	}
	m.buildNodeIndex()
	m.Shards = make([]Shard, reader.Count(min(MaxShardCount+1, reader.Len())))
	for index := range m.Shards {
		shard := &m.Shards[index]
		shard.Members = m.readNodeIDs(&reader, MaxReplicaCount)
		shard.Previous = m.readNodeIDs(&reader, maxPreviousMembers)
		if len(shard.Members) == 0 {
			reader.Fail()
		}
	}
	hasCoMembers := false
	if version >= protocol.Version2 {
		hasCoMembers = reader.Byte() == coMembersMarker && version >= protocol.Version6
		m.IdempotencyRetention = time.Duration(reader.Varint())
	}
	if version >= protocol.Version3 {
		m.IsForRestore = reader.Bool()
	}
	if version >= protocol.Version5 {
		m.APIVersion = reader.Count(LatestAPIVersion)
		m.MaxConcurrentMoves = int(reader.Varint())
		m.RequiresFirstSend = reader.Bool()
		m.IsReadOnly = reader.Bool()
		m.HistoryRetention = time.Duration(reader.Varint())
	}
	if version >= protocol.Version6 {
		m.DefaultAsset = string(reader.Bytes())
	}
	if version >= protocol.Version6 {
		m.Revision = reader.Uvarint()
		m.HistoryOffRevision = reader.Uvarint()
		m.FiniteRevision = reader.Uvarint()
		m.EndedHistoryRetention = command.ReadEndedRetention(&reader)
	}
	if hasCoMembers {
		m.readCoMembers(&reader)
	}
	if m.Version == 0 || m.CountDataShards() < 1 || len(m.nodeIndex) != len(m.Nodes) || m.FindNode(0) != nil {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode cluster map: %w", err)
	}
	return m, nil
}

func readNode(reader *codec.Reader) Node {
	return Node{
		ID:         quorum.NodeID(reader.Uint64()),
		Name:       string(reader.Bytes()),
		Address:    string(reader.Bytes()),
		Zone:       string(reader.Bytes()),
		Machine:    string(reader.Bytes()),
		Capacity:   reader.Count(MaxCapacity),
		Cell:       reader.Count(MaxNodeCount),
		State:      NodeState(reader.Count(int(Removed))),
		InitBootID: reader.Uvarint(),
	}
}

func (m *Map) readNodeIDs(reader *codec.Reader, limit int) []quorum.NodeID {
	count := reader.Count(limit)
	ids := slices.Grow([]quorum.NodeID(nil), count)
	for range count {
		index := reader.Uvarint()
		if index >= uint64(len(m.Nodes)) || slices.Contains(ids, m.Nodes[index].ID) {
			reader.Fail()
			return nil
		}
		ids = append(ids, m.Nodes[index].ID)
	}
	return ids
}
