package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "candidate_overrules_answering_voters", file: "core/replica/election.go",
			original: " || r.lacksCommittedEntry()", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "read_overrules_answering_voters", file: "core/replica/read_barrier.go",
			original: " && !r.lacksCommittedEntry()", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "committed_position_is_not_relayed", file: "core/replica/recovery_query.go",
			original: "reply.IsRelayed && r.isTrusted()", replacement: "reply.IsRelayed",
			testPackage: "core/replica", testName: "TestVotersThatAnswerAnyMemberAreNotOverruled",
		},
		{
			name: "uncommitted_incarnation_is_not_shared", file: "core/replica/recovery_query.go",
			original: "r.appendEntriesOfVoter(reply.Payload)", replacement: "",
			testPackage: "core/replica", testName: "TestVotersThatMissedTheCommitAreNotOverruled",
		},
	}...)
}
