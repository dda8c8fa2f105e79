package backup

// Any node serves the archive files on its disk. The snapshot pins them on the members, but a restart or a resource limit
// ends a node's pin, and --no-snapshot has none. So a file that no node has was probably merged: the backup then
// starts again from a new catalog, and keeps the files that it has. Only a file that is still listed is lost.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/tools/bulk"
)

// maxCatalogCount bounds the attempts of a backup that find files of their catalogs gone.
const maxCatalogCount = 10

var errOutdatedCatalog = errors.New("the cluster merges archive files faster than they are downloaded")

// ArchiveTraffic says where the archive files of a new backup came from.
type ArchiveTraffic struct {
	DownloadedBytes int64 `json:"downloaded_bytes"`
	// ReusedBytes are from the base or from an interrupted run.
	ReusedBytes int64 `json:"reused_bytes"`
	// BadBaseFileCount files of the base were absent, damaged or unreadable.
	BadBaseFileCount int `json:"bad_base_files"`
}

// archiveFile is a file that the catalog of shard lists.
type archiveFile struct {
	shard quorum.ShardID
	*archive.Descriptor
}

// listArchiveFiles returns each name once. Files of few tails are first, because they are merged soonest.
func listArchiveFiles(catalogs []historyfile.Catalogs) (files []archiveFile) {
	isListed := map[archive.Name]bool{} // empty files of two shards can be equal
	for index := range catalogs {
		for descriptor := range catalogs[index].IterateFiles {
			if !isListed[descriptor.Name] {
				isListed[descriptor.Name] = true
				files = append(files, archiveFile{quorum.ShardID(index + 1), descriptor})
			}
		}
	}
	slices.SortStableFunc(files, func(a, b archiveFile) int {
		return cmp.Compare(a.Tails.Last-a.Tails.First, b.Tails.Last-b.Tails.First)
	})
	return files
}

// fileFailure is a file that no node has delivered.
type fileFailure struct {
	archiveFile
	// refusalCount of the nodeCount nodes have answered that they lack it, or have sent a damaged copy.
	refusalCount, nodeCount int
	// err is the last error, and that of a node that did not answer if there is one.
	err error
}

func (f fileFailure) hasSilentNode() bool { return f.refusalCount < f.nodeCount }

func (f fileFailure) buildError() error {
	if f.hasSilentNode() {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("download archive file %s of shard %d: %w", f.Name, f.shard, f.err))
	}
	// A node's code would select the exit code, so f.err is not wrapped.
	return fmt.Errorf("no replica of shard %d has a good copy of archive file %s; see `wqkv status`. "+
		"With --salvage, the backup omits such files and treats their idempotency keys or history as forgotten: %s", f.shard, f.Name, f.err.Error())
}

// archiveDownload collects the archive files of one backup, through all its snapshots.
type archiveDownload struct {
	*Source
	output   *outputDirectory
	progress bulk.Progress
	// catalogCount counts the calls of obtainFiles that have returned errOutdatedCatalog.
	catalogCount int
	// wasMissing has the files that have caused such a return.
	wasMissing map[archive.Name]bool

	mutex sync.Mutex
	// isStored has the files that are verified and flushed.
	isStored map[archive.Name]bool
	// providers has the nodes that have delivered a file of each shard.
	providers map[quorum.ShardID][]quorum.NodeID
	traffic   ArchiveTraffic
	// storedBytes and totalBytes count the files of the present catalogs.
	storedBytes, totalBytes int64
}

func newArchiveDownload(source *Source, output *outputDirectory, progress bulk.Progress) *archiveDownload {
	return &archiveDownload{
		Source: source, output: output, progress: progress,
		wasMissing: map[archive.Name]bool{}, isStored: map[archive.Name]bool{}, providers: map[quorum.ShardID][]quorum.NodeID{},
		traffic: ArchiveTraffic{BadBaseFileCount: source.Base.countAbsentFiles()},
	}
}

// runAttempts repeats attempt, which calls obtainFiles, while its catalogs are outdated.
func (d *archiveDownload) runAttempts(attempt func() error) error {
	for {
		err := attempt()
		if !errors.Is(err, errOutdatedCatalog) || d.catalogCount == maxCatalogCount {
			return err
		}
	}
}

// obtainFiles stores files in the staging directory. Only a salvage continues without those that every node
// has refused, and returns their names.
func (d *archiveDownload) obtainFiles(ctx context.Context, files []archiveFile) (lost []archive.Name, err error) {
	if len(files) == 0 {
		return nil, nil
	}
	if err := os.Mkdir(string(d.output.getStagedArchive()), directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, d.output.wrapError(err)
	}
	d.storedBytes = 0
	d.totalBytes = summarizeArchive(files).FileBytes
	failures, err := d.retryFiles(ctx, files)
	if err != nil {
		return nil, err
	}
	mergedIndex := slices.IndexFunc(failures, d.mayBeMerged)
	silentIndex := slices.IndexFunc(failures, fileFailure.hasSilentNode)
	switch {
	case mergedIndex >= 0:
		d.catalogCount++
		err = fmt.Errorf("%w, so repeat the command: %s", errOutdatedCatalog, failures[mergedIndex].err.Error())
	case silentIndex >= 0:
		err = failures[silentIndex].buildError()
	case len(failures) > 0 && d.salvage == nil:
		err = failures[0].buildError()
	}
	for _, failure := range failures {
		d.wasMissing[failure.Name] = true
		lost = append(lost, failure.Name)
	}
	return lost, err
}

func (d *archiveDownload) mayBeMerged(failure fileFailure) bool {
	return failure.refusalCount > 0 && !d.wasMissing[failure.Name]
}

// retryFiles returns the files that further passes are unlikely to obtain.
func (d *archiveDownload) retryFiles(ctx context.Context, files []archiveFile) ([]fileFailure, error) {
	progressAt := time.Now()
	for passIndex := 0; ; passIndex++ {
		failures, err := d.runPass(ctx, files, passIndex)
		if err != nil || len(failures) == 0 {
			return nil, err
		}
		if len(failures) < len(files) {
			progressAt = time.Now()
		}
		timeout := d.RetryTimeout
		if slices.ContainsFunc(failures, d.mayBeMerged) {
			timeout = min(timeout, keeperTimeout)
		}
		silentIndex := slices.IndexFunc(failures, fileFailure.hasSilentNode)
		if silentIndex < 0 || time.Since(progressAt) > timeout {
			return failures, nil
		}
		files = nil
		for _, failure := range failures {
			files = append(files, failure.archiveFile)
		}
		d.NoteRetry(progressAt, failures[silentIndex].buildError())
		timeutil.Sleep(ctx, bulk.ComputeBackoff(passIndex)) // runPass checks ctx
	}
}

// runPass asks each node at most once for each of files.
func (d *archiveDownload) runPass(ctx context.Context, files []archiveFile, passIndex int) (failures []fileFailure, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(d.getDownloadLimit())
	for index, file := range files {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			var failure *fileFailure
			if !d.reuseFile(file) {
				var err error
				if failure, err = d.downloadFile(ctx, file, index, computeIdleTimeout(passIndex)); err != nil {
					return err
				}
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if failure != nil {
				failures = append(failures, *failure)
				return nil
			}
			d.isStored[file.Name] = true
			d.storedBytes += file.GetFileBytes()
			d.progress("copying the archive", float64(d.storedBytes)/float64(d.totalBytes))
			return nil
		})
	}
	err = group.Wait()
	return failures, err
}

// reuseFile reports whether this run, an interrupted one or the base has provided file.
func (d *archiveDownload) reuseFile(file archiveFile) bool {
	d.mutex.Lock()
	isStored := d.isStored[file.Name]
	d.mutex.Unlock()
	if isStored {
		return true
	}
	staged := d.output.getStagedArchive()
	isReused := staged.commitFile(file.Descriptor) == nil
	isBaseBad := false
	if !isReused && d.Base != nil {
		err := staged.adoptFile(d.Base.files, file.Descriptor)
		isReused = err == nil
		isBaseBad = err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isReused {
		d.traffic.ReusedBytes += file.GetFileBytes()
	} else if isBaseBad {
		d.traffic.BadBaseFileCount++
	}
	return isReused
}

// downloadFile returns a failure if no node delivers file, and an error if no retry can. rotation spreads files over the nodes.
func (d *archiveDownload) downloadFile(ctx context.Context, file archiveFile, rotation int, idleTimeout time.Duration) (*fileFailure, error) {
	failure := &fileFailure{archiveFile: file}
	for _, node := range d.listHolders(file, rotation) {
		err := d.output.getStagedArchive().createFile(file.Descriptor, func(output io.Writer) error {
			return d.streamFile(ctx, node, file, idleTimeout, output)
		})
		if err == nil {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.traffic.DownloadedBytes += file.GetFileBytes()
			if !slices.Contains(d.providers[file.shard], node.ID) {
				d.providers[file.shard] = append(d.providers[file.shard], node.ID)
			}
			return nil, nil
		}
		_, isDamaged := errors.AsType[*archive.DamageError](err)
		isRefusal := isDamaged || connect.CodeOf(err) == connect.CodeNotFound
		if ctx.Err() != nil || isPermanent(err) {
			return nil, cmp.Or(context.Cause(ctx), d.output.wrapError(err))
		}
		if !isRefusal || !failure.hasSilentNode() {
			failure.err = fmt.Errorf("node %s: %w", node.Name, err)
		}
		failure.nodeCount++
		if isRefusal {
			failure.refusalCount++
		} else {
			d.failedNodes.Store(node.ID, true)
		}
	}
	if failure.nodeCount == 0 {
		return nil, fmt.Errorf("download archive file %s: the cluster map has no node for shard %d", file.Name, file.shard)
	}
	return failure, nil
}

func (s *Source) streamFile(ctx context.Context, node *placement.Node, file archiveFile, idleTimeout time.Duration, output io.Writer) error {
	client := wqkvv1connect.NewSnapshotsClient(s.BuildClient(identity.NewTarget(s.getMap(), node)))
	request := connect.NewRequest(&wqkvv1.ReadArchiveFileRequest{Shard: uint32(file.shard), Name: file.Name[:]})
	remainingBytes := file.GetFileBytes()
	return receiveStream(ctx, idleTimeout, func(ctx context.Context) (*connect.ServerStreamForClient[wqkvv1.ArchiveFilePart], error) {
		return client.ReadArchiveFile(ctx, request)
	}, func(part *wqkvv1.ArchiveFilePart) error {
		remainingBytes -= int64(len(part.Content))
		if remainingBytes < 0 {
			return &archive.DamageError{Name: file.Name, Cause: fmt.Errorf("it exceeds %d bytes", file.GetFileBytes())}
		}
		_, err := output.Write(part.Content)
		return err
	})
}
