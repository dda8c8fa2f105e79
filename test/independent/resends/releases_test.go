package resends

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

// releasedState is a cluster of an earlier release, with what it has stored.
type releasedState struct {
	*testCluster
	ledger          *ledger
	protocolVersion int
	binary          string
	// entries has the keys that no later load changes.
	entries map[string]*api.Entry
	// collidingWrite was applied, and names a key whose hash another key has too.
	collidingWrite record.Request
}

const valuePrefix = "values/"

func (c *testCluster) scanEntries(prefix string) map[string]*api.Entry {
	entries := map[string]*api.Entry{}
	request := &api.ScanRequest{Prefix: prefix, Limit: 40}
	for isFirstPage := true; isFirstPage || request.Cursor != ""; isFirstPage = false {
		var page api.ScanResponse
		requireNoError(c.t, c.callUntilAnswered("KV/Scan", request, &page))
		request.Cursor = page.Cursor
		for _, entry := range page.Entries {
			entries[entry.Key] = entry
		}
	}
	return entries
}

// startReleasedState stores more than the log holds, so the directories have both checkpoints and later entries.
func startReleasedState(t *testing.T, protocolVersion, replicaCount int) *releasedState {
	commit := releasedCommits[protocolVersion-1]
	s := &releasedState{protocolVersion: protocolVersion, binary: getBinary(t, releaseBuilders[commit])}
	s.testCluster, s.ledger = startReleasedCluster(t, commit, replicaCount)
	s.ledger.runConcurrently(600, func(index int) error {
		value := make([]byte, []int{0, 1, rand.N(100), client.MaxValueBytes}[index%4])
		for offset := range value {
			value[offset] = byte(rand.Uint32())
		}
		key := fmt.Sprint(valuePrefix, index, "/", strings.Repeat("é", rand.N(250)))
		//nolint:staticcheck // The earlier releases have only this field.
		request := &api.PutRequest{Key: key, CompiledValue: value, Overwrite: true, RequestId: client.NewRequestID().String()}
		return s.callUntilAnswered("KV/Put", request, &api.PutResponse{})
	})
	for index := range 2 {
		key := record.BuildCollidingKey(index)
		s.collidingWrite = s.ledger.addIdentity(record.Request{Method: record.Add, Key: key, Amount: 500, Create: true})
		requireNoError(t, s.ledger.execute(s.collidingWrite, "", map[string]int64{key: 500}))
	}
	s.ledger.writePayments(200)
	s.entries = s.scanEntries(valuePrefix)
	if len(s.entries) != 600 {
		t.Fatalf("the release has %d keys with the prefix %s, expected 600", len(s.entries), valuePrefix)
	}
	return s
}

// verifyOn compares every key and every outcome with the ledger, which may be a copy, and then uses the cluster.
func (s *releasedState) verifyOn(l *ledger) {
	c := l.cluster
	c.t.Helper()
	entries := c.scanEntries(valuePrefix)
	if !maps.EqualFunc(entries, s.entries, func(entry, expected *api.Entry) bool {
		return bytes.Equal(entry.Value, expected.Value) && (entry.Version == expected.Version && !c.isRestored || entry.Version > expected.Version && c.isRestored)
	}) {
		c.t.Errorf("the %d keys with the prefix %s differ from the %d of the release, in a value or a version", len(entries), valuePrefix, len(s.entries))
	}
	// The outcomes from before version 4 do not name their key, so their resends are refused.
	l.allowsForgetting = s.protocolVersion < 4
	l.isLimitedToFirstRelease = false
	l.verify()
	unsent := s.collidingWrite
	unsent.Key = record.BuildCollidingKey(0)
	if response := c.settle(unsent.BuildResolve()); response.Outcome != "expired" && response.Outcome != "canceled" {
		c.t.Errorf("the Resolve of %+v, which only a key with the same hash has received, got %+v", unsent, response)
	}
	l.closeOpenHolds(s.record.Origin)
	l.writePayments(100)
	cluster.KillNodes(c.ListMembers())
	c.heal()
	l.verify()
}

// finishUpgrade takes the last steps of docs/upgrading.md, and then restores a backup of the result.
func (s *releasedState) finishUpgrade() {
	s.waitForProtocolVersion(6)
	s.runCommand("settings", "set", "api_version=5", "idempotency_retention=unlimited", "history_retention=24h")
	s.useNewAPI()
	s.runCommand("backup", s.getPath("upgraded"), "--max-pause", "0s")
	backedUp := s.ledger.copyTo(nil)
	s.verifyOn(s.ledger)
	s.verifyRestoreOf(backedUp, "upgraded")
}

func (s *releasedState) verifyRestoreOf(backedUp *ledger, name string) {
	cluster.KillNodes(s.ListMembers())
	restored := startRestoreTarget(s.t, "restored-"+name, s.ReplicaCount, 1+rand.N(7))
	defer cluster.KillNodes(restored.ListMembers())
	restored.runCommand("restore", s.getPath(name))
	s.verifyOn(backedUp.copyTo(restored))
}

func runWithReleases(t *testing.T, test func(s *releasedState)) {
	runWithReplicas(t, onlyInFullRun, func(t *testing.T, replicaCount int) {
		for index, commit := range releasedCommits {
			t.Run(commit, func(t *testing.T) { test(startReleasedState(t, index+1, replicaCount)) })
		}
	})
}

func TestDirectoriesAndBackupsOfEveryRelease(t *testing.T) {
	runWithReleases(t, func(s *releasedState) {
		current := s.Binary
		s.Binary = s.binary
		s.runCommand("backup", s.getPath("released"))
		s.Binary = current
		backedUp := s.ledger.copyTo(nil)
		s.ledger.writePayments(100)
		for _, node := range s.ListMembers() {
			cluster.Stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[s.ReplicaCount%2], node.Process)
			node.SetBinary(current)
		}
		s.heal()
		s.finishUpgrade()
		s.verifyRestoreOf(backedUp, "released")
	})
}

func TestRollingUpgradesFromEveryRelease(t *testing.T) {
	runWithReleases(t, func(s *releasedState) {
		s.ledger.runUnderLoad(func() {
			for version := s.protocolVersion + 1; version <= 4; version++ {
				s.upgradeNodes(getBinary(s.t, releaseBuilders[releasedCommits[version-1]]), uint32(version))
			}
		})
		s.ledger.verify()
		s.ledger.allowsForgetting = s.protocolVersion < 4
		previous := getBinary(s.t, releaseBuilders["cc1d362a"])
		s.ledger.runUnderLoad(func() { s.upgradeNodes(previous, 5) })
		s.useNewAPI()
		s.ledger.runUnderLoad(func() {
			// Steps 2 to 4 of the procedure, with the rollback that they allow.
			s.restartWithVersionLimit(s.Binary, "5")
			s.waitForProtocolVersion(5)
			s.restartWithVersionLimit(previous, "5")
			s.restartWithVersionLimit(s.Binary, "6")
		})
		s.finishUpgrade()
	})
}

func (c *testCluster) restartWithVersionLimit(binary, maxProtocolVersion string) {
	for _, node := range c.ListMembers() {
		node.SetVariable("WQKV_MAX_PROTOCOL_VERSION", maxProtocolVersion)
	}
	c.restartInTurn(binary)
}
