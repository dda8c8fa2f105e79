package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "resolve_compares_no_arguments", file: "core/kv/resolve.go",
			original: "request.HasResolvedWrite() && ", replacement: "false && ",
			testPackage: "core/kv", testName: "TestResolveReportsNoOutcomeOfOtherArguments",
		},
		{
			name: "resolve_of_closing_describes_its_hold", file: "core/kv/resolve.go",
			original: "case write.Kind.IsClosing():", replacement: "case false:",
			testPackage: "core/engine", testName: "TestResolveOfCaptureAwaitsItsCredit",
		},
		{
			name: "resolve_executes_closing", file: "core/payment/canceled_closing.go",
			original: "marked.canceledClosings |= selectClosing(closing.Kind)", replacement: "",
			testPackage: "core/engine", testName: "TestCanceledCaptureStaysCanceledAcrossLeaders",
		},
		{
			name: "canceled_closing_is_not_stored", file: "core/payment/debit.go",
			original: "decoded.canceledClosings = closingSet(first.Reason &^ (hasOriginFlag | isAmbiguousFlag))", replacement: "",
			testPackage: "core/kv", testName: "TestCanceledClosingNeverApplies",
		},
	}...)
}
