package replica_test

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// These complete shard.Host. Transfers need two shards, so package engine tests them.

func (n *node) SendCredit(quorum.ShardID, *command.Command) { panic("unexpected credit") }

func (n *node) GetStampMs() int64 { return 0 }

func (n *node) GetRetention() shard.Retention { return shard.Retention{} }

func (n *node) ReadWallTime() shard.ClusterTime { return shard.ClusterTime{} }

func (n *node) GetAnchorBootID() uint64 { return 0 }

func (n *node) FindClockBounds(uint64) (bounds shard.ClockBounds, found bool) { return bounds, false }

func (n *node) IsForRestore() bool { return false }

func (n *node) DescribeResourceLimit() string { return "" }

func (n *node) StartArchiveJob(*filesync.Job) {}

func (n *node) EncodeAppliedIndexes() []byte { return nil }

func (n *node) SendClockMessage(quorum.NodeID, shard.ClockMessage) { panic("unexpected clock message") }

func (n *node) GetRoundTrip(quorum.ShardID) time.Duration { return 0 }

func (n *node) FindMajorityLoss(quorum.ShardID) (since time.Duration, isLost bool) { return 0, false }

func (n *node) SendPaymentStep(coordinator.Tag, *command.Command) {
	panic("unexpected step of a payment")
}
