package clusterstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/placement"
)

// sumOldForms merges the nodes' counts, while the cluster accepts the old forms of requests.
func (v *View) sumOldForms() []*wqkvv1.OldFormUse {
	if v.clusterMap.GetAPIVersion() > placement.OldAPIVersion {
		return nil
	}
	sums := map[string]*wqkvv1.OldFormUse{}
	for _, report := range v.reports {
		for _, use := range report.Status.GetOldForms() {
			if sums[use.Form] == nil {
				sums[use.Form] = &wqkvv1.OldFormUse{Form: use.Form, IdleSeconds: use.IdleSeconds}
			}
			sum := sums[use.Form]
			sum.Count += use.Count
			sum.IdleSeconds = min(sum.IdleSeconds, use.IdleSeconds)
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *wqkvv1.OldFormUse) int { return cmp.Compare(a.Form, b.Form) })
}

// listAPIVersionCaveats describes the last step of an upgrade, from the time at which it is possible until it is done.
func listAPIVersionCaveats(status *wqkvv1.ClusterStatus) []string {
	if status.ProtocolVersion < uint32(protocol.Version5) || status.ApiVersion != placement.OldAPIVersion {
		return nil
	}
	var uses []string
	for _, use := range status.OldForms {
		uses = append(uses, fmt.Sprintf("%s %s (last %v ago)",
			humanize.Comma(int64(use.Count)), use.Form, time.Duration(use.IdleSeconds)*time.Second))
	}
	return []string{
		"The upgrade is unfinished: api_version is 4, which accepts ambiguous requests. " +
			"Upgrade the clients and proxies, then run `wqkv settings set api_version=5`, which asks for a choice of idempotency_retention.",
		fmt.Sprintf("Attempts in the old forms since the nodes started: %s.", cmp.Or(strings.Join(uses, ", "), "none")),
	}
}
