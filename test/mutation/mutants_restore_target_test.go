package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "restore_accepts_version_5", file: "tools/backup/compatibility.go",
		original: "!clusterMap.Supports(protocol.Version6) &&", replacement: "!clusterMap.Supports(protocol.Version5) &&",
		testPackage: "tools/backup", testName: "TestRestoreRefusesClusterBelowVersion6",
	})
}
