package cli

import (
	"fmt"
	"io"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/protocol"
)

func printHotKeys(output io.Writer, status *wqkvv1.ClusterStatus) {
	const rateHeader = "SHARD\tREADS/S\tWRITES/S\tREFUSALS/S"
	formatRates := func(rate *wqkvv1.RequestRate) string {
		return fmt.Sprintf("%d\t%.1f\t%.1f\t%.1f", rate.GetShard(), rate.GetReadsPerSecond(), rate.GetWritesPerSecond(), rate.GetRefusalsPerSecond())
	}
	if status.GetProtocolVersion() < uint32(protocol.Version6) {
		fmt.Fprintln(output, "\nThe upgrade is not finished, and nodes of the previous release report no hot keys or shards.")
	}
	if len(status.GetHotShards()) == 0 {
		fmt.Fprintln(output, "\nNo node reported requests in the last 5 s.")
		return
	}
	if len(status.GetHotKeys()) > 0 {
		fmt.Fprintln(output, "\nHOT KEY\t"+rateHeader)
	}
	for _, rate := range status.GetHotKeys() {
		fmt.Fprintf(output, "%s\t%s\n", escapeText(rate.GetKey()), formatRates(rate))
	}
	if status.GetHotKeysAreFiltered() {
		fmt.Fprintln(output, "\nKeys that this certificate may not read are omitted.")
	} else if len(status.GetHotKeys()) == 0 {
		fmt.Fprintln(output, "\nNo key stands out.")
	}
	fmt.Fprintln(output, "\nHOT "+rateHeader)
	for _, rate := range status.GetHotShards() {
		fmt.Fprintln(output, formatRates(rate))
	}
}
