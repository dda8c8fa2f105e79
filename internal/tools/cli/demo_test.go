package cli

import (
	"bytes"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func TestDemoTableIncludesFailuresAfterLastRow(t *testing.T) {
	for timeoutCount, expected := range map[int64]string{
		0: "",
		3: "------  operations that failed after the last row: 3\n",
	} {
		var output bytes.Buffer
		run := demoRun{output: &output}
		run.printSecond(&loadgen.SecondReport{Summary: loadgen.Summary{Failed: 2}})
		output.Reset()
		run.printLateFailures(&loadgen.Result{FailureCounts: map[string]int64{"unavailable": 2, "timeout": timeoutCount}})
		if output.String() != expected {
			t.Errorf("with %d timeouts after the last row, the output is %q, expected %q", timeoutCount, &output, expected)
		}
	}
}

func TestDemoRowOmitsLatencyWithoutFinishedOperations(t *testing.T) {
	var output bytes.Buffer
	run := demoRun{output: &output}
	read := loadgen.ClassSummary{Succeeded: 1, Percentiles: loadgen.Percentiles{P99Ms: 1.5}}
	run.printSecond(&loadgen.SecondReport{Summary: loadgen.Summary{Read: read}})
	if columns := strings.Fields(output.String()); columns[2] != "1.50" || columns[3] != "-" {
		t.Errorf("the row is %q, expected a read p99 of 1.50 and no write p99", &output)
	}
}
