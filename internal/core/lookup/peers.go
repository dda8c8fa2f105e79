package lookup

// A RequestMessage has the search's ID as RPCID, the sender's time as Commit, and for each read a descriptor
// and a hash. The ReplyMessage repeats both numbers, and has the name, the hash and the records of each read
// that succeeded. It is Accepted if all did.

import (
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// These kinds need protocol version 5, as every file does.
const (
	RequestMessage replica.MessageKind = 74
	ReplyMessage   replica.MessageKind = 75
)

// IsMessage reports whether a message of kind is for Receive.
func IsMessage(kind replica.MessageKind) bool {
	return kind == RequestMessage || kind == ReplyMessage
}

// Receive handles a peer's request or reply, and returns an error if its payload is malformed.
func (n *Node) Receive(from quorum.NodeID, message *replica.Message) error {
	if message.Kind == RequestMessage {
		return n.receiveRequest(from, message)
	}
	return n.receiveReply(from, message)
}

func (n *Node) askPeer(search *Search, peer quorum.NodeID) {
	now := n.host.GetTime()
	n.counters.PeerChecks++
	n.getSource(peer).noteRequest(now)
	n.payload = n.payload[:0]
	for _, needed := range search.reads {
		if !needed.isDone {
			n.payload = codec.AppendUint64(needed.file.AppendTo(n.payload), needed.hash)
		}
	}
	n.host.Send(peer, &replica.Message{
		Kind: RequestMessage, Urgent: true, Shard: search.shard, RPCID: search.id, Commit: uint64(now), Payload: n.payload,
	})
}

// receiveRequest needs no replica of the shard, and waits for none.
func (n *Node) receiveRequest(from quorum.NodeID, request *replica.Message) error {
	shard := n.filters.findShard(request.Shard)
	task := &readTask{shard: request.Shard}
	var excluded []read
	reader := codec.NewReader(request.Payload)
	for reader.Len() > 0 {
		needed := read{file: new(archive.ReadDescriptor(&reader)), hash: reader.Uint64()}
		if !shard.isExcluded(needed.file.Name, needed.hash) {
			task.reads = append(task.reads, needed)
		} else {
			needed.isDone = true
			excluded = append(excluded, needed)
		}
	}
	if err := reader.Err(); err != nil {
		return err
	}
	reply := replica.Message{Kind: ReplyMessage, Urgent: true, Shard: request.Shard, RPCID: request.RPCID, Commit: request.Commit}
	task.finish = func() { n.sendReply(from, reply, append(excluded, task.reads...)) }
	switch {
	case len(task.reads) == 0:
		task.finish()
	// Without room there is no reply, which would claim that the files cannot be read.
	case n.disk.hasRoom():
		n.queueTask(task)
	}
	return nil
}

func (n *Node) sendReply(to quorum.NodeID, reply replica.Message, reads []read) {
	reply.Accepted = true
	n.payload = n.payload[:0]
	for _, finished := range reads {
		if finished.isDone {
			n.payload = finished.found.AppendTo(codec.AppendUint64(append(n.payload, finished.file.Name[:]...), finished.hash))
		} else {
			reply.Accepted = false
		}
	}
	reply.Payload = n.payload
	n.host.Send(to, &reply)
}

func (n *Node) receiveReply(from quorum.NodeID, reply *replica.Message) error {
	now := n.host.GetTime()
	// A reply to an earlier process has a time of another clock.
	latency := min(max(now-time.Duration(reply.Commit), 0), evidenceLifetime)
	if !reply.Accepted {
		// A peer that lacks files answers fastest, and would otherwise be asked first.
		latency = max(latency, unfitLatency)
	}
	n.getSource(from).noteAnswer(now, latency)
	index, found := n.findSearch(reply.RPCID)
	if !found {
		return nil
	}
	search := n.searches[index]
	for reader := codec.NewReader(reply.Payload); reader.Len() > 0; {
		var name archive.Name
		copy(name[:], reader.Take(len(name)))
		hash := reader.Uint64()
		records := command.ReadCheck(&reader)
		if err := reader.Err(); err != nil {
			return err
		}
		search.acceptResult(name, hash, records)
	}
	n.noteAnswer(search, from)
	return nil
}
