package backup

import (
	"testing"

	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestOnlyCreditsWithoutIdentityRefuseResends(t *testing.T) {
	for name, test := range map[string]struct {
		unmatched      *Unmatched
		expectsRefusal bool
	}{
		"matched":            {nil, false},
		"debit only":         {&Unmatched{LinkMismatch: payment.LinkMismatch{DebitOnlyCount: 1, InDoubtCount: 1}}, false},
		"misread credit":     {&Unmatched{LinkMismatch: payment.LinkMismatch{CreditOnlyCount: 1}, MisreadCount: 1}, false},
		"credit only":        {&Unmatched{LinkMismatch: payment.LinkMismatch{CreditOnlyCount: 1}}, true},
		"unchecked payments": {&Unmatched{HasUncheckedPayments: true}, true},
	} {
		if test.unmatched.mayHaveUnrecordedCredits() != test.expectsRefusal {
			t.Errorf("%s: mayHaveUnrecordedCredits is %t, expected the opposite", name, !test.expectsRefusal)
		}
	}
}

func TestLinksBeyondTheListMayHaveCreditWithoutDebit(t *testing.T) {
	unmatched := summarizeUnmatched([]payment.UnmatchedLink{
		{Source: 1, Destination: 3, LinkMismatch: payment.LinkMismatch{CreditOnlyCount: 1}},
		{Source: 2, Destination: 1, LinkMismatch: payment.LinkMismatch{DebitOnlyCount: 1}},
	})
	for _, isTruncated := range []bool{false, true} {
		if isTruncated {
			unmatched.LinkCount++
		}
		for ends, expected := range map[[2]quorum.ShardID]bool{{1, 2}: false, {1, 3}: true, {2, 1}: false, {2, 3}: isTruncated, {3, 3}: false} {
			if unmatched.mayHaveCreditWithoutDebit(ends[0], ends[1]) != expected {
				t.Errorf("with isTruncated %t, the link %v gives %t, expected the opposite", isTruncated, ends, !expected)
			}
		}
	}
}
