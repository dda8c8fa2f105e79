package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "hold_is_marked_at_version_5", file: "core/payment/hold.go",
			original: "first.IsHold = s.version >= protocol.Version6", replacement: "first.IsHold = s.version >= protocol.Version5",
			testPackage: "core/kv", testName: "TestLogsOfVersion5ReplayAsReleased",
		},
		{
			name: "second_raise_forgets_unkeyed_records", file: "core/kv/version.go",
			original: "if s.legacy != nil { // a second", replacement: "if true { // a second",
			testPackage: "core/kv", testName: "TestLogsOfVersion5ReplayAsReleased",
		},
	}...)
}
