package filesync

import (
	"container/list"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
)

// presence is what a node believes of its copy of a file.
type presence uint8

const (
	absent presence = iota
	// damaged copies stay until a fetch replaces them, since most of their pages can still be read.
	damaged
	// intact copies are flushed and could be opened, have the size in their descriptor, and no read of them has failed.
	intact
)

// queueID names the work that a file waits for.
type queueID uint8

const (
	noQueue queueID = iota
	// The next three have the listed files that are not intact.
	// newQueue is for those that every member fetches at once: recent additions, and damaged copies.
	newQueue
	oldQueue
	// unavailableQueue is for those that every reachable node has failed to provide.
	unavailableQueue
	// unlistedQueue has the files on the disk that neither the catalog nor a task names.
	unlistedQueue
	// pinnedQueue has those of them that a backup needs. They return when the pins change.
	pinnedQueue
	// obsoleteQueue has those that the leader has told a former member to delete.
	obsoleteQueue
	queueCount
)

// file is a name that is listed, on the disk, in a task, or the subject of a job.
type file struct {
	name archive.Name
	// descriptor is nil for a file on the disk that nothing has named since the process started.
	descriptor *archive.Descriptor
	presence   presence
	// sizeBytes is that of the local copy when it was saved or found, or 0 if there is none.
	sizeBytes int64
	isListed  bool
	// taskCount counts the tasks of the latest offer that name the file.
	taskCount int
	// isBusy is true during a fetch, save, verification or deletion. Those of one file never overlap.
	isBusy bool
	// fetch is the one in flight, or nil.
	fetch *Fetch

	// addedAt is when this replica applied the file's AddFile, or 0 if the file arrived with a whole state.
	addedAt       time.Duration
	isUnavailable bool
	// lackingNodes have answered the present round of fetches with a *archive.DamageError. The round starts at retryAt.
	lackingNodes []quorum.NodeID
	retryAt      time.Duration

	// deletableIndex is the applied and flushed index from which the file may be deleted unless it is listed, or 0 if none is known.
	deletableIndex uint64
	isPinned       bool
	isObsolete     bool

	queue   queueID
	element *list.Element
}

// inventory has a replica's files. Each is in the queue that its fields imply.
type inventory struct {
	files  map[archive.Name]*file
	queues [queueCount]list.List
	// listedBytes is the size of the listedCount files of the catalog, and missingBytes that of those that are not intact.
	listedCount               int
	listedBytes, missingBytes int64
	// nameSum is the wrapping sum of the first 64 bits of the listed names.
	nameSum uint64
	// kindBytes divides listedBytes by kind.
	kindBytes [archive.KindCount]int64
	// storedBytes is the size of all local copies, whether they are listed or not.
	storedBytes int64
}

func (v *inventory) findOrAdd(name archive.Name) *file {
	found := v.files[name]
	if found == nil {
		if v.files == nil {
			v.files = map[archive.Name]*file{}
		}
		found = &file{name: name}
		v.files[name] = found
	}
	return found
}

// describe returns the file of descriptor, which it retains. A change of the file must follow.
func (v *inventory) describe(descriptor *archive.Descriptor) *file {
	found := v.findOrAdd(descriptor.Name)
	found.descriptor = descriptor
	return found
}

func (v *inventory) listFile(descriptor *archive.Descriptor, addedAt time.Duration) {
	added := v.describe(descriptor)
	added.isListed = true
	added.deletableIndex = 0
	added.addedAt = addedAt
	added.isPinned = false
	added.isObsolete = false
	added.resetRounds()
	v.listedCount++
	v.nameSum += getNamePrefix(descriptor.Name)
	v.listedBytes += descriptor.GetFileBytes()
	v.kindBytes[descriptor.Kind] += descriptor.GetFileBytes()
	v.requeue(added)
}

func (v *inventory) unlistFile(descriptor *archive.Descriptor, deletableIndex uint64) {
	removed := v.files[descriptor.Name]
	removed.isListed = false
	removed.deletableIndex = deletableIndex
	v.listedCount--
	v.nameSum -= getNamePrefix(descriptor.Name)
	v.listedBytes -= descriptor.GetFileBytes()
	v.kindBytes[descriptor.Kind] -= descriptor.GetFileBytes()
	v.requeue(removed)
}

// setStored records a flushed copy of sizeBytes.
func (v *inventory) setStored(changed *file, sizeBytes int64) {
	v.storedBytes += sizeBytes - changed.sizeBytes
	changed.sizeBytes = sizeBytes
	changed.presence = intact
	changed.resetRounds()
	v.requeue(changed)
}

func (v *inventory) setDamaged(changed *file) {
	changed.presence = damaged
	v.requeue(changed)
}

func (v *inventory) setAbsent(changed *file) {
	v.storedBytes -= changed.sizeBytes
	changed.sizeBytes = 0
	changed.presence = absent
	v.requeue(changed)
}

// retryUnavailable follows the return of a source, which may have the other unavailable files too.
func (v *inventory) retryUnavailable() {
	for missing := range v.iterate(unavailableQueue) {
		missing.resetRounds()
		v.requeue(missing)
	}
}

func (f *file) resetRounds() {
	f.isUnavailable = false
	f.lackingNodes = nil
	f.retryAt = 0
}

// requeue follows each change of a file. It forgets a file that nothing refers to.
func (v *inventory) requeue(changed *file) {
	// The listing and the descriptor arrive in either order.
	if changed.presence == intact && changed.descriptor != nil && changed.sizeBytes != changed.descriptor.GetFileBytes() {
		changed.presence = damaged
	}
	next := changed.chooseQueue()
	if next != changed.queue {
		if changed.queue != noQueue {
			v.queues[changed.queue].Remove(changed.element)
		}
		if changed.queue.hasMissingFiles() {
			v.missingBytes -= changed.descriptor.GetFileBytes()
		}
		changed.queue = next
		changed.element = nil
		if next != noQueue {
			changed.element = v.queues[next].PushBack(changed)
		}
		if next.hasMissingFiles() {
			v.missingBytes += changed.descriptor.GetFileBytes()
		}
	}
	if changed.presence == absent && !changed.isListed && changed.taskCount == 0 && !changed.isBusy {
		delete(v.files, changed.name)
	}
}

func (q queueID) hasMissingFiles() bool { return newQueue <= q && q <= unavailableQueue }

func (f *file) chooseQueue() queueID {
	isUnlisted := !f.isListed && f.presence != absent && f.taskCount == 0
	switch {
	case isUnlisted && f.isPinned:
		return pinnedQueue
	case isUnlisted && f.isObsolete:
		return obsoleteQueue
	case isUnlisted:
		return unlistedQueue
	case !f.isListed || f.presence == intact:
		return noQueue
	case f.isUnavailable:
		return unavailableQueue
	case f.addedAt > 0 || f.presence == damaged:
		return newQueue
	}
	return oldQueue
}

func (v *inventory) count(queue queueID) int { return v.queues[queue].Len() }

func (v *inventory) countMissing() int {
	return v.count(newQueue) + v.count(oldQueue) + v.count(unavailableQueue)
}

// iterate yields the files of queue, oldest first. The loop's body may requeue the current one.
func (v *inventory) iterate(queue queueID) func(yield func(*file) bool) {
	return func(yield func(*file) bool) {
		for element := v.queues[queue].Front(); element != nil; {
			next := element.Next()
			if !yield(element.Value.(*file)) {
				return
			}
			element = next
		}
	}
}

// HasFile reports that the node has flushed a file, and knows of no damage in it.
func (s *Shard) HasFile(name archive.Name) bool {
	found := s.inventory.files[name]
	return found != nil && found.presence == intact
}

// IsOnDisk is true also for a damaged copy, whose other pages a read may still use.
func (s *Shard) IsOnDisk(name archive.Name) bool {
	found := s.inventory.files[name]
	return found != nil && found.presence != absent
}

// NoteDamage reports that a read of a file has failed. The node verifies its copy, and fetches another if it must.
func (s *Shard) NoteDamage(name archive.Name) {
	if !s.HasFile(name) {
		return
	}
	found := s.inventory.files[name]
	s.inventory.setDamaged(found)
	s.keepsArchive = false
	if found.isListed {
		s.completeIndex = 0
		s.newFilesIndex = 0
	}
	s.hasInput = true
}
