package sim

import (
	"fmt"
	"strings"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/router/core"
)

var messageKindNames = map[replica.MessageKind]string{
	replica.ReadRequest: "ReadRequest", replica.ReadReply: "ReadReply", replica.Append: "Append", replica.AppendReply: "AppendReply",
	replica.PreVote: "PreVote", replica.PreVoteReply: "PreVoteReply", replica.Vote: "Vote", replica.VoteReply: "VoteReply",
	replica.CampaignHint: "CampaignHint", replica.Handover: "Handover", replica.LeaderCheck: "LeaderCheck",
	replica.NotLeader: "NotLeader", replica.Remove: "Remove", replica.Probe: "Probe", replica.CatchUpNotice: "CatchUpNotice",
	replica.RecoveryQuery: "RecoveryQuery", replica.RecoveryReply: "RecoveryReply", replica.TrustReply: "TrustReply",
	replica.ConditionalVote: "ConditionalVote", replica.EarlyVote: "EarlyVote",
}

func (c *cluster) traceMessages(from, to *node, messages []replica.Message, isLost bool, arrivalAt time.Duration) {
	if c.trace == nil {
		return
	}
	fate := fmt.Sprintf("arrives %.1f", arrivalAt.Seconds()*1000)
	if isLost {
		fate = "lost"
	}
	for _, m := range messages {
		c.tracef("shard %d %s -> %s %s rpc=%04x term=%d position=%v commit=%d accepted=%t flags=%d boot=%04x recovery=%d bytes=%d %s",
			m.Shard, from.name, to.name, messageKindNames[m.Kind], uint16(m.RPCID), m.Term, m.Position, m.Commit, m.Accepted, m.Flags,
			uint16(m.BootID), m.RecoveryIndex, len(m.Payload), fate)
	}
}

// traceRequest returns respond with a trace of the result.
func (l *routerLink) traceRequest(request *command.SessionRequest, sent *operation, respond core.Callback) core.Callback {
	c := l.router.cluster
	prefix := fmt.Sprintf("shard %d: router %d to %s: %v %s", request.Shard, l.router.id, l.server.name, sent.command.Kind, sent.command.Key)
	c.tracef("%s arrives with flags %d", prefix, request.Flags)
	return func(result *command.Result) {
		leader := "none"
		if result.Leader != 0 {
			leader = c.findNode(result.Leader).name
		}
		c.tracef("%s gives %v, leader %s %s", prefix, result.Status, leader, result.Message)
		respond(result)
	}
}

func (c *cluster) describeTable(table quorum.Table) string {
	var text strings.Builder
	for _, member := range table.Members {
		fmt.Fprintf(&text, "%s=%d ", c.findNode(member.Node).name, member.Votes)
	}
	return fmt.Sprintf("[%sR=%d W=%d]", text.String(), table.ReadThreshold, table.WriteThreshold)
}

func (c *cluster) describeConfig(config *replica.Config) string {
	if len(config.Old.Members) == 0 {
		return c.describeTable(config.Table)
	}
	return c.describeTable(config.Old) + " -> " + c.describeTable(config.Table)
}

func (c *cluster) describeNodes(set nodeSet) []string {
	var names []string
	for _, n := range c.nodes {
		if set.has(n) {
			names = append(names, n.name)
		}
	}
	return names
}

func (c *cluster) describeReplicas() string {
	var text strings.Builder
	fmt.Fprintf(&text, "damaged nodes %v\n", c.describeNodes(c.damaged))
	for _, shard := range c.shards {
		head := shard.getLastCommitted()
		fmt.Fprintf(&text, "shard %d committed %v %s\n", shard.id, head.position, c.describeConfig(&head.config.Config))
		for _, n := range c.nodes {
			if n.process != nil {
				fmt.Fprintf(&text, "  %s %+v\n", n.name, n.process.replicas[shard.id].Inspection)
			}
		}
	}
	return text.String()
}
