package replica_test

import "testing"

func TestOnlyNonVotersJoinByOneEntry(t *testing.T) {
	for name, tested := range map[string]struct {
		votes           []int
		expectedIsJoint bool
	}{
		"same votes":  {[]int{1, 1, 1, 1, 1, 0}, false},
		"moved votes": {[]int{0, 2, 1, 1, 1, 0}, true},
	} {
		c := startCluster(t, majorityTable)
		c.electFastNode()
		c.beginReweight(2, buildTable(3, 3, tested.votes...))
		if isJoint := len(c.getStatus(2).PreviousTable.Members) > 0; isJoint != tested.expectedIsJoint {
			t.Errorf("%s: the change is joint: %t, expected %t", name, isJoint, tested.expectedIsJoint)
		}
	}
}
