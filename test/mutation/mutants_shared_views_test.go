package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "pool_reuses_item_of_view", file: "core/ledger/pool.go",
			original: "freed.viewCount == p.viewCount", replacement: "true",
			testPackage: "core/ledger", testName: "TestViewsAreUnchangedWhileSlotsAreReused",
		},
		{
			name: "implied_links_section_below_version_6", file: "core/payment/view_links.go",
			original: "s.version >= protocol.Version6 &&", replacement: "s.version <= protocol.Version6 &&",
			testPackage: "core/payment", testName: "TestImpliedLinksAreEqualOnAllReplicas",
		},
		{
			name: "delayed_reset_lowers_implied_links", file: "core/payment/link_recovery.go",
			original: "floor >= t.implied.Floor && ", replacement: "",
			testPackage: "core/payment", testName: "TestSparseLinksHaveTheFloorsOfAnArray",
		},
		{
			name: "join_ignores_implied_links", file: "core/payment/transit_join.go",
			original: "c.implied.buildLink(peer)", replacement: "Link{}",
			testPackage: "daemon/server", testName: "TestOnlyCallersThatReadImpliedLinksGetThem",
		},
	}...)
}
