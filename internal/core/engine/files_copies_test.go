package engine_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func (c *cluster) truncateFile(id quorum.NodeID, file *archive.Descriptor) {
	for _, path := range c.nodes[id].disk.ListPaths() {
		if strings.HasSuffix(path, file.Name.String()) {
			c.nodes[id].disk.EditFile(path, func([]byte) []byte { return nil })
		}
	}
}

func (c *cluster) expectIncompleteMembers(expected ...filesync.IncompleteMember) {
	c.T.Helper()
	actual := c.getStatus(1).Archive.IncompleteMembers
	if !slices.Equal(actual, expected) {
		c.T.Fatalf("the incomplete members are %+v, expected %+v", actual, expected)
	}
}

// replaceSlowMember makes node 3 slow, and returns its substitute.
func (c *cluster) replaceSlowMember() quorum.NodeID {
	c.T.Helper()
	c.nodes[3].flushDelay = 500 * time.Millisecond
	for end := c.Now + 15*time.Second; c.Now < end; c.Advance(50 * time.Millisecond) {
		c.Put(1, "load")
	}
	members := c.listMembers()
	if len(members) != 3 || slices.Contains(members, 3) {
		c.T.Fatalf("the members are %v, expected a substitute for node 3", members)
	}
	return members[2]
}

func TestTruncatedFileIsNoCopy(t *testing.T) {
	c := startClusterWithFiles(t, 2)
	c.crash(5)
	c.truncateFile(5, c.listFiles(1)[0])
	c.start(5)
	c.stallFileCopies(5)
	c.waitForRecovery(5)
	c.Advance(settleDelay)
	status := c.getStatus(5).Archive
	if status.MissingCount != 1 || !status.IsFetching || !c.getStatus(1).Archive.LacksCopies {
		t.Fatalf("node 5 has the status %+v, expected one missing file, and that the leader reports the lack", status)
	}
	c.expectIncompleteMembers(filesync.IncompleteMember{Node: 5, IsFetching: true})
	c.resumeFileCopies(5)
	c.waitForExactFiles(1, 5)
	c.Advance(settleDelay)
	c.expectIncompleteMembers()
}

func TestReturningMemberNeverCountsWithoutTheFilesThatItMissed(t *testing.T) {
	c := startClusterWithFiles(t, 1)
	c.stallFileCopies(5)
	c.Partition(5)
	c.Advance(3 * time.Second)
	c.addFiles(1, 2)
	c.Advance(settleDelay)
	c.Heal()
	for end := c.Now + 3*time.Second; c.Now < end; c.Advance(stepInterval) {
		c.expectIncompleteMembers(filesync.IncompleteMember{Node: 5, IsFetching: true})
	}
	c.resumeFileCopies(5)
	c.WaitUntil("every member has the archive", func() bool { return len(c.getStatus(1).Archive.IncompleteMembers) == 0 })
}

func TestFormerMemberKeepsTheArchiveOnlyWithEveryFile(t *testing.T) {
	t.Run("it lacked a file as a member", func(t *testing.T) {
		c := startMovableCluster(t)
		c.stallFileCopies(3)
		c.truncateFile(3, c.listFiles(1)[0])
		c.reportFileDamage(c.listFiles(1)[0], 3)
		c.waitForExactFiles(1, c.replaceSlowMember())
	})
	t.Run("it loses a file afterwards", func(t *testing.T) {
		c := startMovableCluster(t)
		substitute := c.replaceSlowMember()
		c.expectIncompleteMembers(filesync.IncompleteMember{Node: substitute, Keeper: 3})
		c.truncateFile(3, c.listFiles(1)[0])
		c.reportFileDamage(c.listFiles(1)[0], 3)
		c.waitForExactFiles(1, substitute)
	})
}

func TestJoinerNeedsRoomForTheArchive(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("nodes report their room from protocol version 6")
	}
	c := startMovableCluster(t)
	archiveBytes := c.getStatus(1).Archive.FileBytes
	setFreeDisk := func(id quorum.NodeID, freeBytes int64) {
		c.nodes[id].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: freeBytes})
	}
	setFreeDisk(4, archiveBytes/2)
	setFreeDisk(5, archiveBytes/2)
	c.Advance(3 * time.Second)
	c.assignDataShard(1, 2, 4)
	c.Advance(10 * time.Second)
	if !slices.Equal(c.listMembers(), []quorum.NodeID{1, 2, 3}) {
		t.Fatalf("the members are %v, expected no joiner without room for %d bytes", c.listMembers(), archiveBytes)
	}
	setFreeDisk(4, 2*archiveBytes)
	c.waitForMembers(1, 2, 4)
	c.waitForExactFiles(1, 4)
}

func TestReturningMemberNeedsNoRoomForTheFilesThatItKeeps(t *testing.T) {
	c := startMovableCluster(t)
	c.replaceSlowMember()
	c.nodes[3].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: c.getStatus(1).Archive.FileBytes / 2})
	c.nodes[3].flushDelay = 0
	c.Advance(time.Minute)
	c.waitForMembers(1, 2, 3)
}

func TestMembersRefuseAMergedFileThatLacksARecord(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	isBuild := func(job *filesync.Job) bool { return job.Kind == filesync.JobBuild && len(c.listFiles(1)) == 4 }
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = isBuild
	}
	c.addFiles(1, 1)
	c.waitForExactFiles(1, 1)
	buildMerged := func(inputs []*archive.Descriptor) (archive.Descriptor, []byte) {
		var builder archive.Builder
		merge := archive.Merge{Extent: archive.Extent{Tails: archive.Range{First: 1, Last: 4}, Hashes: archive.AllHashes}, Inputs: inputs}
		loadErr := builder.LoadMerge(merge, func(name archive.Name) io.ReaderAt {
			return c.nodes[1].getArchive().GetData(archive.Key{Shard: dataShard, Name: name})
		})
		descriptor, content, err := builder.Build()
		if loadErr != nil || err != nil {
			t.Fatal(loadErr, err)
		}
		return descriptor, content
	}
	correct, _ := buildMerged(c.listFiles(1))
	faulty, faultyContent := buildMerged(c.listFiles(1)[1:])

	// The first builder reports and serves the faulty file in place of its own.
	var faultyBuilder quorum.NodeID
	c.intercept = func(sent frame) bool {
		index := bytes.Index(sent.data, correct.AppendTo(nil))
		if index >= 0 && faultyBuilder == 0 {
			faultyBuilder = sent.from
			if err := c.nodes[faultyBuilder].getArchive().SaveFile(dataShard, &faulty, bytes.NewReader(faultyContent)); err != nil {
				t.Fatal(err)
			}
		}
		if index >= 0 && sent.from == faultyBuilder {
			copy(sent.data[index:], faulty.AppendTo(nil))
		}
		return false
	}
	c.resumeFileCopies(allNodes...)
	c.Advance(3 * time.Second)
	if len(c.listFiles(1)) != 4 || !c.hasFiles(1, []*archive.Descriptor{&faulty}) {
		t.Fatalf("the catalog has %d files, expected the 4 inputs although the leader has fetched the faulty file", len(c.listFiles(1)))
	}
	if jobErrors := c.nodes[1].jobErrors; len(jobErrors) != 1 {
		t.Fatalf("the leader logs %v, expected the failure of its check", jobErrors)
	}
	c.Advance(10 * time.Second)
	if files := c.listFiles(1); len(files) != 1 || *files[0] != correct {
		t.Fatalf("the catalog has %d files, expected the one of the next builder", len(files))
	}
}

func TestJoinerIsNotChosenBeforeItHasReportedItsRoom(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("nodes report their room from protocol version 6")
	}
	c := createFileCluster(t, enablePlanner)
	members := []quorum.NodeID{1, 2, 3}
	c.clusterMap.ReplicaCount = len(members)
	c.clusterMap.Shards = []placement.Shard{{Members: members}, {Members: members}}
	allMapNodes := c.clusterMap.Nodes
	c.clusterMap.Nodes = allMapNodes[:len(members)]
	c.sendMap(members...)
	c.waitForRecovery(members...)
	c.WaitForLeader(1)
	c.addFiles(1, oldFileCount)
	c.Advance(3 * time.Second)

	c.nodes[4].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30})
	next := *c.clusterMap
	next.Version++
	next.Nodes = allMapNodes[:4]
	next.Shards = []placement.Shard{next.Shards[0], {Members: []quorum.NodeID{1, 2, 4}}}
	c.clusterMap = &next
	c.sendMap(members...)
	c.Advance(10 * stepInterval)
	c.sendMap(4)
	for end := c.Now + 5*time.Second; c.Now < end; c.Advance(stepInterval) {
		if slices.Contains(c.listMembers(), 4) {
			t.Fatal("node 4 has joined without any free disk space")
		}
	}
}

func TestSearchForLostFilesIsNotThrottled(t *testing.T) {
	const fileCount = 4
	c := startClusterWithFiles(t, fileCount, func(options *engine.Options) { options.Archive.CopyBytesPerSecond = 1 })
	c.crash(allNodes...)
	for _, id := range allNodes {
		c.removeFiles(id)
		c.start(id)
	}
	c.waitForRecovery(allNodes...)
	c.Advance(3 * time.Second)
	for _, id := range allNodes {
		status := c.getStatus(id).Archive
		if status.IsFetching || len(status.UnavailableFiles) != fileCount {
			t.Errorf("node %d has IsFetching %v and %d unavailable files, expected false and %d", id, status.IsFetching, len(status.UnavailableFiles), fileCount)
		}
	}
}

func TestSubstituteCountsOnlyIfItsKeeperHasItsMissingFiles(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("keepers and substitutes name their catalogs from protocol version 6")
	}
	t.Run("its state copy lists a file that the keeper lacks", func(t *testing.T) {
		c := startMovableCluster(t)
		substitute := c.replaceSlowMember()
		c.addFiles(1, 1)
		// Without a log, the substitute returns by a state copy.
		c.crash(substitute)
		c.nodes[substitute].disk = memfs.New()
		c.start(substitute)
		c.stallFileCopies(substitute)
		c.Advance(10 * time.Second)
		c.expectIncompleteMembers(filesync.IncompleteMember{Node: substitute, IsFetching: true})
		c.resumeFileCopies(substitute)
		c.waitForExactFiles(1, substitute)
	})
	t.Run("it fails to fetch a new file", func(t *testing.T) {
		c := startMovableCluster(t)
		substitute := c.replaceSlowMember()
		c.stallFileCopies(substitute)
		c.addFiles(1, 1)
		c.Advance(3 * time.Second)
		c.expectIncompleteMembers(filesync.IncompleteMember{Node: substitute})
		c.resumeFileCopies(substitute)
		c.Advance(settleDelay)
		c.expectIncompleteMembers(filesync.IncompleteMember{Node: substitute, Keeper: 3})
	})
}

func TestJoinerRefusesAStateWhoseFilesNoLongerFit(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("nodes report their room from protocol version 6")
	}
	c := startMovableCluster(t)
	archiveBytes := c.getStatus(1).Archive.FileBytes
	c.assignDataShard(1, 2, 4)
	// The leader decides by the last report, as if another leader's join had just taken the room.
	c.WaitUntil("node 4 is in the table", func() bool { return slices.Contains(c.listMembers(), 4) })
	c.nodes[4].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: archiveBytes / 2})
	c.Advance(10 * time.Second)
	table := c.getStatus(1).Table
	if table.GetVotes(4) != 0 || table.GetVotes(3) == 0 {
		t.Fatalf("the table is %+v, expected that node 3 keeps its votes while node 4 has no room for %d bytes", table, archiveBytes)
	}
	c.nodes[4].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: 2 * archiveBytes})
	c.waitForMembers(1, 2, 4)
	c.waitForExactFiles(1, 4)
}

func TestJoinerCountsTheReserveOfFilesThatItsHostHasNotSampled(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("nodes report their room from protocol version 6")
	}
	c := startMovableCluster(t)
	listedBytes := c.getStatus(2).Archive.FileBytes
	measureRoom := func(space engine.FreeSpace) uint64 {
		c.nodes[2].engine.SetFreeSpace(space)
		return c.nodes[2].engine.GetArchiveRoomForTest()
	}
	expected := measureRoom(engine.FreeSpace{DiskBytes: 4 * listedBytes, ReserveGrowthBytes: 9 * listedBytes, ListedBytes: listedBytes})
	actual := measureRoom(engine.FreeSpace{DiskBytes: 5 * listedBytes, ReserveGrowthBytes: 10 * listedBytes})
	if actual != expected || expected == 0 {
		t.Fatalf("the room is %d bytes before the sample and %d after it, expected equal positive values", actual, expected)
	}
}
