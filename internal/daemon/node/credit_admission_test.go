package node

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/network/transport"
)

func TestFullQueueTakesOnlyTheCreditsOfAFrame(t *testing.T) {
	client, server := transport.Pipe()
	defer client.Close()
	for queuedCost, expectedBodies := range map[int]string{0: "aBBcD", maxQueueCost: "BBD", maxCreditQueueCost: ""} {
		poller, err := poll.New()
		if err != nil {
			t.Fatal(err)
		}
		defer poller.Close()
		inbox := &inbox{poller: poller}
		inbox.requests.queuedCost = queuedCost
		s := &session{node: &Node{inbox: inbox}, conn: server, bodies: []byte("aBBcD"), requests: []clientRequest{
			{replyTarget: replyTarget{kind: command.Transfer}, size: 1}, {replyTarget: replyTarget{kind: command.Credit}, size: 2},
			{replyTarget: replyTarget{kind: command.Get}, size: 1}, {replyTarget: replyTarget{kind: command.Credit}, size: 1},
		}}
		s.submitRequests()
		queued := inbox.requests.filling
		if refusalCount := int(s.node.traffic.overloadRefusals.Load()); string(queued.bodies) != expectedBodies || refusalCount+len(queued.requests) != 4 {
			t.Errorf("at cost %d the queue took %q in %d requests and refused %d, expected %q", queuedCost, queued.bodies, len(queued.requests), refusalCount, expectedBodies)
		}
	}
}
