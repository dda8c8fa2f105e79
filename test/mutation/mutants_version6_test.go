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
		{
			name: "tail_slot_is_low_bits_of_hash", file: "core/outcome/tail.go",
			original: "bits.Mul64(hash*goldenRatio, ", replacement: "bits.Mul64(hash<<bits.LeadingZeros(uint(len(t.slots)-1)), ",
			testPackage: "core/outcome", testName: "TestTailProbesFewSlotsForRelatedHashes",
		},
	}...)
}
