package router

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	defaultScanLimit = 1000
	// A Scan call returns early at maxScanBytes or maxScanDuration, so that its size and duration do not
	// depend on the values, on the round trip or on how rare the prefix is.
	maxScanBytes = 2 << 20
	// maxMergedScanBytes drops a shard that was read ahead, so that a page fits in the 4 MiB that gRPC libraries accept by default.
	maxMergedScanBytes = 3 << 20
	// maxScanParallelism is the most shards that one call reads at a time.
	maxScanParallelism = 16
)

// Scan returns about limit keys (0: defaultScanLimit) that start with prefix,
// in hash order. The first cursor is empty, and so is nextCursor after the last
// page. A page may be short or empty without being the last.
func (r *Router) Scan(ctx context.Context, prefix, cursor string, limit int) (entries []command.ScanEntry, nextCursor string, err error) {
	if limit < 0 || limit > command.MaxScanLimit {
		return nil, "", &Error{Status: command.StatusInvalid, Message: fmt.Sprintf("limit is %d; expected 0 to %d", limit, command.MaxScanLimit)}
	}
	if limit == 0 {
		limit = defaultScanLimit
	}
	scan := scanCall{router: r, prefix: []byte(prefix), limit: limit}
	if cursor != "" {
		if scan.firstCursor, err = strconv.ParseUint(cursor, 16, 64); err != nil || len(cursor) != 16 {
			return nil, "", &Error{Status: command.StatusInvalid, Message: "cursor is not one that Scan returned"}
		}
	}
	if scan.clusterMap, err = r.LoadMap(ctx); err != nil {
		return nil, "", err
	}
	merged, err := scan.run(ctx)
	if err != nil || merged.isDone {
		return merged.entries, "", err
	}
	return merged.entries, formatScanCursor(merged.nextCursor), nil
}

func formatScanCursor(hash uint64) string { return fmt.Sprintf("%016x", hash) }

// TruncateScanPage shortens a result of Scan to count entries, from 1, and any further ones with the hash of the last.
func TruncateScanPage(entries []command.ScanEntry, nextCursor string, count int) ([]command.ScanEntry, string) {
	if end, hash, ok := findScanBoundary(entries, count); ok {
		return entries[:end], formatScanCursor(hash)
	}
	return entries, nextCursor
}

// findScanBoundary returns the first entry from minIndex on that a cursor can point at, which it cannot between keys with equal hashes.
func findScanBoundary(entries []command.ScanEntry, minIndex int) (index int, hash uint64, found bool) {
	for index = minIndex; index < len(entries); index++ {
		hash = command.HashKey(entries[index].Key)
		if hash != command.HashKey(entries[index-1].Key) {
			return index, hash, true
		}
	}
	return 0, 0, false
}

// scanCall is one call of Router.Scan. A cursor is a single hash, so a page must cover
// a contiguous range: a shard that was read ahead counts only if all before it are complete.
type scanCall struct {
	router      *Router
	clusterMap  *placement.Map
	prefix      []byte
	limit       int
	firstCursor uint64
	stopAt      time.Time
}

// scanRange contains the entries of a contiguous range of hashes.
type scanRange struct {
	entries    []command.ScanEntry
	sizeBytes  int
	nextCursor uint64
	// isDone reports that the range reaches the end of its shard, or for run, of the last shard.
	isDone bool
}

func (s *scanCall) run(ctx context.Context) (scanRange, error) {
	timeout := s.router.config.Timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline)
	}
	duration := min(timeout/2, maxScanDuration)
	s.stopAt = time.Now().Add(duration)
	merged := scanRange{nextCursor: s.firstCursor}
	for {
		firstShard := s.clusterMap.FindShard(merged.nextCursor)
		ranges := make([]scanRange, min(s.selectParallelism(&merged), s.clusterMap.CountDataShards()+1-int(firstShard)))
		failures := make([]error, len(ranges))
		var workers sync.WaitGroup
		for index := 1; index < len(ranges); index++ {
			workers.Go(func() {
				ranges[index], failures[index] = s.readShard(ctx, findFirstHash(s.clusterMap, firstShard+quorum.ShardID(index)), &merged)
			})
		}
		ranges[0], failures[0] = s.readShard(ctx, merged.nextCursor, &merged)
		workers.Wait()
		for index := range ranges {
			// A short page keeps the reads so far, and a refusal would waste them.
			if isExhausted(failures[index]) && merged.nextCursor != s.firstCursor {
				return merged, nil
			} else if failures[index] != nil {
				return scanRange{}, failures[index]
			}
			if !s.mergeRange(&merged, &ranges[index], firstShard+quorum.ShardID(index)) {
				return merged, nil
			}
		}
		// Shards that are started later might be cut short at stopAt, and their reads wasted.
		if time.Until(s.stopAt) < duration*3/4 {
			return merged, nil
		}
	}
}

// selectParallelism estimates from the density so far how many whole shards fit in the page.
func (s *scanCall) selectParallelism(merged *scanRange) int {
	coveredShards := float64(merged.nextCursor-s.firstCursor) / math.MaxUint64 * float64(s.clusterMap.CountDataShards())
	usedFraction := max(float64(len(merged.entries)+1)/float64(s.limit), float64(merged.sizeBytes)/maxScanBytes)
	return int(max(1, min(coveredShards*(1-usedFraction)/usedFraction, maxScanParallelism)))
}

// readShard reads from cursor until the end of its shard, stopAt, or the capacity that merged leaves.
func (s *scanCall) readShard(ctx context.Context, cursor uint64, merged *scanRange) (read scanRange, err error) {
	shard := s.clusterMap.FindShard(cursor)
	request := command.Command{Kind: command.Scan, Key: s.prefix, Scan: command.ScanArguments{Cursor: cursor}}
	var page command.ScanPage
	for {
		request.Scan.Limit = uint32(s.limit - len(merged.entries) - len(read.entries))
		result, err := s.router.DoOnShard(ctx, shard, &request)
		if isExhausted(err) && request.Scan.Cursor != cursor {
			return read, nil
		} else if err != nil {
			return read, err
		}
		if err := page.Decode(result.Value); err != nil {
			return read, &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("scan page of shard %d: %v", shard, err)}
		}
		read.entries, read.sizeBytes = append(read.entries, page.Entries...), read.sizeBytes+len(result.Value)
		read.nextCursor, read.isDone, request.Scan.Cursor = page.NextCursor, page.Done, page.NextCursor
		if page.Done || len(page.Entries) >= int(request.Scan.Limit) || merged.sizeBytes+read.sizeBytes >= maxScanBytes || time.Now().After(s.stopAt) {
			return read, nil
		}
	}
}

// mergeRange appends read, which starts at merged.nextCursor, and reports whether the page continues after shard.
func (s *scanCall) mergeRange(merged, read *scanRange, shard quorum.ShardID) bool {
	if len(merged.entries) > 0 && merged.sizeBytes+read.sizeBytes > maxMergedScanBytes {
		return false
	}
	if count, hash, ok := findScanBoundary(read.entries, s.limit-len(merged.entries)); ok {
		read.entries, read.nextCursor, read.isDone = read.entries[:count], hash, false
	}
	merged.entries, merged.sizeBytes = append(merged.entries, read.entries...), merged.sizeBytes+read.sizeBytes
	switch {
	case !read.isDone:
		merged.nextCursor = read.nextCursor
		return false
	case int(shard) == s.clusterMap.CountDataShards():
		merged.isDone = true
		return false
	}
	merged.nextCursor = findFirstHash(s.clusterMap, shard+1)
	return len(merged.entries) < s.limit && merged.sizeBytes < maxScanBytes
}

// findFirstHash returns the lowest key hash of shard, which must be 2 or more.
// It sets one bit at a time, because FindShard is monotonic.
func findFirstHash(clusterMap *placement.Map, shard quorum.ShardID) uint64 {
	var lastHashBefore uint64
	for bit := uint64(1) << 63; bit != 0; bit >>= 1 {
		if clusterMap.FindShard(lastHashBefore|bit) < shard {
			lastHashBefore |= bit
		}
	}
	return lastHashBefore + 1
}
