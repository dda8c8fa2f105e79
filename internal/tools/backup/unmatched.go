package backup

import (
	"cmp"
	"fmt"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxListedLinks bounds the manifest: a cluster has a link for each pair of shards.
const maxListedLinks = 1000

// Unmatched describes the transfers whose two shards were copied in states that disagree.
type Unmatched struct {
	LinkCount int `json:"link_count"`
	// LinkMismatch is the sum over all links.
	payment.LinkMismatch
	// Links lists the first maxListedLinks.
	Links []payment.UnmatchedLink `json:"links"`
	// MissingShards had no replica during a salvage, and are empty in the backup.
	MissingShards []int `json:"missing_shards,omitempty"`
	// HasUncheckedPayments means that the shards were not read in one snapshot, and have had accounts or payments with several legs.
	HasUncheckedPayments bool `json:"unchecked_payments,omitempty"`
	// MisreadCount is the part of CreditOnlyCount that Open attributes to misread proofs; see package migrate. No manifest file has it.
	MisreadCount int `json:"misread,omitempty"`
}

func summarizeUnmatched(links []payment.UnmatchedLink) *Unmatched {
	summary := &Unmatched{LinkCount: len(links), Links: links[:min(len(links), maxListedLinks)]}
	for _, link := range links {
		summary.AddMismatch(link.LinkMismatch)
	}
	return summary
}

// hasCreditsWithoutDebit accepts a nil u. The source of a misread transfer has its debit.
func (u *Unmatched) hasCreditsWithoutDebit() bool {
	return u != nil && u.CreditOnlyCount > u.MisreadCount
}

// mayHaveUnrecordedCredits reports that the backup may have the credit of a payment whose identity is in no shard's copy. It accepts a nil u.
func (u *Unmatched) mayHaveUnrecordedCredits() bool {
	return u != nil && (u.hasCreditsWithoutDebit() || len(u.MissingShards) > 0 || u.HasUncheckedPayments)
}

// mayHaveCreditWithoutDebit is also true of a link that may be among those that u does not list.
func (u *Unmatched) mayHaveCreditWithoutDebit(source, destination quorum.ShardID) bool {
	index, isListed := slices.BinarySearchFunc(u.Links, payment.UnmatchedLink{Source: source, Destination: destination}, func(a, b payment.UnmatchedLink) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Destination, b.Destination))
	})
	if isListed {
		return u.Links[index].CreditOnlyCount > 0
	}
	return index == len(u.Links) && u.LinkCount > len(u.Links) && source != destination
}

func (u *Unmatched) String() string {
	const doubt = "the backup may have only a part of a payment with several legs or of an account's payment, because its shards were copied at different times"
	switch {
	case !u.HasUncheckedPayments:
		return u.describeLinksAndShards()
	case u.LinkCount == 0 && len(u.MissingShards) == 0:
		return doubt
	}
	return u.describeLinksAndShards() + ". Also, " + doubt
}

func (u *Unmatched) describeLinksAndShards() string {
	disagreement := fmt.Sprintf("the backup does not conserve money, because the two ends of %d links between shards disagree: %s; %s lists the links",
		u.LinkCount, u.DescribeCounts(), manifestName)
	if len(u.MissingShards) > 0 {
		omission := fmt.Sprintf("the backup lacks all keys of %d shards, of which no replica answered; %s lists them", len(u.MissingShards), manifestName)
		if u.LinkCount == 0 {
			return omission
		}
		disagreement = omission + ". Also, " + disagreement
	}
	if u.MisreadCount == 0 {
		return disagreement
	}
	defect := fmt.Sprintf("the wqkv that made the backup duplicated proofs at a part boundary, and so did not save whether up to %d transfers were credited or refused. "+
		"A restore infers that from the value of each destination key: the sum is exact, unless such a key was created or deleted, "+
		"or otherwise began or ceased to accept credits, during its transfer", u.MisreadCount)
	if u.LinkMismatch == (payment.LinkMismatch{CreditOnlyCount: u.MisreadCount}) {
		return defect
	}
	return disagreement + ". One cause is that " + defect
}

func describeTransfer(transfer *payment.Transfer) *wqkvv1.InDoubtTransfer {
	return &wqkvv1.InDoubtTransfer{From: string(transfer.From), To: string(transfer.To), Amount: transfer.Amount}
}
