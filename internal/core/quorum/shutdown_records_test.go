package quorum

import "testing"

func buildEqualVoters(memberCount int) Voters {
	table := Table{ReadThreshold: memberCount/2 + 1, WriteThreshold: memberCount/2 + 1}
	for index := range memberCount {
		table.Members = append(table.Members, Member{Node: NodeID(index + 1), Votes: 1})
	}
	return NewVoters(table)
}

// Members 0 to 2 of five have replied, and member 0 has rebooted with a shutdown record.
func TestShutdownRecordCountsOnlyWithAllItsWitnesses(t *testing.T) {
	voters := buildEqualVoters(5)
	for name, testCase := range map[string]struct {
		change         func(*Replies)
		expectedQuorum bool
	}{
		"both witnesses":       {func(*Replies) {}, true},
		"verified witness":     {func(r *Replies) { r.Add(1, Recovering|Verified) }, true},
		"recorded witness":     {func(r *Replies) { r.Add(1, Recovering|Recorded); r.Records.Witnesses[1] = 0b101 }, true},
		"unverified witness":   {func(r *Replies) { r.Add(1, Recovering); r.Add(3, 0) }, false},
		"witness of a witness": {func(r *Replies) { r.Add(1, Recovering|Recorded); r.Records.Witnesses[1] = 0b1001 }, false},
		"silent witness":       {func(r *Replies) { r.Records.Witnesses[0] = 0b1010 }, false},
		"too few witnesses":    {func(r *Replies) { r.Records.Witnesses[0] = 0b10 }, false},
		"superseded record":    {func(r *Replies) { r.Records.Valid = 0 }, false},
		"unknown record":       {func(r *Replies) { r.Records = nil }, false},
		"lost state":           {func(r *Replies) { r.Add(0, Lost) }, false},
		"voter not yet silent": {func(r *Replies) { r.Silent = 0b1000 }, false},
	} {
		replies := Replies{Accepted: 0b111, Silent: 0b11000, Records: &ShutdownRecords{Valid: 0b11}}
		replies.Add(0, Recovering|Recorded)
		replies.Records.Witnesses[0] = 0b110
		testCase.change(&replies)
		for _, kind := range []Kind{Read, Write} {
			if hasQuorum := voters.HasQuorum(kind, replies); hasQuorum != testCase.expectedQuorum {
				t.Errorf("%s: HasQuorum(%d) is %t, expected %t", name, kind, hasQuorum, testCase.expectedQuorum)
			}
		}
	}
}

func TestWitnessesAreSelectedOnlyBesideDeadMinority(t *testing.T) {
	for _, testCase := range []struct {
		memberCount      int
		absent, expected Set
	}{
		{5, 0, 0}, {5, 0b10000, 0}, {5, 0b11000, 0b110}, {5, 0b11100, 0},
		{6, 0b110000, 0b1110}, {7, 0b1100000, 0}, {7, 0b1110000, 0b1110},
	} {
		voters := buildEqualVoters(testCase.memberCount)
		if witnesses := voters.SelectWitnesses(0, testCase.absent); witnesses != testCase.expected {
			t.Errorf("%d members with %b absent: the witnesses are %b, expected %b", testCase.memberCount, testCase.absent, witnesses, testCase.expected)
		}
	}
}
