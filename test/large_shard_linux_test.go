package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// A shard that has filled its members would fill any other node with the same limit.
func TestShardThatFillsItsMembersIsNotCopied(t *testing.T) {
	const shard, memoryLimitBytes, rebuildDelay = 1, 96 << 20, 100 * time.Millisecond
	c, config := prepareCluster(t, 7, 5)
	config.Settings.RebuildDelay = durationpb.New(rebuildDelay)
	config.ServerArguments = append(config.ServerArguments, "--memory-limit", fmt.Sprint(memoryLimitBytes>>20, "MiB"))
	c.startNodes(config)
	initial, writer := c.listMembers(c.getShard(shard)), c.openClient()
	for index := 0; ; index++ {
		_, err := writer.Put(t.Context(), client.PutRequest{Key: c.findKey(fmt.Sprint("large/", index, "/"), shard), Value: make([]byte, client.MaxValueBytes)})
		if errors.Is(err, client.ErrResourceExhausted) {
			break
		}
		requireNoError(t, err)
	}
	// Most of the cell is limited, which multiplies the rebuild delay by 30.
	time.Sleep(30*rebuildDelay + 3*time.Second)
	for _, node := range c.listMembers(c.getShard(shard)) {
		if !slices.ContainsFunc(initial, func(member devcluster.Node) bool { return member.ID == node.ID }) {
			t.Errorf("node %s was given a replica of the full shard", node.ID)
		}
	}
}
