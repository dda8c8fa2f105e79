package engine

import (
	"cmp"
	"strconv"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// replicaHost implements replica.Node and shard.Host without adding its methods to the Engine's API.
type replicaHost Engine

func (h *replicaHost) Send(to quorum.NodeID, message *replica.Message) {
	(*Engine)(h).queueMessage(to, message)
}

func (h *replicaHost) Respond(ticket Ticket, result *command.Result) {
	(*Engine)(h).respond(ticket, result)
}

func (h *replicaHost) StartArchiveJob(job *filesync.Job) { h.host.StartArchiveJob(job) }

func (h *replicaHost) EncodeAppliedIndexes() (encoded []byte) {
	for _, hosted := range h.shardList {
		if hosted.IsLeader() {
			encoded = command.AppendAppliedIndex(encoded, hosted.GetShard(), hosted.GetAppliedIndex())
		}
	}
	return encoded
}

func (h *replicaHost) GetName(node quorum.NodeID) string {
	if h.clusterMap != nil && h.clusterMap.FindNode(node) != nil {
		return h.clusterMap.FindNode(node).Name
	}
	return strconv.FormatUint(uint64(node), 16)
}

func (h *replicaHost) DescribeResourceLimit() string {
	return cmp.Or(h.resourceLimit, "too many replicas of the key are near their memory or disk limit")
}

func (h *replicaHost) GetHealth(node quorum.NodeID) shardpolicy.Health {
	if node == h.self {
		return h.ownHealth
	}
	if known := (*Engine)(h).findPeer(node); known != nil {
		return known.health
	}
	return shardpolicy.Health{Rank: [2]int{len(h.peerList), len(h.peerList)}}
}

func (h *replicaHost) StartStateCopy(source *shard.Shard, to quorum.NodeID, message *replica.Message) bool {
	return (*Engine)(h).startStateCopy(source, to, message)
}

func (h *replicaHost) ReleaseCheckpoint(id uint64) {
	h.log.released = append(h.log.released, releasedCheckpoint{id, h.env.OpenBatch})
	h.log.needsWrite = true
}

func (h *replicaHost) ComputePolicy(inputs *shardpolicy.Inputs) shardpolicy.Policy {
	inputs.FillHealth(h.self, h.GetHealth)
	return h.planner.ComputeShardPolicy(inputs)
}

func (h *replicaHost) Probe(node quorum.NodeID, since time.Duration) replica.ProbeState {
	return (*Engine)(h).probePeer(node, since)
}

func (h *replicaHost) IsForRestore() bool { return h.clusterMap != nil && h.clusterMap.IsForRestore }
