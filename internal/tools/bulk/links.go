package bulk

import (
	"context"
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// LinkReports describes the links of all data shards. Element i is that of shard i+1.
type LinkReports []command.LinkReport

// CountStopped returns the number of stopped links.
func (r LinkReports) CountStopped() (count int) {
	for _, report := range r {
		count += report.StoppedCount
	}
	return count
}

// InspectLinks changes nothing.
func (c Cluster) InspectLinks(ctx context.Context) (LinkReports, error) {
	return c.sendLinkResets(ctx, func(quorum.ShardID) command.LinkReset { return command.LinkReset{} })
}

// ResetLinks writes off the transfers that inspected has in doubt, and gives the links an epoch that no shard has used.
func (c Cluster) ResetLinks(ctx context.Context, inspected LinkReports) (LinkReports, error) {
	var epoch command.LinkEpoch
	for _, report := range inspected {
		epoch = max(epoch, report.HighestEpoch+1)
	}
	if epoch > command.MaxLinkEpoch {
		return nil, fmt.Errorf("the links have used all %d epochs; restore a backup into a new cluster", command.MaxLinkEpoch)
	}
	return c.sendLinkResets(ctx, func(shard quorum.ShardID) command.LinkReset {
		reset := command.LinkReset{Epoch: epoch}
		for _, doubted := range inspected[shard-1].InDoubt {
			reset.WriteOffs = append(reset.WriteOffs, command.Delivery{Peer: doubted.Destination, Sequence: doubted.Sequence})
		}
		return reset
	})
}

func (c Cluster) sendLinkResets(ctx context.Context, buildReset func(quorum.ShardID) command.LinkReset) (LinkReports, error) {
	results, err := c.RunOnDataShards(ctx, func(shard quorum.ShardID) *command.Command { return new(buildReset(shard).BuildCommand()) })
	reports := make(LinkReports, len(results))
	for index := 0; index < len(results) && err == nil; index++ {
		reports[index], err = command.DecodeLinkReport(results[index].Value)
	}
	return reports, err
}
