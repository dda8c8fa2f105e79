package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestConcurrentExportsDoNotReplaceEachOther(t *testing.T) {
	const exportCount = 8
	for range 10 {
		path := filepath.Join(t.TempDir(), "rows.csv")
		var writing, exports sync.WaitGroup
		var failures [exportCount]error
		writing.Add(exportCount)
		for index := range exportCount {
			exports.Go(func() {
				failures[index] = writeExportFile(path, false, func(output io.Writer) error {
					writing.Done()
					writing.Wait()
					_, err := fmt.Fprint(output, index)
					return err
				})
			})
		}
		exports.Wait()
		content, err := os.ReadFile(path)
		failOnError(t, err)
		for index, err := range failures {
			if (err == nil) != (string(content) == fmt.Sprint(index)) {
				t.Fatalf("export %d returned the error %v, and the file is that of export %s", index, err, content)
			}
		}
		if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
			t.Fatalf("the directory contains %v, expected only the export", entries)
		}
	}
}
