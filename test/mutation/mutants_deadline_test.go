package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "delayed_reading_is_no_bound", file: "core/shard/clock_bounds.go",
			original: "b.UnconfirmedReading != 0", replacement: "false",
			testPackage: "core/engine", testName: "TestOutageAfterSlowNetworkDelaysExpiryByOneNetworkDelay",
		},
		{
			name: "delayed_reading_keeps_earlier_bound", file: "core/shard/clock_bounds.go",
			original: "b.MinOffset - b.UnconfirmedLag", replacement: "b.MinOffset",
			testPackage: "core/engine", testName: "TestBoundFromBeforeSuspensionExpiresNoLaterHold",
		},
		{
			name: "unconfirmed_bound_is_inherited", file: "core/engine/inherited_clocks.go",
			original: " - clock.bounds.UnconfirmedLag", replacement: "",
			testPackage: "core/engine", testName: "TestUnconfirmedBoundIsNotInherited",
		},
	}...)
}
