package clusterstatus

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// setVerdicts gives each report a verdict on every node. A cut such as "1<2" means that n1 hears nothing from n2.
func setVerdicts(reports []*wqkvv1.NodeStatus, faultySeconds float64, cuts string) {
	for receiver, report := range reports {
		for sender := range reports {
			verdict := &wqkvv1.PeerHealth{Node: fmt.Sprint("n", sender+1), Health: Healthy}
			if strings.Contains(cuts, fmt.Sprintf("%d<%d", receiver+1, sender+1)) {
				verdict.Health, verdict.Cause, verdict.FaultySeconds = Down, "no frames received", faultySeconds
			}
			report.Peers = append(report.Peers, verdict)
		}
	}
}

func TestNetworkWarningsSayWhoReachesWhom(t *testing.T) {
	for cuts, expected := range map[string]string{
		"":                "",
		"2<1":             "Cut links: from n1 to n2.",
		"3<1 1<3 3<2 2<3": "Cut links: between n3 and n1, n2.",
		"1<5 2<5 3<5 4<5 1<2 2<1": "The network is split into 2 groups with no working link between them: n1, n2, n3, n4 (serving 2 shards); n5 (serving 0 shards). " +
			"Cut links: between n1 and n2.",
	} {
		clusterMap, reports := buildReports(t)
		setVerdicts(reports, 3, cuts)
		if actual := strings.Join(ListNetworkWarnings(mergeStatuses(clusterMap, reports).Summarize(false)), " "); actual != expected {
			t.Errorf("cuts %q: got %q, expected %q", cuts, actual, expected)
		}
	}
	clusterMap, reports := buildReports(t)
	setVerdicts(reports, 0.1, "1<2 1<3 1<4 1<5")
	if warnings := ListNetworkWarnings(mergeStatuses(clusterMap, reports).Summarize(false)); len(warnings) > 0 {
		t.Errorf("a node that has just resumed causes the warnings %q", warnings)
	}
}

func TestSilentNodeIsDownOnlyIfItsMachineSaysSo(t *testing.T) {
	for expected, err := range map[string]error{
		Down:        connect.NewError(connect.CodeUnavailable, syscall.ECONNREFUSED),
		Unreachable: connect.NewError(connect.CodeUnavailable, syscall.EHOSTUNREACH),
	} {
		clusterMap, reports := buildReports(t)
		setVerdicts(reports, 3, "1<5 2<5 3<5 4<5")
		reports[4] = nil
		view := mergeStatuses(clusterMap, reports)
		view.reports[4].Error = err
		status := view.Summarize(false)
		if actual := FormatHealth(status.Nodes[4]); actual != expected || (GetRatePrefix(status) == ">=") != (expected == Unreachable) {
			t.Errorf("after %v the node is %s and rates have the prefix %q, expected it to be %s", err, actual, GetRatePrefix(status), expected)
		}
	}
}

func TestCausesAreRestatedInThePastTense(t *testing.T) {
	tenses := NewTenses(&wqkvv1.ClusterStatus{Nodes: []*wqkvv1.NodeSummary{
		{Name: "n1", Health: Healthy}, {Name: "n2", Health: Down}, {Name: "n3", Health: Healthy, UnheardPeers: []string{"n4"}}, {Name: "n5", Health: Unknown},
	}})
	for cause, expected := range map[string]string{
		"n1 is down (no frames received) and leaves":        "n1 was unresponsive (no frames received) and left, and is healthy now",
		"n2 is down (disk failure); n1 joins to replace it": "n2 is down (disk failure); n1 joined to replace it",
		"n3 is down (no frames received)":                   "n3 was unresponsive (no frames received), and is cut off from some peers now",
		"n5 is slow (slow disk)":                            "n5 was slow (slow disk)",
		"n2 is healthy and regains its vote":                "n2 was healthy and regained its vote, and is down now",
		"n1 is on probation after a fault":                  "n1 was on probation after a fault",
	} {
		if actual := tenses.RestateCause(cause); actual != expected {
			t.Errorf("%q became %q, expected %q", cause, actual, expected)
		}
	}
}

func TestHotKeysAreSummedOverNodesAndIncludeEveryOneWithOnePercent(t *testing.T) {
	clusterMap, reports := buildReports(t)
	for _, report := range reports {
		report.HotShards = []*wqkvv1.RequestRate{{Shard: 1, ReadsPerSecond: 1000}}
		for index := range 60 {
			report.HotKeys = append(report.HotKeys, &wqkvv1.RequestRate{Key: fmt.Sprint("hot", index), Shard: 1, ReadsPerSecond: 10},
				&wqkvv1.RequestRate{Key: fmt.Sprint("cold", index), Shard: 1, ReadsPerSecond: 1})
		}
	}
	keys := mergeStatuses(clusterMap, reports).Summarize(false).HotKeys
	if len(keys) != 60 || slices.ContainsFunc(keys, func(rate *wqkvv1.RequestRate) bool { return rate.ReadsPerSecond != 50 }) {
		t.Errorf("the hot keys are %v, expected 60 with 50 reads per second", keys)
	}
}
