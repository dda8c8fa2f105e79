package planner

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// buildShardMap returns one shard on nodes 1..len(zones); zones has one letter per node.
func buildShardMap(zones string, settings placement.Settings) *placement.Map {
	settings.ReplicaCount = len(zones)
	clusterMap := &placement.Map{Settings: settings, Shards: make([]placement.Shard, 1)}
	for index, zone := range zones {
		id := quorum.NodeID(index + 1)
		clusterMap.Nodes = append(clusterMap.Nodes, placement.Node{ID: id, Name: fmt.Sprint("n", id), Zone: string(zone)})
		clusterMap.Shards[0].Members = append(clusterMap.Shards[0].Members, id)
	}
	return clusterMap
}

func parseVotes(digits string) (members []quorum.Member) {
	for index, digit := range digits {
		members = append(members, quorum.Member{Node: quorum.NodeID(index + 1), Votes: int(digit - '0')})
	}
	return members
}

func formatTable(table quorum.Table) string {
	digits := ""
	for _, entry := range table.Members {
		digits += fmt.Sprint(entry.Votes)
	}
	return fmt.Sprintf("%s W%d R%d", digits, table.WriteThreshold, table.ReadThreshold)
}

func TestSearchChoosesDocumentedTables(t *testing.T) {
	lowered := placement.Settings{MinWriteCopies: 3, FailureMargin: 2}
	for _, test := range []struct {
		// classes has one letter per member: healthy, probation, slow or down.
		zones, classes, votes string
		settings              placement.Settings
		expected              string
	}{
		{zones: "aaaaaa", classes: "hhhhhh", votes: "111111", expected: "211111 W4 R4"},
		{zones: "aaaaaa", classes: "hhhhhs", votes: "211111", expected: "111110 W3 R3"},
		{zones: "aaaaaa", classes: "hhhhss", votes: "111110", expected: "111110 W3 R3"},
		{zones: "aaaaaa", classes: "hhhsss", votes: "111110", expected: "111110 W3 R3"},
		{zones: "aaaaaaa", classes: "hhhhhhh", votes: "1111110", expected: "1111111 W4 R4"},
		{zones: "aaaaaaa", classes: "hhhhhhs", votes: "1111111", expected: "1111110 W4 R4"},
		{zones: "aaaaaaa", classes: "hhhhhss", votes: "1111111", expected: "1111100 W4 R4"},
		{zones: "aaaaa", classes: "hhhhs", votes: "11111", expected: "11110 W3 R3"},
		{zones: "aaaaaaa", classes: "hhhhhhh", votes: "1111111", settings: lowered, expected: "2211111 W5 R6"},
		// The zone rule wins at 5 and 7, and never conflicts at 6.
		{zones: "aabbc", classes: "hhhhs", votes: "11111", expected: "11111 W3 R3"},
		{zones: "aaabbcc", classes: "hhhhhhs", votes: "1111111", expected: "1111111 W4 R4"},
		{zones: "aaabbcc", classes: "hhshhhs", votes: "1111111", expected: "1101111 W4 R4"},
		{zones: "aabbcc", classes: "hhhhhs", votes: "211111", expected: "111110 W3 R3"},
		// Probation delays a promotion, except one that restores the margin or a fast quorum.
		{zones: "aaaaaaa", classes: "hhhhhhp", votes: "1111110", expected: "1111111 W4 R4"},
		{zones: "aaaaaa", classes: "hhhhsp", votes: "111110", expected: "111110 W3 R3"},
		{zones: "aaaaaaa", classes: "hhhhhdp", votes: "1111110", expected: "1111101 W4 R4"},
		{zones: "aaaaaa", classes: "hhhhdp", votes: "111110", expected: "111101 W3 R3"},
		{zones: "aaaaaa", classes: "hhsssp", votes: "111110", expected: "111101 W3 R3"},
	} {
		clusterMap := buildShardMap(test.zones, test.settings)
		search := tableSearch{settings: clusterMap.Settings, weighted: true}
		for index, entry := range parseVotes(test.votes) {
			memberClass := class(strings.IndexByte("hpsd", test.classes[index]))
			search.members = append(search.members, member{
				id: entry.Node, node: &clusterMap.Nodes[index], votes: entry.Votes,
				class: memberClass, ready: memberClass != classDown, isDesignated: index == 0,
			})
		}
		table, _, _ := search.findBestTable()
		err := CheckTable(table, clusterMap, func(id quorum.NodeID) bool { return test.classes[id-1] != 'h' })
		if formatTable(table) != test.expected || err != nil {
			t.Errorf("%+v: got %s, error %v", test, formatTable(table), err)
		}
	}
}

func TestBuildTableNamesViolatedRule(t *testing.T) {
	for _, test := range []struct{ zones, votes, expected string }{
		{"aaaaaa", "211111", "211111 W4 R4"},
		{"aaaaaa", "111111", "111111 W4 R3"},
		{"aaaaa", "11111", "11111 W3 R3"},
		{"aaaaaa", "110000", "min_write_copies"},
		{"aaaaaa", "511111", "failure_margin"},
		{"aaaaaaa", "1111110", "failure_margin"},
		{"aaabbc", "211111", `zone rule: losing zone "a"`},
		{"aaaaaa", "000000", "T=0"},
		{"aaaaaa", "1111111", "not in the cluster map"},
		{"aaaaaa", "", "0 members"},
		{"aaaaaa", "1111111111111", "13 members"},
	} {
		table, err := BuildTable(parseVotes(test.votes), buildShardMap(test.zones, placement.Settings{}), nil)
		if actual := fmt.Sprint(formatTable(table), err); !strings.Contains(actual, test.expected) {
			t.Errorf("%+v: got %s", test, actual)
		}
	}
}

// isAllowedNaively applies the default policy by enumerating all subsets of members.
func isAllowedNaively(table quorum.Table, zones string, unhealthyCount int) bool {
	minority, zoneMasks := (len(zones)-1)/2, map[rune]int{}
	for index, zone := range zones {
		zoneMasks[zone] |= 1 << index
	}
	hasWriteQuorum := func(mask int) bool { return sumVotesNaively(table, mask) >= table.WriteThreshold }
	for mask := range 1 << len(zones) {
		size := bits.OnesCount(uint(mask))
		if size <= minority && hasWriteQuorum(mask) || size <= max(minority-unhealthyCount, 1) && !hasWriteQuorum(^mask) {
			return false
		}
	}
	for _, mask := range zoneMasks {
		if len(zoneMasks) >= 3 && !hasWriteQuorum(^mask) {
			return false
		}
	}
	return table.Validate() == nil && !hasMinorityReadQuorum(table, len(zones))
}

func sumVotesNaively(table quorum.Table, mask int) (votes int) {
	for index, entry := range table.Members {
		votes += entry.Votes * (mask >> index & 1)
	}
	return votes
}

func hasMinorityReadQuorum(table quorum.Table, replicaCount int) bool {
	for mask := range 1 << len(table.Members) {
		if 2*bits.OnesCount(uint(mask)) < replicaCount && sumVotesNaively(table, mask) >= table.ReadThreshold {
			return true
		}
	}
	return false
}

func TestCheckTableAgreesWithNaiveVersion(t *testing.T) {
	random, allowedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 30000 {
		zones, votes, zoneCount := "", "", 1+random.IntN(4)
		for range 5 + random.IntN(3) {
			zones += string(rune('a' + random.IntN(zoneCount)))
			votes += string("0111111223"[random.IntN(10)])
		}
		table, unhealthyCount := quorum.Table{Members: parseVotes(votes)}, random.IntN(4)
		table.WriteThreshold = table.SumVotes()/2 + random.IntN(3)
		table.ReadThreshold = table.SumVotes() - table.WriteThreshold + 1 + random.IntN(3)
		err := CheckTable(table, buildShardMap(zones, placement.Settings{}), func(id quorum.NodeID) bool { return int(id) <= unhealthyCount })
		if expected := isAllowedNaively(table, zones, unhealthyCount); expected != (err == nil) {
			t.Fatalf("%s in zones %s with %d unhealthy: error %v, expected allowed=%v", formatTable(table), zones, unhealthyCount, err, expected)
		}
		allowedCount += countIf(err == nil)
	}
	if allowedCount < 1000 {
		t.Errorf("only %d allowed tables were generated, expected at least 1000", allowedCount)
	}
}

func TestInitialTableIsAllowedUnderAllSettings(t *testing.T) {
	for _, zones := range []string{"aaaaa", "aaaaaa", "aaaaaaa", "abcab", "abcabc", "abcabca"} {
		for margin := range (len(zones)-1)/2 + 1 {
			// The zone rule limits min_write_copies to the replicas outside the largest zone.
			for copies := range min(len(zones)-max(margin, 1), len(zones)-strings.Count(zones, "c")-countIf(len(zones) != 6)) + 1 {
				clusterMap := buildShardMap(zones, placement.Settings{MinWriteCopies: copies, FailureMargin: margin})
				table := BuildInitialTable(clusterMap, 0)
				if err := CheckTable(table, clusterMap, nil); err != nil || table.Epoch != 1 {
					t.Errorf("zones %s, %+v: %s: %v", zones, clusterMap.Settings, formatTable(table), err)
				}
			}
		}
	}
}
