package lookup

// Filters load in the background, one of each shard in turn. Nothing waits for them: a check reads a file whose filter
// is missing. A node that lacks the file, or whose disk is stalled, fetches the filter from a peer.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// maxFilterLoads bounds the loads from the local disk, and separately those from peers.
	maxFilterLoads = 4
	// loadTimeout is the age from which a local load shows that the disk is stalled.
	loadTimeout = 100 * time.Millisecond
	// A failed load delays the next one of its shard by minLoadBackoff, which doubles up to maxBackoffDoublings times.
	minLoadBackoff      = 10 * time.Millisecond
	maxBackoffDoublings = 9
)

type filterLoad struct {
	shard     *shardFilters
	file      *archive.Descriptor
	startedAt time.Duration
}

type filterLoader struct {
	// localLoads and fetches are in flight, oldest first.
	localLoads, fetches []*filterLoad
	// shardIndex is that of the shard whose turn was last.
	shardIndex int
	// scanAt is the time before which no load can start, unless one ends or a catalog changes.
	scanAt time.Duration
}

func (n *Node) startFilterLoads() {
	loader := &n.loader
	now := n.host.GetTime()
	if now < loader.scanAt {
		return
	}
	loader.scanAt = never
	shards := n.filters.shardList
	index := loader.shardIndex
	for skippedCount := 0; skippedCount < len(shards); skippedCount++ {
		index = (index + 1) % len(shards)
		if len(shards[index].missing) == 0 {
			continue
		}
		loader.scanAt = now + minLoadBackoff
		if now >= shards[index].retryAt && n.startFilterLoad(shards[index]) {
			loader.shardIndex = index
			skippedCount = -1
		}
	}
}

// startFilterLoad reports whether it could start the next load of shard.
func (n *Node) startFilterLoad(shard *shardFilters) bool {
	loader := &n.loader
	now := n.host.GetTime()
	isDiskStalled := len(loader.localLoads) > 0 && now-loader.localLoads[0].startedAt > loadTimeout
	index := slices.IndexFunc(shard.missing, func(file *archive.Descriptor) bool {
		isOfFile := func(load *filterLoad) bool { return load.file == file }
		return !slices.ContainsFunc(loader.fetches, isOfFile) && (isDiskStalled || !slices.ContainsFunc(loader.localLoads, isOfFile))
	})
	if index < 0 {
		return false
	}
	file := shard.missing[index]
	peer := n.chooseFilterSource(shard)
	// A read can also fail without damage, so every second attempt goes to a peer.
	prefersPeer := isDiskStalled || shard.failureCount%2 == 1 && peer != 0
	switch {
	case !prefersPeer && n.host.HasFile(archive.Key{Shard: shard.id, Name: file.Name}):
		if len(loader.localLoads) == maxFilterLoads {
			return false
		}
		n.readFilter(&filterLoad{shard: shard, file: file, startedAt: now})
	case peer != 0 && len(loader.fetches) < maxFilterLoads:
		n.fetchFilter(&filterLoad{shard: shard, file: file, startedAt: now}, peer)
	default:
		return false
	}
	return true
}

// chooseFilterSource returns another member, or 0. Each failure moves it one step down the ranking.
func (n *Node) chooseFilterSource(shard *shardFilters) quorum.NodeID {
	var ranking []quorum.NodeID
	for len(ranking) <= shard.failureCount {
		peer, _ := n.choosePeer(shard.id, ranking)
		if peer == 0 {
			break
		}
		ranking = append(ranking, peer)
	}
	if len(ranking) == 0 {
		return 0
	}
	return ranking[shard.failureCount%len(ranking)]
}

func (n *Node) readFilter(load *filterLoad) {
	key := archive.Key{Shard: load.shard.id, Name: load.file.Name}
	var filter archive.Filter
	var err error
	n.loader.localLoads = append(n.loader.localLoads, load)
	n.host.StartArchiveJob(&filesync.Job{
		Kind:  filesync.JobRead,
		Shard: key.Shard,
		Run: func(disk archive.Disk) {
			filter, err = archive.File{Descriptor: load.file, Data: disk.GetData(key)}.LoadFilter()
		},
		Finish: func() {
			if isDamage(err) {
				n.host.NoteDamage(key)
			}
			n.finishFilterLoad(load, filter, err)
		},
	})
}

func (n *Node) fetchFilter(load *filterLoad, peer quorum.NodeID) {
	fetch := &filesync.Fetch{From: peer, Shard: load.shard.id, File: load.file, IsFilterOnly: true}
	fetch.Finish = func(err error) { n.finishFilterLoad(load, fetch.Filter, err) }
	n.loader.fetches = append(n.loader.fetches, load)
	n.host.FetchArchiveFile(fetch)
}

func (n *Node) finishFilterLoad(load *filterLoad, filter archive.Filter, err error) {
	isFinished := func(other *filterLoad) bool { return other == load }
	n.loader.localLoads = slices.DeleteFunc(n.loader.localLoads, isFinished)
	n.loader.fetches = slices.DeleteFunc(n.loader.fetches, isFinished)
	n.loader.scanAt = 0
	shard := load.shard
	if !shard.takeMissing(load.file) {
		return
	}
	if err == nil {
		shard.filters[load.file] = filter
		shard.failureCount = 0
		return
	}
	// The file goes last, so that one without a good copy does not block the others.
	shard.missing = append(shard.missing, load.file)
	shard.retryAt = n.host.GetTime() + minLoadBackoff<<min(shard.failureCount, maxBackoffDoublings)
	shard.failureCount++
}
