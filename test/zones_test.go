package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/devcluster"
)

// The statement of each command is compared with what the loss of the zone really does.
func TestCommandsNameTheZoneWhoseLossStopsShards(t *testing.T) {
	c := startCluster(t, 5, 5)
	startInZone := func(zone string) devcluster.Node {
		node := c.buildSpareNode()
		index := slices.Index(node.Command, "--rejoin-cluster-id")
		node.Command = append(slices.Delete(node.Command, index, index+2), "--zone", zone)
		c.startProcess(node)
		return node
	}
	c.requireCommandOutput("All nodes are in one zone", "status")
	critical := fmt.Sprintf("The loss of zone %q stops 9 shards.", c.Nodes[0].Zone)
	first := startInZone("second")
	c.requireCommandOutput(critical, "node", "add", first.GetAddress(), startInZone("third").GetAddress())
	c.requireCommandOutput(critical, "status")
	c.waitForMatches(func() string { return c.getPage("/") }, `id="zones".*stops 9 shards`)
	c.waitForMatches(func() string { return c.getPage("/metrics") }, `wqkv_shards_needing_zone{needed_zone="second"} 0`)

	requireNoError(t, c.runCommand("node", "add", startInZone("second").GetAddress()))
	c.waitForMatches(func() string { return c.waitForCommand("status") }, "Every shard survives the loss of any one zone")
	requireNoError(t, c.KillNodes(c.Nodes...))
	c.Endpoints = []string{first.APIURL}
	c.writeData(dataSet{"key", 50, 10})
	c.waitUntil(func(context.Context) error {
		if output := c.waitForCommand("status"); !strings.Contains(output, `zone "second" stops 9 shards`) {
			return fmt.Errorf("the status does not count the nodes that are down:\n%s", output)
		}
		return nil
	})
}
