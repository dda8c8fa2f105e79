package mutation

func init() {
	const file = "router/core/fan_in.go"
	for _, added := range []mutant{
		{name: "copies_do_not_back_off", file: file, original: "now-op.lastSentAt < op.getRepeatDelay()", replacement: "false", testName: "TestStalledWriteOfLargeClusterBacksOffItsCopies"},
		{name: "weak_members_get_late_copies", file: file, original: "= 1500 * time.Millisecond", replacement: "= 0", testName: "TestStalledWriteOfLargeClusterSkipsWeakMembers"},
		{name: "needless_copies_are_free", file: "router/core/response.go", original: "op.noteConfirmedLeader(&answered, result, now)", testName: "TestConfirmedLeaderOfLargeClusterCausesFewCopies"},
	} {
		added.testPackage = "router/core"
		mutants = append(mutants, added)
	}
}
