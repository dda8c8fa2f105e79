package mutation

// The simulator's oracle reaches the rows of a Scan.
func init() {
	for _, added := range []mutant{
		{
			name: "scan_ignores_unapplied_writes", file: "core/shard/read.go",
			original: "index = s.findLastWriteInScan(body)", replacement: "index = 0",
		},
		{
			name: "scan_cursor_repeats_a_key", file: "core/keys/scan.go",
			original: "source.sortRecords(&buffer, prefix, cursor)", replacement: "source.sortRecords(&buffer, prefix, 0)",
		},
	} {
		added.name = "simulated_" + added.name
		added.testPackage = "testsupport/sim"
		added.testName = "TestScanSeeds"
		mutants = append(mutants, added)
	}
}
