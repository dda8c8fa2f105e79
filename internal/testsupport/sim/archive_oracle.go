package sim

// The oracle sees every save and deletion of an archive file, and checks:
//   - A save that succeeds is durable.
//   - When an AddFile takes effect, a write quorum has saved the file and has not deleted it.
//   - While the catalog has a file, the nodes' own deletions leave it such a quorum.
//
// A copy that a fault has destroyed still counts, since the protocol cannot know of that. So a file can lose its
// last good copy only if faults have destroyed the copies of a whole write quorum.

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

const archiveDirectory = "/data/archive"

var archiveSteps = []command.Kind{command.Freeze, command.FreezeHistory, command.AddFile, command.DropFile, command.SetHistory, command.SetSettings, command.SplitFrozenTail}

// archiveFile is a file that some node has saved.
type archiveFile struct {
	// descriptor has only the name until an AddFile.
	descriptor archive.Descriptor
	path       string
	content    []byte
	// keepers have saved or listed the file, and have not deleted a good copy since.
	keepers nodeSet
	// firstConfig is the index in shardOracle.configs of the table under which its AddFile was proposed.
	firstConfig int
	// copyChecks has the latest check of each node's copy, by node index.
	copyChecks []copyCheck
}

// copyCheck is the result of comparing a copy. It holds while the disk's count of changes stays the same.
type copyCheck struct {
	fs          *memfs.FS
	changeCount uint64
	isGood      bool
}

// archiveHistory is the part of a shardOracle that follows files.
type archiveHistory struct {
	files map[archive.Name]*archiveFile
	// listed has the files of the committed catalog.
	listed []*archiveFile
}

func (f *archiveFile) hasOutcomes() bool { return f.descriptor.Kind == archive.OutcomeKind }

func (f *archiveFile) hasGoodCopyOn(n *node) bool {
	if f.copyChecks == nil {
		f.copyChecks = make([]copyCheck, len(n.cluster.nodes))
	}
	latest := &f.copyChecks[n.index]
	changeCount := n.fs.CountChanges()
	if latest.fs != n.fs || latest.changeCount != changeCount {
		*latest = copyCheck{n.fs, changeCount, bytes.Equal(n.fs.PeekDurableFile(f.path), f.content)}
	}
	return latest.isGood
}

func (c *cluster) findGoodCopies(file *archiveFile) (holders nodeSet) {
	for _, n := range c.nodes {
		if file.hasGoodCopyOn(n) {
			holders |= n.bit
		}
	}
	return holders
}

func (o *shardOracle) getFilePrefix() string { return fmt.Sprintf("%s/%d-", archiveDirectory, o.id) }

// findOrAddFile returns nil if no node has had the file, and finder has no good copy either.
func (o *shardOracle) findOrAddFile(finder *process, name archive.Name) *archiveFile {
	if o.files[name] == nil {
		path := o.getFilePrefix() + name.String()
		content := finder.fs.PeekDurableFile(path)
		if sha256.Sum256(content) == name {
			o.files[name] = &archiveFile{descriptor: archive.Descriptor{Name: name}, path: path, content: slices.Clone(content)}
		}
	}
	return o.files[name]
}

func (o *shardOracle) noteSavedFile(saver *process, descriptor *archive.Descriptor) {
	file := o.findOrAddFile(saver, descriptor.Name)
	if file == nil || !file.hasGoodCopyOn(saver.node) {
		failf("shard %d: %s has saved file %.8s, which is not durable", o.id, saver.name, descriptor.Name)
	}
	o.cluster.tracef("shard %d %s saves %.8s, tails %v", o.id, saver.name, descriptor.Name, descriptor.Tails)
	file.keepers |= saver.bit
}

// noteListedFile covers a file that a rollback or a power loss has brought back, and one whose save a crash has interrupted.
func (o *shardOracle) noteListedFile(lister *process, name archive.Name) {
	file := o.findOrAddFile(lister, name)
	if file != nil {
		file.keepers |= lister.bit
	}
}

// noteDeletion precedes the deletion.
func (o *shardOracle) noteDeletion(deleter *process, name archive.Name) {
	c := o.cluster
	file := o.files[name]
	c.tracef("shard %d %s deletes %.8s", o.id, deleter.name, name)
	if file == nil || !file.hasGoodCopyOn(deleter.node) {
		return
	}
	c.count("archive: file deleted")
	file.keepers &^= deleter.bit
	deleted := deletion{file, deleter.deletionIndex}
	deleter.deletions = append(deleter.deletions, deleted)
	for _, held := range o.pins {
		if held.keeper == deleter {
			o.checkPin(held, deleted)
		}
	}
	if !slices.Contains(o.listed, file) {
		return
	}
	c.count("archive: listed file deleted")
	if !o.hasKeeperQuorum(file) {
		failf("shard %d: %s deletes file %.8s of the catalog, which only %v keep then, under %s",
			o.id, deleter.name, name, c.describeNodes(file.keepers), c.describeConfig(&o.getLastCommitted().config.Config))
	}
}

// hasKeeperQuorum accepts any table since the file's AddFile, since votes move without files.
// A node with two machines counts, as one of them may have deleted what the other has.
func (o *shardOracle) hasKeeperQuorum(file *archiveFile) bool {
	c := o.cluster
	return slices.ContainsFunc(o.configs[file.firstConfig:], func(config *configEntry) bool {
		return c.hasQuorum(&config.Config, quorum.Write, file.keepers|c.twinnedNodes)
	})
}

// followArchiveStep follows one of archiveSteps that the store has applied.
func (o *shardOracle) followArchiveStep(request *command.Command, result *command.Result, entry *logEntry) {
	c := o.cluster
	if result.Status != command.StatusOK {
		c.count(fmt.Sprint("archive: ", request.Kind, " without effect"))
		return
	}
	c.count(fmt.Sprint("archive: ", request.Kind))
	switch request.Kind {
	case command.AddFile:
		o.followAddFile(request.GetAddFile().File, entry)
	case command.DropFile:
		dropped := o.files[request.GetDropFile().Name]
		if dropped.hasOutcomes() {
			o.noteDroppedRecords(dropped)
		}
	}
}

func (o *shardOracle) followAddFile(descriptor archive.Descriptor, entry *logEntry) {
	c := o.cluster
	file := o.files[descriptor.Name]
	c.tracef("shard %d lists %.8s, tails %v, hashes %x, at index %d", o.id, descriptor.Name, descriptor.Tails, descriptor.Hashes, entry.position.Index)
	if file == nil {
		failf("shard %d: the AddFile at index %d names file %.8s, which no node has saved", o.id, entry.position.Index, descriptor.Name)
	}
	file.descriptor = descriptor
	file.firstConfig = slices.Index(o.configs, entry.config)
	if !o.hasKeeperQuorum(file) {
		failf("shard %d: the AddFile at index %d names file %.8s, which is only on %v under %s",
			o.id, entry.position.Index, descriptor.Name, c.describeNodes(file.keepers), c.describeConfig(&entry.config.Config))
	}
	if !file.hasOutcomes() {
		o.checkHistoryFile(file)
		return
	}
	if descriptor.Tails.First == descriptor.Tails.Last {
		return
	}
	c.count("archive: merged file")
	if descriptor.Hashes.First > 0 {
		c.count("archive: later step of a merge")
	}
	if slices.ContainsFunc(o.listed, func(input *archiveFile) bool {
		tails := input.descriptor.Tails
		return input.hasOutcomes() && tails.First == descriptor.Tails.First && tails.First < tails.Last && tails.Last < descriptor.Tails.Last
	}) {
		c.count("archive: merge into a merged run")
	}
}

// followCatalog follows any entry that can change the catalog.
func (o *shardOracle) followCatalog(kind command.Kind) {
	previousCount := len(o.listed)
	o.listed = o.listFiles(historyfile.Catalogs{Outcomes: *o.store.GetOutcomes().GetCatalog(), History: *o.store.GetHistory().GetCatalog()})
	if kind == command.Advance && len(o.listed) < previousCount {
		o.cluster.count("archive: file expired")
	}
}

func (o *shardOracle) listFiles(catalogs historyfile.Catalogs) (files []*archiveFile) {
	for descriptor := range catalogs.IterateFiles {
		files = append(files, o.files[descriptor.Name])
	}
	return files
}

func (f *archiveFile) visitRecords(hashes archive.Range, visit func(archive.Record)) {
	file := archive.File{Descriptor: &f.descriptor, Data: bytes.NewReader(f.content)}
	requireNoError("read an archive file", file.VisitRecords(hashes, visit))
}
