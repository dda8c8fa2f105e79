package cli

import (
	"errors"
	"os"
	"testing"

	"bunting.example/wqkv/internal/tools/bulk"
)

func TestGrowingFileIsRefused(t *testing.T) {
	path := writeImportFile(t, "account,balance\na,12")
	file, sizeBytes, err := openImportFile(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := errors.Join(checkFileSize(file, sizeBytes), os.WriteFile(path, []byte("account,balance\na,1250\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := checkFileSize(file, sizeBytes); !errors.Is(err, bulk.ErrFileChanged) {
		t.Errorf("the error is %v, expected %v", err, bulk.ErrFileChanged)
	}
}
