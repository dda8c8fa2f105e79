package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func requireVersion6ForFiles(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("the messages need protocol version 6")
	}
}

func (c *cluster) changeSettings(settings map[string]string) {
	c.T.Helper()
	// The validation refuses the three replicas of startMovableCluster.
	valid := *c.clusterMap
	valid.ReplicaCount = nodeCount
	next, err := valid.ChangeSettings(settings, true)
	if err != nil {
		c.T.Fatal(err)
	}
	next.ReplicaCount = c.clusterMap.ReplicaCount
	c.clusterMap = next
	c.sendMap(allNodes...)
}

// expireOutcomes returns once node 1 lists no file of outcomes.
func (c *cluster) expireOutcomes() {
	c.T.Helper()
	c.changeSettings(map[string]string{"idempotency_retention": idempotencyRetention.String(), "require_first_sent_at": "true"})
	c.Advance(3 * idempotencyRetention)
	c.WaitUntil("the files have expired", func() bool { return len(c.listFiles(1)) == 0 })
}

// stopLogOfLimitedMember makes the shard larger than the state of id, which is then sent no entry.
func (c *cluster) stopLogOfLimitedMember(id quorum.NodeID) {
	c.nodes[id].engine.SetResourceLimit("the disk is nearly full")
	c.Advance(3 * time.Second)
	for index := range 50 {
		write := c.BuildPut(fmt.Sprintf("%01000d", index))
		write.Key = fmt.Appendf(nil, "new-%d", index)
		c.Submit(1, write)
		c.Advance(10 * stepInterval)
	}
}

func TestLimitedMemberDeletesExpiredFilesWithoutTheLog(t *testing.T) {
	requireVersion6ForFiles(t)
	c := startClusterWithFiles(t, 3)
	c.stopLogOfLimitedMember(5)
	c.addFiles(1, 1)
	c.Advance(3 * time.Second)
	if c.countStoredFiles(5) != 4 {
		t.Fatalf("node 5 has %d files, expected its 3 listed ones and that of the last task", c.countStoredFiles(5))
	}
	c.expireOutcomes()
	c.WaitUntil("node 5 has deleted its files", func() bool { return c.countStoredFiles(5) == 0 })
	status := c.getStatus(5).Archive
	if len(c.listFiles(5)) != 3 || status.FileBytes != 0 || status.MissingCount != 0 {
		t.Fatalf("node 5 lists %d files and has the status %+v, expected 3 that neither count nor are missing", len(c.listFiles(5)), status)
	}
	c.nodes[5].engine.SetResourceLimit("")
	c.WaitUntil("node 5 has applied the expiry", func() bool { return len(c.listFiles(5)) == 0 })
}

func TestLimitedMemberDeletesOnlyTheExpiredHistory(t *testing.T) {
	requireVersion6ForFiles(t)
	c := startHistoryFileCluster(t, 3)
	c.Advance(time.Minute)
	c.addHistoryFiles(2)
	c.Advance(settleDelay)
	c.stallFileCopies(5)
	c.stopLogOfLimitedMember(5)
	appliedIndex := c.nodes[5].engine.InspectReplica(dataShard).GetAppliedIndex()
	c.spreadHistoryRetention(40 * time.Second)
	c.WaitUntil("node 5 has deleted three files", func() bool { return c.countStoredFiles(5) == len(c.listHistoryFiles(5))-3 })
	c.Advance(3 * time.Second)
	if !c.hasFiles(5, c.listHistoryFiles(1)[:2]) || c.nodes[5].engine.InspectReplica(dataShard).GetAppliedIndex() != appliedIndex {
		t.Fatalf("node 5 has %d files, expected the two that are retained, and no entry after %d", c.countStoredFiles(5), appliedIndex)
	}
}

func TestLimitedMemberKeepsTheMergedFilesOfItsCatalog(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	c.stopLogOfLimitedMember(5)
	c.addFiles(1, 1)
	c.Advance(10 * time.Second)
	if len(c.listFiles(1)) != 1 || len(c.listFiles(5)) != 3 || !c.hasFiles(5, c.listFiles(5)) {
		t.Fatalf("the leader lists %d files and node 5 lists %d, expected 1, and 3 that node 5 still has", len(c.listFiles(1)), len(c.listFiles(5)))
	}
}

func TestFormerMemberDeletesOnlyObsoleteFiles(t *testing.T) {
	requireVersion6ForFiles(t)
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			c := startMovableCluster(t)
			c.replaceSlowMember()
			c.nodes[3].flushDelay = 0
			if isRestarted {
				c.restartProcess(3)
			}
			c.nodes[3].engine.SetResourceLimit("the disk is nearly full")
			c.Advance(20 * time.Second)
			if !c.hasFiles(3, c.listFiles(1)) {
				t.Fatalf("node 3 has %d files, expected all %d listed ones", c.countStoredFiles(3), oldFileCount)
			}
			c.expireOutcomes()
			c.Advance(10 * time.Second)
			if c.countStoredFiles(3) != 0 || slices.Contains(c.listMembers(), 3) {
				t.Fatalf("node 3 has %d files and the members are %v, expected 0 files without a replica", c.countStoredFiles(3), c.listMembers())
			}
		})
	}
}

func TestLeaderNamesNoObsoleteFileUntilAQuorumHasEchoedItsOffer(t *testing.T) {
	requireVersion6ForFiles(t)
	c := startMovableCluster(t)
	c.replaceSlowMember()
	c.nodes[3].flushDelay = 0
	c.restartProcess(3)
	c.nodes[3].engine.SetResourceLimit("the disk is nearly full")
	hasRequested := false
	c.intercept = func(sent frame) bool {
		if hasFileMessage(sent, func(kind replica.MessageKind) bool { return kind == filesync.ObsoleteFiles }) {
			t.Fatalf("node %d has invited a query, although no member has received its offer", sent.from)
		}
		hasRequested = hasRequested || hasFileMessage(sent, func(kind replica.MessageKind) bool { return kind == filesync.ReleaseRequest })
		return hasFileMessage(sent, isOffer)
	}
	c.Advance(5 * time.Second)
	if !hasRequested {
		t.Fatal("node 3 has sent no ReleaseRequest, expected one each second")
	}
}
