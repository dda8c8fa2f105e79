package bulk

import "testing"

// Shards keep these IDs, so a release that computed others would take every repeat for a first run.
func TestRunIDsAreStable(t *testing.T) {
	var digest RowDigest
	digest.AddRow([]byte("account/1"), []byte("1000"))
	digest.AddRow([]byte("account/2"), []byte("70"))
	const expected = 0x8c12539425855468
	id := digest.buildRunID("overwrite")
	if id != expected {
		t.Errorf("the run ID is %#x, expected %#x", id, uint64(expected))
	}
}

func TestExchangedValuesHaveAnotherDigest(t *testing.T) {
	var first, second RowDigest
	first.AddRow([]byte("a"), []byte("1"))
	first.AddRow([]byte("b"), []byte("2"))
	second.AddRow([]byte("a"), []byte("2"))
	second.AddRow([]byte("b"), []byte("1"))
	if first == second {
		t.Errorf("both digests are %#x", first)
	}
}
