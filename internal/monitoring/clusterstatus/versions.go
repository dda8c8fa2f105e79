package clusterstatus

import (
	"fmt"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// FormatVersion returns a node's binary version and highest protocol version, or "?" if they are unknown.
func FormatVersion(node *wqkvv1.NodeSummary) string {
	if node.MaxProtocolVersion == 0 {
		return "?"
	}
	return fmt.Sprintf("%s/%d", node.BinaryVersion, node.MaxProtocolVersion)
}

// describeUpgrade names the nodes for which the next protocol version waits, or returns "" if no upgrade has begun.
func describeUpgrade(status *wqkvv1.ClusterStatus) string {
	var blockers []string
	for _, node := range status.Nodes {
		if node.MaxProtocolVersion <= status.ProtocolVersion {
			blockers = append(blockers, node.Name)
		}
	}
	if len(blockers) == 0 || len(blockers) == len(status.Nodes) {
		return ""
	}
	return fmt.Sprintf("The cluster stays at protocol version %d until these nodes run with a higher one or are removed: %s.", status.ProtocolVersion, joinNames(blockers))
}
