package storage

// SetNewerVersion rewrites the file header at the start of data as the next format version would.
func SetNewerVersion(data []byte) []byte {
	putFileHeader(data, string(data[:8]), maxFormatVersion+1)
	return data
}

// ComputeFreeBytes converts the result of statfs.
var ComputeFreeBytes = computeFreeBytes

// CountFreeInodes converts the result of statfs.
var CountFreeInodes = countFreeInodes

// FinishExtension does the work that the store's goroutine has been asked for.
func FinishExtension(store Store) error {
	log := &store.(*fileStore).segmentedLog
	targetBlock, _ := log.getTargetBlock()
	return log.extendTo(targetBlock)
}

// GetFileVersion returns the version in a file header.
var GetFileVersion = getFileVersion

// ClearFilledFlag rewrites the manifest as an earlier release would.
func ClearFilledFlag(store Store) error {
	return store.(*fileStore).saveManifest(func(m *manifest) { m.isFilled = false })
}

// ExtendLog creates segments until they reach endBlock.
func ExtendLog(store Store, endBlock uint64) error { return store.(*fileStore).extendTo(endBlock) }
