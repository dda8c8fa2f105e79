package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestCrashImageKeepsFlushedSectorsAndTearsOthers(t *testing.T) {
	// The range starts and ends inside a page.
	const offset, sectorCount = 3 * sectorBytes, 64
	for _, test := range []struct {
		survivalProbability        float64
		minLostCount, maxLostCount int
	}{{0, sectorCount, sectorCount}, {0.5, 1, sectorCount - 1}, {1, 0, 0}} {
		written := newDisk(Image{})
		written.writeBytes(bytes.Repeat([]byte{'f'}, sectorCount*sectorBytes), offset)
		written.flushCache()
		written.writeBytes(bytes.Repeat([]byte{'x'}, sectorCount*sectorBytes), offset)
		written.writeBytes(bytes.Repeat([]byte{'u'}, sectorCount*sectorBytes), offset)
		image, lostCount := written.buildCrashImage(rand.New(rand.NewPCG(1, 1)), test.survivalProbability)
		written.writeBytes(bytes.Repeat([]byte{'x'}, sectorCount*sectorBytes), offset)
		written.flushCache()

		content := make([]byte, sectorCount*sectorBytes)
		newDisk(image).readBytes(content, offset)
		flushedBytes, unflushedBytes := bytes.Count(content, []byte{'f'}), bytes.Count(content, []byte{'u'})
		if lostCount < test.minLostCount || lostCount > test.maxLostCount || flushedBytes != lostCount*sectorBytes || flushedBytes+unflushedBytes != len(content) {
			t.Errorf("%+v: the image has %d flushed and %d unflushed bytes of %d, and lostSectorCount is %d", test, flushedBytes, unflushedBytes, len(content), lostCount)
		}
	}
}

// K533: a thread that SIGSTOP had not yet reached could announce a flush that the image lacked.
func TestFlushFailsAfterPowerCut(t *testing.T) {
	machine := &Machine{file: &diskFile{}}
	machine.file.disk.Store(newDisk(Image{}))
	if errno := machine.file.Fsync(t.Context(), nil, 0); errno != 0 {
		t.Fatalf("a flush before the cut returned %v", errno)
	}
	machine.CutPower(rand.New(rand.NewPCG(1, 1)))
	if errno := machine.file.Fsync(t.Context(), nil, 0); errno == 0 {
		t.Error("a flush after the cut succeeded, expected an error")
	}
}
