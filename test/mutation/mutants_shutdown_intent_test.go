package mutation

func init() {
	const intent = "core/replica/shutdown_intent.go"
	const copyTest, recordTest = "TestCopyOfDiskWithIntentIsNotTrustedWithoutWitness", "TestShutdownRecordNeedsIntentFlushedBesideWitnesses"
	mutants = append(mutants, []mutant{
		{
			name: "intent_limits_no_trust", file: "core/quorum/shutdown_records.go",
			original: " | records.Intents", replacement: "",
			testPackage: "core/engine", testName: copyTest,
		},
		{
			name: "intent_of_witness_is_ignored", file: "core/quorum/shutdown_records.go",
			original: "trusted&^limited", replacement: "trusted&^replies.Recorded",
			testPackage: "core/engine", testName: "TestWitnessWithIntentAccompaniesNoTrustedDisk",
		},
		{
			name: "intent_is_not_in_trust_reply", file: "core/replica/trust.go",
			original: "reply.Payload = appendWitnesses(nil, witnesses)", replacement: "",
			testPackage: "core/engine", testName: copyTest,
		},
		{
			name: "intent_is_dropped_by_checkpoint", file: "core/replica/persistence.go",
			original: "r.saveShutdownIntent()", replacement: "",
			testPackage: "core/engine", testName: copyTest,
		},
		{
			name: "intent_is_not_required", file: "core/replica/shutdown_record.go",
			original: "!r.disk.intent.permitsRecord(witnesses)", replacement: "false",
			testPackage: "core/engine", testName: recordTest,
		},
		{
			name: "intent_counts_before_its_flush", file: intent,
			original: " && intent.batch <= flushedBatch", replacement: "",
			testPackage: "core/engine", testName: recordTest,
		},
		{
			name: "intent_counts_without_witnesses", file: intent,
			original: " && areAnswering(intent.witnesses)", replacement: "",
			testPackage: "core/engine", testName: recordTest,
		},
	}...)
}
