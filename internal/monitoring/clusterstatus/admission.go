package clusterstatus

import (
	"errors"
	"fmt"
	"strings"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// ErrAwaitsAdmission is the Report.Error of a node whose process has an empty or copied data directory.
var ErrAwaitsAdmission = errors.New("awaits admission")

// AwaitsAdmission reports that the process that info describes has an empty or copied data directory, and acts in no cluster.
func AwaitsAdmission(info *wqkvv1.NodeInfo) bool { return !info.Initialized || info.IsUnadmittedCopy }

// DescribeAdmission names those of nodes that await admission, and the remedy, or returns "".
func DescribeAdmission(nodes []*wqkvv1.NodeSummary) string {
	var names, addresses []string
	for _, node := range nodes {
		if node.AwaitsAdmission {
			names = append(names, node.Name)
			addresses = append(addresses, node.Address)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("Nodes with an empty or copied data directory await admission: %s. If a volume is not mounted, mount it and restart its node. "+
		"Otherwise run `wqkv node add %s`, which admits them with lost state.", joinNames(names), strings.Join(addresses, " "))
}
