package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

const (
	// minDaysUntilFull is also the threshold of the alert WqkvDiskFilling.
	minDaysUntilFull = 14
	// A shorter window can be a single import, so its forecast is shown without a warning.
	minWarningWindow = time.Hour
	maxShownDays     = 3650
)

// SumArchives returns the sum of two reports, either of which may be nil.
func SumArchives(a, b *wqkvv1.ArchiveStatus) *wqkvv1.ArchiveStatus {
	if b == nil {
		return a
	}
	return &wqkvv1.ArchiveStatus{
		FileCount:    a.GetFileCount() + b.FileCount,
		FileBytes:    a.GetFileBytes() + b.FileBytes,
		MissingCount: a.GetMissingCount() + b.MissingCount,
		MissingBytes: a.GetMissingBytes() + b.MissingBytes,
		TailBytes:    a.GetTailBytes() + b.TailBytes,
		HistoryBytes: a.GetHistoryBytes() + b.HistoryBytes,
	}
}

// hasArchive reports whether the member called name has the shard's archive, or is a substitute whose keeper is not in stopped.
func hasArchive(shard *wqkvv1.ShardStatus, name string, stopped []string) bool {
	return !slices.ContainsFunc(shard.IncompleteMembers, func(member *wqkvv1.IncompleteMember) bool {
		return member.Node == name && (member.Keeper == "" || slices.Contains(stopped, member.Keeper))
	})
}

func addShardArchive(summary *wqkvv1.ClusterStatus, shard *wqkvv1.ShardStatus) {
	if !LeadsQuorum(shard) {
		return
	}
	summary.Archive = SumArchives(summary.Archive, shard.Archive)
	if shard.LacksArchiveCopies {
		summary.ShardsLackingCopies = append(summary.ShardsLackingCopies, shard.Shard)
	}
	if shard.ArchiveTaskFailing {
		summary.ShardsFailingArchiveTasks = append(summary.ShardsFailingArchiveTasks, shard.Shard)
	}
	if shard.ResourceLimit != "" {
		summary.ShardsRefusingData = append(summary.ShardsRefusingData, shard.Shard)
	}
}

func (v *View) mergeUnavailableFiles() (merged []*wqkvv1.UnavailableFile) {
	var reported []*wqkvv1.UnavailableFile
	for _, report := range v.reports {
		reported = append(reported, report.Status.GetUnavailableFiles()...)
	}
	compareFiles := func(a, b *wqkvv1.UnavailableFile) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Name, b.Name))
	}
	slices.SortStableFunc(reported, compareFiles)
	for _, file := range reported {
		last := len(merged) - 1
		if last >= 0 && compareFiles(merged[last], file) == 0 {
			merged[last].Reporters = append(merged[last].Reporters, file.Reporters...)
		} else {
			merged = append(merged, proto.CloneOf(file))
		}
	}
	return merged
}

// DescribeArchive returns the size of one copy of the archive. It is a lower bound unless every data shard serves.
func DescribeArchive(status *wqkvv1.ClusterStatus) string {
	prefix := ""
	if status.KeyCountIsPartial {
		prefix = "at least "
	}
	archive := status.GetArchive()
	history := ""
	if archive.GetHistoryBytes() > 0 {
		history = fmt.Sprintf(" (%s of history)", humanize.IBytes(archive.HistoryBytes))
	}
	return fmt.Sprintf("%s%s in %d files%s, and %s in memory", prefix, humanize.IBytes(archive.GetFileBytes()), archive.GetFileCount(), history,
		humanize.IBytes(archive.GetTailBytes()))
}

// FormatArchiveSize returns the size of the archive files on a node, or "?" if it did not answer.
func FormatArchiveSize(node *wqkvv1.NodeSummary) string {
	if node.StatusError != "" {
		return "?"
	}
	return humanize.IBytes(node.Archive.GetFileBytes() - node.Archive.GetMissingBytes())
}

// FormatTimeUntilFull returns "-" if the node's replicas do not grow, and "?" if it did not report that.
func FormatTimeUntilFull(node *wqkvv1.NodeSummary) string {
	days := node.Disk.GetDaysUntilFull()
	switch {
	case node.Disk == nil:
		return "?"
	case node.Disk.DaysUntilFull == nil:
		return "-"
	case days > maxShownDays:
		return fmt.Sprintf(">%d days", maxShownDays)
	case days > 0 && days < 0.1:
		return "<0.1 days"
	case days < minDaysUntilFull:
		return fmt.Sprintf("%.1f days", days)
	}
	return fmt.Sprintf("%.0f days", days)
}

// DescribeContent returns the kind of a file's records, which decides what its loss refuses.
func DescribeContent(file *wqkvv1.UnavailableFile) string {
	if file.IsHistory {
		return "history"
	}
	return "outcomes"
}

// FormatLastWrite returns the end of the period whose writes a file may have.
func FormatLastWrite(file *wqkvv1.UnavailableFile) string {
	return time.UnixMilli(file.LastUnixMs).UTC().Format(time.DateTime)
}

func isFillingSoon(node *wqkvv1.NodeSummary) bool {
	disk := node.Disk
	return disk != nil && disk.DaysUntilFull != nil && *disk.DaysUntilFull < minDaysUntilFull && disk.WindowSeconds >= minWarningWindow.Seconds()
}

func describeDisk(node *wqkvv1.NodeSummary) (notes []string) {
	// Under load a replica nearly always waits for its newest file.
	if node.Archive.GetMissingCount() > uint64(node.ReplicaCount) {
		notes = append(notes, fmt.Sprintf("lacks %d archive files (%s)", node.Archive.MissingCount, humanize.IBytes(node.Archive.MissingBytes)))
	}
	if isFillingSoon(node) {
		notes = append(notes, "disk full in "+FormatTimeUntilFull(node))
	}
	return notes
}

// ListStorageWarnings reports the shards that refuse writes or risk outcomes although they serve, and the disks that fill.
func ListStorageWarnings(status *wqkvv1.ClusterStatus) (warnings []string) {
	if len(status.UnavailableFiles) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d archive files have no good copy within reach, so the requests that need them are refused. "+
			"Start the nodes that are down. If a file is lost for good, run `wqkv recover drop-file NAME`.", len(status.UnavailableFiles)))
	}
	if len(status.ShardsRefusingData) > 0 {
		warnings = append(warnings, fmt.Sprintf("Shards that refuse new data at a memory or disk limit: %s.", FormatShardList(status.ShardsRefusingData)))
	}
	if len(status.ShardsFailingArchiveTasks) > 0 {
		warnings = append(warnings, fmt.Sprintf("Shards that repeatedly fail to write an archive file: %s. Their members log the cause.",
			FormatShardList(status.ShardsFailingArchiveTasks)))
	}
	if len(status.ShardsLackingCopies) > 0 {
		warnings = append(warnings, fmt.Sprintf("Shards with too few copies of an archive file: %s.", FormatShardList(status.ShardsLackingCopies)))
	}
	var fillingNames []string
	for _, node := range status.Nodes {
		if isFillingSoon(node) {
			fillingNames = append(fillingNames, node.Name)
		}
	}
	if len(fillingNames) > 0 {
		warnings = append(warnings, fmt.Sprintf("Disks that are full within %d days: %s.", minDaysUntilFull, joinNames(fillingNames)))
	}
	return warnings
}
