package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			name: "drop_file_lists_the_local_map", file: "daemon/server/admin_drop_file.go",
			original: "s.getCommittedMap(ctx)", replacement: "s.getMap()",
			testPackage: "daemon/server", testName: "TestRemovedNodeRefusesAdminCallsDespiteItsOldMap",
		},
		{
			name: "removed_node_writes_the_map", file: "daemon/server/admin_membership.go",
			original: "s.checkOwnMembership(current)", replacement: "error(nil)",
			testPackage: "daemon/server", testName: "TestRemovedNodeKeepsTheAddressOfItsSuccessor",
		},
		{
			name: "first_map_is_unconfirmed", file: "daemon/node/cluster_map.go",
			original: "n.confirmFirstMap(fetched)", replacement: "fetched",
			testPackage: "daemon/server", testName: "TestEmptyNodeTakesNoIDFromTheMapOfARemovedNode",
		},
		{
			name: "departing_node_is_found_by_name", file: "daemon/server/admin_membership.go",
			original: "cmp.Or(id, newest.ID)", replacement: "cmp.Or(newest.ID, id)",
			testPackage: "daemon/server", testName: "TestRepeatedRemovalSparesTheSuccessor",
		},
	}...)
}
