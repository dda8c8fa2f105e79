package mutation

func init() {
	for _, added := range []mutant{
		{name: "credit_shares_window", original: "return laneCredit", replacement: "return laneOrdinary", testName: "TestCreditDoesNotWaitForTransfers"},
		{name: "turn_waiter_shares_window", original: "return laneTurn", replacement: "return laneOrdinary", testName: "TestWriteThatEndsATurnDoesNotWaitForLaterTurns"},
		{name: "permit_never_expires", original: "op.permitExpiresAt = now + permitLifetime", testName: "TestTransfersInTransitDoNotKeepTheirPermits"},
		{name: "late_resend_shares_window", original: "return laneLate", replacement: "return laneOrdinary", testName: "TestResendsOfTransfersInTransitAreBoundedAndBlockNoWrite"},
		{name: "uncertain_write_keeps_lane", original: "op.laneID = selectLateLane(op) //", replacement: "//", testName: "TestUncertainWriteWithoutPermitMovesToLateLane"},
		{name: "expired_permit_keeps_lane", original: "op.laneID = selectLateLane(op)\n", testName: "TestWriteWithExpiredPermitMovesToLateLane"},
		{name: "permit_leaks", original: "op.getLane().window.ReleasePermit()", testName: "TestEveryPermitAndWeightIsReleased"},
	} {
		added.file, added.testPackage = "router/core/admission.go", "router/core"
		mutants = append(mutants, added)
	}
	mutants = append(mutants, mutant{
		name: "refusal_is_no_throughput", file: "router/core/response.go", original: "; op.hasFinalStatus {", replacement: "; false {",
		testPackage: "router/core", testName: "TestFinalRefusalsCountAsThroughput",
	}, mutant{
		name: "no_reserve_for_slow_refusals", file: "router/core/write.go", original: "2*op.slowestRefusal+finalAttemptMargin", replacement: "finalAttemptMargin",
		testPackage: "router/core", testName: "TestSlowRefusalsStayUnavailable",
	}, mutant{
		name: "credit_resends_are_unbounded", file: "core/shard/delivery.go", original: "s.env.CreditResendBudget--",
		testPackage: "core/engine", testName: "TestNewLeaderSpreadsItsCreditsOverTicks",
	}, mutant{
		name: "link_reserve_before_version_3", file: "core/payment/transfer.go", original: "case s.legacy != nil && !s.legacy.ReservesLinkTransfers():", replacement: "case false:",
		testPackage: "core/payment", testName: "TestFullLinksLeaveAReserveFromVersion3",
	})
}
