package storage

// SetNewerVersion rewrites the file header at the start of data as the next format version would.
func SetNewerVersion(data []byte) []byte {
	putFileHeader(data, string(data[:8]), maxFormatVersion+1)
	return data
}

// ComputeFreeBytes converts the result of statfs.
var ComputeFreeBytes = computeFreeBytes

// FinishExtension does the work that the store's goroutine has been asked for.
func FinishExtension(store Store) error {
	log := &store.(*fileStore).segmentedLog
	targetBlock, _ := log.getTargetBlock()
	return log.extendTo(targetBlock)
}

// ClearFilledFlag rewrites the manifest as an earlier release would.
func ClearFilledFlag(store Store) error {
	return store.(*fileStore).saveManifest(func(m *manifest) { m.isFilled = false })
}
