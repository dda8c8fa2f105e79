package mutation

func init() {
	mutants = append(mutants,
		mutant{
			name: "large_writes_ignore_small_latency", file: "core/engine/large_writes.go",
			original:    "l.pacer.AddSmallWriteLatency(now-l.timedAt, now)",
			testPackage: "core/engine", testName: "TestLargeWritesSlowDownWhileSmallOnesAreDelayed",
		},
		mutant{
			name: "pacer_takes_its_own_delay_for_usual", file: "core/admission/write_pacer.go",
			original: "min(p.aloneLatency, p.recentLatency)", replacement: "p.recentLatency",
			testPackage: "core/admission", testName: "TestLargeWritesRecoverWhenSmallOnesAreSlowForAnotherReason",
		},
		mutant{
			name: "pacer_never_relearns_the_latency", file: "core/admission/write_pacer.go",
			original: " || now-p.slowSince > slowRateTimeout", replacement: "",
			testPackage: "core/admission", testName: "TestLargeWritesRecoverWhenSmallOnesAreSlowForAnotherReason",
		},
		mutant{
			name: "large_write_waits_until_its_deadline", file: "core/engine/large_writes.go",
			original: "if queued.Deadline != 0 &&", replacement: "if false &&",
			testPackage: "core/engine", testName: "TestQueuedLargeWriteIsRefusedBeforeItsDeadline",
		},
	)
}
