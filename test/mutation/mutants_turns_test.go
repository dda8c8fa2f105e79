package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "base_of_a_turn_is_trusted", file: "core/keys/write.go",
		original:    " && command.DigestValue(l.record.value()) == request.Condition.ExpectedDigest",
		testPackage: "core/engine", testName: "TestUpdateFromAValueThatIsNeverCommittedIsRejected",
	}, mutant{
		name: "declined_update_is_confirmed_locally", file: "core/shard/turns.go",
		original: "s.submitRead(admitted, body)", replacement: "s.answerRead(admitted, body)",
		testPackage: "core/engine", testName: "TestEndOfATurnIsALinearizableRead",
	})
}
