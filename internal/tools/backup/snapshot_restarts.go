package backup

import (
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/core/quorum"
)

// maxSnapshotCount bounds the snapshots that one command loses for another cause than a moved replica.
const maxSnapshotCount = 3

// lostSnapshotError reports that no node has a shard of the snapshot any longer.
type lostSnapshotError struct {
	shard quorum.ShardID
	// movedKeepers are those that the cluster map no longer assigns to the shard.
	movedKeepers []quorum.NodeID
	keeperErrors string
}

func (e *lostSnapshotError) Error() string {
	return fmt.Sprintf("read shard %d: no node serves the snapshot any longer, so repeat the command: %s", e.shard, e.keeperErrors)
}

type replicaID struct {
	shard quorum.ShardID
	node  quorum.NodeID
}

// SnapshotRestarts repeats a read whose output can be discarded, each time from a new snapshot.
type SnapshotRestarts struct {
	lostCount int
	// movedReplicas have each caused one restart that lostCount omits. So a move that never ends causes no endless loop.
	movedReplicas map[replicaID]bool
}

// RunAttempts calls attempt until it loses no snapshot, or has lost too many. Its Source must have r as Restarts.
func (r *SnapshotRestarts) RunAttempts(attempt func() error) error {
	for {
		err := attempt()
		lost, isLost := errors.AsType[*lostSnapshotError](err)
		if !isLost {
			return err
		} else if r.recordLoss(lost); r.lostCount == maxSnapshotCount {
			return err
		}
	}
}

func (r *SnapshotRestarts) recordLoss(lost *lostSnapshotError) {
	if r.movedReplicas == nil {
		r.movedReplicas = map[replicaID]bool{}
	}
	knownCount := len(r.movedReplicas)
	for _, node := range lost.movedKeepers {
		r.movedReplicas[replicaID{lost.shard, node}] = true
	}
	if len(r.movedReplicas) == knownCount {
		r.lostCount++
	}
}

// canRestart reports that any loss of the present snapshot causes a restart. It accepts nil.
func (r *SnapshotRestarts) canRestart() bool { return r != nil && r.lostCount+1 < maxSnapshotCount }
