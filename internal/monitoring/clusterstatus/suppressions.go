package clusterstatus

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// addSuppressions gives each node the changes concerning it that the leaders suppress, merged by kind.
func (nodes nodeIndex) addSuppressions(reports []Report) {
	for _, report := range reports {
		for _, reported := range report.Status.GetSuppressions() {
			node := nodes[reported.Node]
			if node == nil {
				continue
			}
			index, isFound := slices.BinarySearchFunc(node.Suppressions, reported, func(a, b *wqkvv1.Suppression) int { return cmp.Compare(a.Change, b.Change) })
			if !isFound {
				node.Suppressions = slices.Insert(node.Suppressions, index, &wqkvv1.Suppression{Change: reported.Change, Node: reported.Node})
			}
			merged := node.Suppressions[index]
			merged.Shards, merged.Seconds = append(merged.Shards, reported.Shards...), max(merged.Seconds, reported.Seconds)
		}
	}
}

func describeSuppressions(node *wqkvv1.NodeSummary) (notes []string) {
	for _, suppression := range node.Suppressions {
		notes = append(notes, fmt.Sprintf("change of its %s suppressed in %d shards for up to %v, after repeated changes",
			suppression.Change, len(suppression.Shards), roundUpSeconds(suppression.Seconds)))
	}
	return notes
}

func describeCause(node *wqkvv1.NodeSummary) string {
	if node.Health != Healthy || node.ProbationSeconds == 0 {
		return node.Cause
	}
	return fmt.Sprintf("%s for another %v", node.Cause, roundUpSeconds(node.ProbationSeconds))
}

func roundUpSeconds(seconds float64) time.Duration {
	return time.Duration(math.Ceil(seconds)) * time.Second
}
