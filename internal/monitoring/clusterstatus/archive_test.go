package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestUnavailableFilesAreMergedByShardAndName(t *testing.T) {
	buildReport := func(reporter string, shards ...uint32) (report Report) {
		report.Status = &wqkvv1.NodeStatus{}
		for _, shard := range shards {
			file := &wqkvv1.UnavailableFile{Shard: shard, Name: "ab", Reporters: []string{reporter}}
			report.Status.UnavailableFiles = append(report.Status.UnavailableFiles, file)
		}
		return report
	}
	view := View{reports: []Report{buildReport("n1", 2), {}, buildReport("n3", 2, 1)}}
	merged := view.mergeUnavailableFiles()
	if len(merged) != 2 || merged[0].Shard != 1 || !slices.Equal(merged[1].Reporters, []string{"n1", "n3"}) {
		t.Errorf("the merged files are %v, expected that of shard 1, and that of shard 2 with two reporters", merged)
	}
}

func TestOnlyLastingGrowthWarnsOfFullDisk(t *testing.T) {
	for name, test := range map[string]struct {
		disk              *wqkvv1.DiskForecast
		expectedTime      string
		isWarningExpected bool
	}{
		"silent":    {nil, "?", false},
		"no growth": {&wqkvv1.DiskForecast{WindowSeconds: 86400}, "-", false},
		"months":    {&wqkvv1.DiskForecast{WindowSeconds: 86400, DaysUntilFull: new(80.2)}, "80 days", false},
		"days":      {&wqkvv1.DiskForecast{WindowSeconds: 86400, DaysUntilFull: new(3.2)}, "3.2 days", true},
		"an import": {&wqkvv1.DiskForecast{WindowSeconds: 60, DaysUntilFull: new(3.2)}, "3.2 days", false},
	} {
		node := &wqkvv1.NodeSummary{Name: "n1", Disk: test.disk}
		warnings := strings.Join(ListStorageWarnings(&wqkvv1.ClusterStatus{Nodes: []*wqkvv1.NodeSummary{node}}), " ")
		if FormatTimeUntilFull(node) != test.expectedTime || strings.Contains(warnings, "n1") != test.isWarningExpected {
			t.Errorf("%s: the time is %q and the warnings are %q", name, FormatTimeUntilFull(node), warnings)
		}
	}
}
