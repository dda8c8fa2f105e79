package backup

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/tools/bulk"
)

// progressRecordCount records of a scan make one report.
const progressRecordCount = 1 << 14

// restoreSecrets precedes all other records, and also starts the history. A shard that gets a secret later must assume
// that some records are from before it, and then looks up two identities for each write.
func (b *Backup) restoreSecrets(ctx context.Context, cluster bulk.Cluster) error {
	var secrets []kv.Record
	for index := range b.shards {
		secrets = append(secrets, b.shards[index].secrets...)
	}
	return b.restoreRecords(ctx, cluster, secretsStream, append(secrets, b.listHistoryStarts(cluster.Router.GetMap().CountDataShards())...))
}

// restoreArchive sends the records of the archive files, which are older than all others. The new shards make their
// own files of them, and refuse batches while their tails are full.
func (b *Backup) restoreArchive(ctx context.Context, cluster bulk.Cluster) error {
	totalCount := 0
	for _, file := range b.listFiles() {
		totalCount += file.RecordCount
	}
	if totalCount == 0 {
		return nil
	}
	const phase = "restoring the archive"
	b.progress(phase, 0)
	var scannedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readParallelism)
	for index := range b.shards {
		group.Go(func() error {
			return b.restoreCatalog(ctx, cluster, index, func() {
				b.progress(phase, float64(scannedCount.Add(progressRecordCount))/float64(totalCount))
			})
		})
	}
	return group.Wait()
}

// restoreCatalog calls noteProgress after every progressRecordCount records.
func (b *Backup) restoreCatalog(ctx context.Context, cluster bulk.Cluster, index int, noteProgress func()) error {
	stream := b.newRecordStream(cluster, getArchiveStream(index))
	var record kv.Record
	recordCount := 0
	sendRecord := func() error {
		recordCount++
		if recordCount%progressRecordCount == 0 {
			noteProgress()
		}
		return stream.addRecord(ctx, record)
	}
	err := b.shards[index].catalogs.Outcomes.ScanRecords(b.archiveFiles.getData, func(archived archive.Record) (err error) {
		if record, err = kv.BuildArchivedRecord(record.Encoded[:0], archived); err != nil {
			return err
		}
		return sendRecord()
	})
	if err == nil && !b.omitsHistory {
		err = b.scanHistory(ctx, index, func(stored historyfile.Record) error {
			record = kv.Record(history.BuildChangeRecord(record.Encoded[:0], stored))
			return sendRecord()
		})
	}
	if err != nil {
		return err
	}
	return stream.finishStream(ctx)
}
