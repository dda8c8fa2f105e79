package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "router_ignores_unknown_answer", file: "router/core/response.go", original: "op.isUncertain = true",
		testPackage: "testsupport/sim", testName: "TestWriteOfALeaderWithoutQuorumStaysUnknown",
	}, mutant{
		name: "router_shares_a_read_that_was_sent_earlier", file: "router/core/shared_read.go", original: "op.sendCount == 0 && ",
		testPackage: "router/core", testName: "TestReadSharesNoRequestThatWasSent",
	}, mutant{
		name: "router_shares_any_read_in_flight", file: "router/core/shared_read.go",
		original: "switch unsent := p.findUnsentRead(key); {", replacement: "unsent := p.findOperation(key.newest)\nif unsent != nil {\nunsent.deadline = op.deadline\n}\nswitch {",
		testPackage: "testsupport/sim", testName: "TestSharedReadsAreCurrentUnderFaults",
	})
	for _, added := range []mutant{
		{name: "router_ignores_attempt_in_flight", file: "router/core/operation.go", original: "op.isUncertain || op.attemptMask != 0", replacement: "op.isUncertain"},
		{name: "router_ignores_attempt_on_closed_connection", file: "router/core/partition.go", original: "op.isUncertain = true"},
		{name: "router_forgets_earlier_call", file: "router/core/failure.go", original: "r.unknownIDs.contains(id)", replacement: "false"},
		{name: "router_accepts_answer_to_earlier_operation", file: "router/core/partition.go", original: "op.generation == id.getGeneration() && "},
	} {
		added.testPackage, added.testName = "testsupport/sim", "TestRouterClassifiesWritesUnderLinkFaults"
		mutants = append(mutants, added)
	}
}
