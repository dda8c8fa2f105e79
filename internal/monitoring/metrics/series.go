package metrics

import (
	"runtime/metrics"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/node"
)

func (s *NodeState) collectRequests(e emitter) {
	// Zero counts are sent too: rate() misses the first increase of a series that was absent.
	for _, kind := range command.ListRequestKinds() {
		for status, count := range s.Measurements.RequestCounts[kind] {
			e.emitCounter("requests_total", "Attempts answered by this node's replicas; retries and hedges count separately.",
				count, "kind", kind.String(), "status", command.Status(status).String())
		}
	}
	const latencyHelp = "Time from admission to the result, without redirects and overload refusals."
	e.emitHistogram("request_duration_seconds", latencyHelp, &s.Measurements.ReadLatency, "class", "read")
	e.emitHistogram("request_duration_seconds", latencyHelp, &s.Measurements.WriteLatency, "class", "write")
	e.emitGauge("pending_requests", "Admitted requests without a result.", float64(s.Status.PendingRequests))
	e.emitCounter("overload_refusals_total", "Requests refused before they reached a replica, because a queue was full.", s.Traffic.OverloadRefusals)
	e.emitCounter("relayed_requests_total", "Requests passed on for a client that cannot reach the leader.", s.Traffic.RelayedRequests)
	e.emitCounter("read_rounds_total", "Read quorum rounds; one round confirms a batch of reads.", s.Status.Counters.ReadRounds)
	e.emitCounter("hedges_total", "Rounds extended beyond the fastest quorum.", s.Status.Counters.Hedges)
}

func (s *NodeState) collectShards(e emitter) {
	var votes, leaders, serving, recovering, lostState, keys, keyBytes, outcomeBytes float64
	for _, shard := range s.Status.Shards {
		if index := shard.Table.FindMember(s.Self); index >= 0 {
			votes += float64(shard.Table.Members[index].Votes)
		}
		leaders += convertBool(shard.IsLeader)
		serving += convertBool(shard.IsLeader && shard.Serving)
		recovering += convertBool(shard.Recovering)
		lostState += convertBool(shard.LostState)
		if shard.Shard != quorum.SystemShard {
			keys += float64(shard.Store.KeyCount)
		}
		keyBytes += float64(shard.Store.KeyBytes)
		outcomeBytes += float64(shard.Store.OutcomeBytes)
	}
	e.emitGauge("node_info", "Always 1; the labels identify the node.", 1, "node", s.GetNodeName(s.Self), "cluster_name", s.ClusterName, "zone", s.Zone)
	e.emitGauge("build_info", "Always 1; the label is the version of the binary.", 1, "version", s.BinaryVersion)
	e.emitGauge("protocol_version", "Protocol version in this node's cluster map; 0 before init.", float64(s.ProtocolVersion))
	e.emitGauge("max_protocol_version", "Highest protocol version that this node supports and allows.", float64(s.MaxProtocolVersion))
	e.emitGauge("map_version", "Version of this node's cluster map; 0 before init.", float64(s.MapVersion))
	e.emitGauge("cluster_shards", "Shards in the cluster, the system shard included.", float64(s.ShardCount))
	e.emitGauge("replicas", "Replicas on this node.", float64(len(s.Status.Shards)))
	e.emitGauge("votes", "Sum of this node's votes over its replicas.", votes)
	e.emitGauge("leaders", "Shards that this node leads.", leaders)
	e.emitGauge("shards_serving", "Shards that this node leads and that reach a write quorum.", serving)
	e.emitGauge("shards_below_margin", "Shards that this node leads whose healthy voters are below the failure margin.", float64(s.BelowMarginCount))
	for zone, count := range s.CriticalZoneCounts {
		e.emitGauge("shards_needing_zone", "Shards that this node leads and that would lack a write quorum without a zone.", float64(count), "needed_zone", zone)
	}
	e.emitGauge("replicas_recovering", "Replicas that have not caught up since they started.", recovering)
	e.emitGauge("replicas_lost_state", "Replicas whose data was empty, damaged, copied or rolled back.", lostState)
	e.emitGauge("keys", "Keys in this node's replicas.", keys)
	const stateHelp = "Memory that contains keys and values, or request outcomes."
	e.emitGauge("state_bytes", stateHelp, keyBytes, "content", "keys")
	e.emitGauge("state_bytes", stateHelp, outcomeBytes, "content", "outcomes")

	counters := s.Status.Counters
	e.emitCounter("reweights_total", "Vote table changes started by this node.", counters.Reweights)
	e.emitCounter("peer_stalls_total", "Times that a peer left a probe unanswered for the stall timeout.", counters.Stalls)
	e.emitCounter("takeovers_total", "Elections started to replace a stalled leader.", counters.Takeovers)
	e.emitCounter("elections_total", "Elections won by this node, handovers included.", counters.Elections)
	e.emitCounter("leader_transfers_total", "Leadership handovers started by this node.", counters.Handovers)
	const stateCopyHelp = "Copies of a shard's state sent to peers or installed from them."
	e.emitCounter("snapshots_total", stateCopyHelp, counters.StateCopiesSent, "direction", "sent")
	e.emitCounter("snapshots_total", stateCopyHelp, counters.StateCopiesInstalled, "direction", "received")
}

func (s *NodeState) collectPeers(e emitter) {
	for _, peer := range s.Status.Peers {
		if peer.Node == s.Self {
			e.emitGauge("probation", "1 while this node is healthy again but may not yet gain votes.", convertBool(peer.Verdict.Probation))
			continue
		}
		name := s.GetNodeName(peer.Node)
		e.emitGauge("peer_health", "This node's verdict on a peer: 0 healthy, 1 slow, 2 down, 3 at its memory or disk limit.", float64(peer.Verdict.State), "peer", name)
		e.emitGauge("peer_round_trip_seconds", "Recent round trip to a peer; 0 if unknown.", peer.Verdict.RoundTrip.Seconds(), "peer", name)
	}
	emitFrames := func(link, direction string, count node.FrameCount) {
		e.emitCounter("frames_total", "Frames on peer and client connections.", count.Frames, "link", link, "direction", direction)
		e.emitCounter("frame_bytes_total", "Payload bytes of frames.", count.Bytes, "link", link, "direction", direction)
	}
	emitFrames("peer", "sent", s.Traffic.PeerSent)
	emitFrames("peer", "received", s.Traffic.PeerReceived)
	emitFrames("client", "sent", s.Traffic.ClientSent)
	emitFrames("client", "received", s.Traffic.ClientReceived)
	e.emitCounter("dropped_frames_total", "Frames for a peer that was unconnected or had a full queue.", s.Traffic.DroppedPeerFrames)
	const connectionHelp = "Open framed connections."
	e.emitGauge("connections", connectionHelp, float64(s.Traffic.PeerConnections), "link", "peer")
	e.emitGauge("connections", connectionHelp, float64(s.Traffic.ClientSessions), "link", "client")
}

func (s *NodeState) collectResources(e emitter) {
	e.emitHistogram("flush_duration_seconds", "Time to make one log batch durable.", &s.Measurements.FlushLatency)
	e.emitCounter("flushed_bytes_total", "Bytes of log batches.", s.Status.Counters.FlushedBytes)
	e.emitCounter("checkpoints_total", "Checkpoints written.", s.Status.Counters.Checkpoints)
	e.emitGauge("log_bytes", "Size of the log that some replica still needs.", float64(s.Status.LogBytes))
	e.emitGauge("disk_failed", "1 after a flush error; the node then answers only reads.", convertBool(s.Status.DiskError != ""))
	e.emitGauge("disk_free_bytes", "Free space in the data directory's file system.", float64(s.FreeDiskBytes))
	e.emitGauge("disk_min_free_bytes", "Free space below which the node refuses new data.", float64(s.MinFreeDiskBytes))

	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	e.emitGauge("memory_live_bytes", "Live heap at the last garbage collection.", float64(liveHeap[0].Value.Uint64()))
	e.emitGauge("memory_limit_bytes", "Memory budget; new data is refused once the live heap exceeds 75% of it.", float64(s.MemoryLimitBytes))
	e.emitGauge("resource_limited", "1 while the node is at its memory or disk limit.", convertBool(s.Status.ResourceLimit != ""))
	if !s.CertificateNotAfter.IsZero() {
		e.emitGauge("certificate_expiry_timestamp_seconds", "Expiry of the node's certificate, as Unix time.", float64(s.CertificateNotAfter.Unix()))
	}
}

func (s *NodeState) collectConnections(e emitter) {
	e.emitGauge("client_connections", "Connections of the monitor, read and write roles, on every interface.", float64(s.Connections.ClientCount))
	e.emitGauge("client_connections_limit", "Value of --max-client-connections.", float64(s.Connections.MaxClientCount))
	e.emitCounter("connection_refusals_total", "Refusals at the client connection limit, and evictions of unauthenticated connections.", s.Connections.RefusalCount)
	e.emitGauge("denied_names", "Certificate names on the deny list in use.", float64(s.Connections.DeniedNameCount))
	e.emitGauge("grants_checksum", "CRC-32 of the grants in use; 0 without --tls-grants.", float64(s.Grants.Checksum))
	e.emitGauge("grants_invalid", "1 while the file of grants cannot be loaded.", convertBool(s.Grants.IsInvalid))
	e.emitCounter("grant_denials_total", "Requests that the grants have denied.", s.Grants.DenialCount)
	e.emitGauge("deny_list_invalid", "1 while the deny list file cannot be loaded.", convertBool(s.Connections.IsDenyListInvalid))
}
