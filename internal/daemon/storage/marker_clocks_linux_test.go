package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"bunting.example/wqkv/internal/daemon/storage"
)

func TestMarkerFileKeepsLastIntactClockReadings(t *testing.T) {
	directory := createMemoryDirectory(t)
	first, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	expectReadings := func(file *storage.MarkerFile, expected string) {
		t.Helper()
		if readings := file.ReadClocks(); string(readings) != expected {
			t.Errorf("the readings are %q, expected %q", readings, expected)
		}
	}
	expectReadings(first, "")
	first.WriteClocks([]byte("longer readings"))
	first.WriteClocks([]byte("readings"))
	requireNoError(t, first.Close())
	next, err := storage.OpenMarkerFile(directory, 1, 1)
	requireNoError(t, err)
	defer next.Close()
	expectReadings(next, "readings")

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(t, err)
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	content[1025]++
	requireNoError(t, os.WriteFile(paths[0], content, 0o600))
	expectReadings(next, "")
}
