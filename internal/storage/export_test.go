package storage

// SetNewerVersion rewrites the file header at the start of data as the next format version would.
func SetNewerVersion(data []byte) []byte {
	putFileHeader(data, string(data[:8]), maxFormatVersion+1)
	return data
}
