package mutation

func init() {
	const rules, record = "core/quorum/shutdown_records.go", "core/replica/shutdown_record.go"
	const simulatorTest, ruleTest = "TestImagesOfShutdownRecordsHideNoWrite", "TestShutdownRecordCountsOnlyWithAllItsWitnesses"
	const markerRule, trustRule = "replies.Verified &^= ", "replies.Trusted &^= "
	const supersession = "return r.incarnations.findOtherLineage(node, reported.lineageID)"
	const recordLineage = "reported.lineageID).IsAfter(reported.position)"
	mutants = append(mutants, []mutant{
		{
			name: "record_counts_without_witnesses", file: rules,
			original: " && witnesses&^others == 0", replacement: "",
			testPackage: "testsupport/sim", testName: simulatorTest,
		},
		{
			name: "flush_marker_overrules_record", file: rules,
			original: markerRule, replacement: "_ = ",
			testPackage: "testsupport/sim", testName: simulatorTest,
		},
		{
			name: "trust_overrules_record", file: rules,
			original: trustRule, replacement: "_ = ",
			testPackage: "testsupport/sim", testName: simulatorTest,
		},
		{
			name: "superseded_record_counts_in_simulator", file: record,
			original: supersession, replacement: "return false && r.incarnations.findOtherLineage(node, reported.lineageID)",
			testPackage: "testsupport/sim", testName: simulatorTest,
		},
		{
			name: "superseded_record_counts", file: record,
			original: recordLineage, replacement: "reported.lineageID).IsAfter(r.log.last)",
			testPackage: "core/engine", testName: "TestImageOfShutdownRecordEndsWithRecoveryOfOriginal",
		},
		{
			name: "record_needs_no_majority", file: rules,
			original: " && witnesses.count() >= t.maxOldDisks", replacement: "",
			testPackage: "core/quorum", testName: ruleTest,
		},
		{
			name: "unverified_witness_counts", file: rules,
			original: "witnessed, current|witnessed)", replacement: "witnessed, intact)",
			testPackage: "core/quorum", testName: ruleTest,
		},
		{
			name: "replica_runs_after_its_record", file: record,
			original: `r.Halt("the node is shutting down")`, replacement: "",
			testPackage: "core/engine", testName: "TestReplicaAcknowledgesNothingAfterItsShutdownRecord",
		},
		{
			name: "unverified_disk_writes_record", file: record,
			original: "case flags&(quorum.Recovering|quorum.Verified) == quorum.Recovering:", replacement: "case false:",
			testPackage: "core/engine", testName: "TestShutdownWritesNoRecordUnlessRebootWouldWait",
		},
		{
			name: "record_before_version_6", file: record,
			original: "protocol.Version6", replacement: "protocol.Version5",
			testPackage: "core/engine", testName: "TestShutdownWritesNoRecordUnlessRebootWouldWait",
		},
		{
			name: "second_record_revives_superseded_one", file: record,
			original: "if r.isShutdownSuperseded(r.env.Self, r.getOwnShutdown()) {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestImageOfShutdownRecordEndsWithRecoveryOfOriginal",
		},
		{
			name: "checkpoint_drops_record", file: "core/replica/persistence.go",
			original: "r.saveShutdown()", replacement: "",
			testPackage: "core/engine", testName: "TestShutdownRecordOutlastsCheckpoint",
		},
		{
			name: "recorded_voter_is_observed", file: "core/replica/observation.go",
			original: "if flags&quorum.Recorded != 0 {", replacement: "if false {",
			testPackage: "core/engine", testName: "TestRecordedDiskIsNotObserved",
		},
	}...)
}
