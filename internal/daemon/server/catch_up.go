package server

// A node has caught up once it has recovered a replica of every shard whose vote table names it, and has their archives.
// Its own disk may lack those tables and list too few files, and the map has only the intended members, so it asks the other nodes.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

const (
	surveyInterval = 500 * time.Millisecond
	// recoverySurveyInterval spares the peers while a local replica fails the check anyway.
	recoverySurveyInterval = 5 * time.Second
)

var errRecovering = errors.New("replicas are recovering")

// surveyedTable describes the newest vote table that other nodes have of a shard.
type surveyedTable struct {
	epoch               uint64
	hasSelf, isOfLeader bool
	// awaitsFiles means that the leader does not know this node to have the archive that it should have.
	awaitsFiles bool
}

// tableSurvey is one query of other nodes. Its other fields are set when done closes.
type tableSurvey struct {
	done          chan struct{}
	tables        map[quorum.ShardID]surveyedTable
	hasSilentNode bool
	endedAt       time.Time
}

type catchUpState struct {
	nodeName          string
	startedWithoutMap bool
	// isComplete stays set: replicas that join later also recover, which must not take the node out of a load balancer.
	isComplete atomic.Bool

	mutex  sync.Mutex
	survey *tableSurvey
	// exemptShards have had a leader whose table lacks this node. Their joins are not awaited, since a drain may never end.
	exemptShards map[quorum.ShardID]bool
}

func newCatchUpState(nodeName string, startedWithoutMap bool) *catchUpState {
	return &catchUpState{nodeName: nodeName, startedWithoutMap: startedWithoutMap, exemptShards: map[quorum.ShardID]bool{}}
}

// checkCatchUp returns nil once the node has caught up.
func (s *server) checkCatchUp(ctx context.Context, clusterMap *placement.Map, status engine.Status) error {
	state := s.catchUp
	if state.isComplete.Load() {
		return nil
	}
	own := clusterMap.FindNodeByName(s.config.Name)
	// A wiped node asks all nodes, since a leader in another cell may not be its peer yet.
	isWipedOrAdded := state.startedWithoutMap && own.InitBootID != s.node.BootID()
	gatherReports := func() []clusterstatus.Report {
		targets := slices.DeleteFunc(listCurrentNodes(clusterMap), func(target placement.Node) bool {
			isPeer := slices.ContainsFunc(status.Peers, func(peer engine.PeerStatus) bool { return peer.Node == target.ID })
			return s.isLocal(target.Name) || !isPeer && !isWipedOrAdded
		})
		// A silent peer can delay the survey beyond the timeout of every health check.
		return s.gatherReports(context.WithoutCancel(ctx), clusterMap, targets, statusQuery{})
	}
	if state.isRecovering(status) {
		state.getSurvey(recoverySurveyInterval, gatherReports, func(*tableSurvey) {})
		return errRecovering
	}
	if err := checkLocalArchives(status, func(shard quorum.ShardID) bool { return !state.isExempt(shard) }); err != nil {
		state.getSurvey(recoverySurveyInterval, gatherReports, func(*tableSurvey) {})
		return err
	}
	// A wiped node can be a member of any shard of its cell, as a substitute or until a drain ends.
	needsTable := func(shard quorum.ShardID) bool {
		return isWipedOrAdded && clusterMap.FindNode(clusterMap.Shards[shard].Members[0]).Cell == own.Cell
	}
	checkSurvey := func(survey *tableSurvey) error {
		if count := state.countMissingReplicas(len(clusterMap.Shards), status, survey, needsTable); count > 0 {
			return fmt.Errorf("%d replicas have not arrived", count)
		}
		for shard, table := range survey.tables {
			if table.awaitsFiles && !state.isExempt(shard) {
				return fmt.Errorf("the leader of shard %d has not confirmed that this node has all archive files", shard)
			}
		}
		state.isComplete.Store(true)
		return nil
	}
	// The survey counts even if its caller has timed out.
	survey := state.getSurvey(surveyInterval, gatherReports, func(survey *tableSurvey) { _ = checkSurvey(survey) })
	select {
	case <-survey.done:
		return checkSurvey(survey)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkLocalArchives fails while a replica that isAwaited lacks files that it should have. A file that no reachable
// node has does not count: all members lack it, so waiting would fail the checks of all of them.
func checkLocalArchives(status engine.Status, isAwaited func(quorum.ShardID) bool) error {
	fileCount := 0
	for index := range status.Shards {
		local := &status.Shards[index]
		if local.Archive.IsListing {
			return errors.New("the node is listing its archive files")
		}
		if local.Archive.IsFetching && isAwaited(local.Shard) {
			fileCount += local.Archive.MissingCount
		}
	}
	if fileCount > 0 {
		return fmt.Errorf("%d archive files have not arrived", fileCount)
	}
	return nil
}

func (c *catchUpState) isExempt(shard quorum.ShardID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.exemptShards[shard]
}

func (c *catchUpState) isRecovering(status engine.Status) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(status.Shards, func(local engine.ShardStatus) bool { return local.Recovering && !c.exemptShards[local.Shard] })
}

// getSurvey returns the running survey or one that ended within maxAge, and otherwise starts one that ends with onEnd.
func (c *catchUpState) getSurvey(maxAge time.Duration, gatherReports func() []clusterstatus.Report, onEnd func(*tableSurvey)) *tableSurvey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.survey == nil || !c.survey.endedAt.IsZero() && time.Since(c.survey.endedAt) >= maxAge {
		survey := &tableSurvey{done: make(chan struct{}), tables: map[quorum.ShardID]surveyedTable{}}
		c.survey = survey
		go func() {
			c.completeSurvey(survey, gatherReports())
			onEnd(survey)
		}()
	}
	return c.survey
}

func (c *catchUpState) completeSurvey(survey *tableSurvey, reports []clusterstatus.Report) {
	defer close(survey.done)
	isSelf := func(member *wqkvv1.Member) bool { return member.Node == c.nodeName }
	isFetchingSelf := func(member *wqkvv1.IncompleteMember) bool { return member.Node == c.nodeName && member.Fetching }
	for _, report := range reports {
		survey.hasSilentNode = survey.hasSilentNode || report.Status == nil
		for _, replica := range report.Status.GetShards() {
			table := survey.tables[quorum.ShardID(replica.Shard)]
			if replica.Epoch < table.epoch {
				continue
			} else if replica.Epoch > table.epoch {
				table = surveyedTable{epoch: replica.Epoch}
			}
			table.hasSelf = table.hasSelf || slices.ContainsFunc(replica.Members, isSelf) || slices.ContainsFunc(replica.PreviousMembers, isSelf)
			table.isOfLeader = table.isOfLeader || replica.Serving && replica.Leader == report.Node.Name
			table.awaitsFiles = table.awaitsFiles || replica.Serving && slices.ContainsFunc(replica.IncompleteMembers, isFetchingSelf)
			survey.tables[quorum.ShardID(replica.Shard)] = table
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	survey.endedAt = time.Now()
	for shard, table := range survey.tables {
		if table.isOfLeader && !table.hasSelf {
			c.exemptShards[shard] = true
		}
	}
}

// countMissingReplicas falls back on the map for a shard whose table is unknown. If a silent node may have that table, needsTable decides too.
func (c *catchUpState) countMissingReplicas(shardCount int, status engine.Status, survey *tableSurvey, needsTable func(quorum.ShardID) bool) (count int) {
	hasData := make([]bool, shardCount)
	for _, local := range status.Shards {
		hasData[local.Shard] = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard := range quorum.ShardID(shardCount) {
		table, isKnown := survey.tables[shard]
		_, isIntended := slices.BinarySearch(status.AwaitedReplicas, shard)
		mayBeMember := table.hasSelf || !isKnown && (isIntended || survey.hasSilentNode && needsTable(shard))
		if mayBeMember && !hasData[shard] && !c.exemptShards[shard] {
			count++
		}
	}
	return count
}
