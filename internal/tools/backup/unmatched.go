package backup

import (
	"fmt"

	"bunting.example/wqkv/internal/core/kv"
)

// maxListedLinks bounds the manifest: a cluster has a link for each pair of shards.
const maxListedLinks = 1000

// Unmatched describes the transfers whose two shards were copied in states that disagree.
type Unmatched struct {
	LinkCount int `json:"link_count"`
	// LinkMismatch is the sum over all links.
	kv.LinkMismatch
	// Links lists the first maxListedLinks.
	Links []kv.UnmatchedLink `json:"links"`
}

func summarizeUnmatched(links []kv.UnmatchedLink) *Unmatched {
	summary := &Unmatched{LinkCount: len(links), Links: links[:min(len(links), maxListedLinks)]}
	for _, link := range links {
		summary.AddMismatch(link.LinkMismatch)
	}
	return summary
}

func (u *Unmatched) String() string {
	return fmt.Sprintf("the backup does not conserve money, because the two ends of %d links between shards disagree: %s; %s lists the links",
		u.LinkCount, u.DescribeCounts(), manifestName)
}
