package engine

import (
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/replica"
)

// replicaHost implements replica.Node without adding its methods to the Engine's API.
type replicaHost Engine

func (h *replicaHost) Send(to quorum.NodeID, message *replica.Message) {
	(*Engine)(h).queueMessage(to, message)
}

func (h *replicaHost) Respond(ticket Ticket, result *command.Result) { h.host.Respond(ticket, result) }

func (h *replicaHost) GetHealth(node quorum.NodeID) replica.PeerHealth {
	if node == h.self {
		return h.ownHealth
	}
	if known := (*Engine)(h).findPeer(node); known != nil {
		return known.health
	}
	return replica.PeerHealth{Rank: [2]int{len(h.peerList), len(h.peerList)}}
}

func (h *replicaHost) StartSnapshot(source *replica.Replica, to quorum.NodeID, message *replica.Message) bool {
	return (*Engine)(h).startSnapshot(source, to, message)
}

func (h *replicaHost) ReleaseCheckpoint(id uint64) {
	h.log.released = append(h.log.released, releasedCheckpoint{id, h.env.OpenBatch})
	h.log.needsWrite = true
}
