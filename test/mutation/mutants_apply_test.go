package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "prefetched_hash_outlives_its_secret", file: "core/outcome/digest.go",
			original: "earlier.secret != keySecret", replacement: "earlier.secret == nil",
			testPackage: "core/kv", testName: "TestBatchUsesSecretThatItsOwnEntrySets",
		},
		{
			name: "shared_transfer_is_reused", file: "core/payment/transfer_pool.go",
			original: "settled.isShared || ", replacement: "",
			testPackage: "core/payment", testName: "TestSettlementKeepsSharedTransferIntact",
		},
		{
			name: "answer_completes_other_credit", file: "core/creditchannel/channel.go",
			original: " || c.attempts[index].id != id", replacement: "",
			testPackage: "core/creditchannel", testName: "TestLateAnswerDoesNotCompleteNextCreditOfItsIndex",
		},
		{
			name: "borrowed_transfer_is_reused", file: "core/payment/transfer_pool.go",
			original: "if settled.isBorrowed {", replacement: "if false {",
			testPackage: "core/payment", testName: "TestSettlementKeepsSharedTransferIntact",
		},
	}...)
}
