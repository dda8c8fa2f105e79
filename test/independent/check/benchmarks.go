package check

// checkBenchReports checks that `wqkv bench` has verified each run of workload. It counts the operations that succeeded.
func checkBenchReports(workload string) func(*history, *Result) {
	return func(h *history, result *Result) {
		for _, report := range h.BenchReports {
			if report.Workload != workload {
				continue
			}
			result.Count += report.Read.Succeeded + report.Write.Succeeded + report.Hot.Succeeded
			if !report.IsVerified || len(report.Violations) > 0 {
				result.addViolation("not verified: %+v", report)
			}
		}
	}
}

// checkBenchRestores checks that every backup conserves the money, and that one taken at rest has every final value.
func checkBenchRestores(h *history, result *Result) {
	for _, restore := range h.BenchRestores {
		result.Count++
		if restore.Total != restore.ExpectedTotal || restore.IsAtRest && !restore.HasFinalValues {
			result.addViolation("the restored cluster differs: %+v", restore)
		}
	}
}
