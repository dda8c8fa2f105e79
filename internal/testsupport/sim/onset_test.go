package sim

import (
	"reflect"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/testsupport/onset"
)

// buildSmallOnsetConfig has 27 shards and 900 operations/s.
func buildSmallOnsetConfig(name string, seed uint64) OnsetConfig {
	cases := onset.ListCases()
	config := NewOnsetConfig(cases[slices.IndexFunc(cases, func(listed onset.Case) bool { return listed.Name == name })], seed)
	config.ShardsPerNode = 3
	config.RatePerNode = 100
	config.Seconds = 6
	return config
}

func TestOnsetReportIsRepeatableAndShowsTheBlockedShards(t *testing.T) {
	t.Parallel()
	var reports [2]OnsetReport
	for index := range reports {
		var err error
		if reports[index], err = RunOnset(buildSmallOnsetConfig("onset-3-of-9", 1)); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(reports[0], reports[1]) {
		t.Errorf("one config gave %+v and %+v", reports[0], reports[1])
	}
	if report := reports[0]; report.BlockedShare == 0 || report.WriteP999BySecond[0] < onset.Delay || report.HealthyWriteP999 > onset.Delay/10 {
		t.Errorf("the report is %+v, expected blocked shards, and slow writes only after the onset", report)
	}
}
