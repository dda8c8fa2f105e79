// Package machine gives an unchanged process the parts of a machine that can fail: a disk that loses its unflushed
// writes, a boot ID, and a wall clock.
package machine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	sectorBytes = 512
	pageBytes   = 4096
	diskBytes   = 4 << 30
)

// page is immutable once a disk or an image has it, so that they can share it.
type page [pageBytes]byte

// Image is the content of a disk by page index. An absent or nil page is zero.
type Image map[int64]*page

func (i Image) copyPage(index int64) (content page) {
	if i[index] != nil {
		content = *i[index]
	}
	return content
}

// disk is a block device in memory with a volatile write cache.
type disk struct {
	mutex sync.Mutex
	// current is what reads return.
	current Image
	// flushed has the content at the last flush of each page that was written since.
	flushed Image
	// ignoresFlushes breaks the store's assumption about disks, to show that a check can fail.
	ignoresFlushes bool
	// isPowerCut fails every flush, which the image of the power loss would lack.
	isPowerCut bool
}

func newDisk(image Image) *disk {
	return &disk{current: maps.Clone(image), flushed: Image{}}
}

func (d *disk) readBytes(destination []byte, offset int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(destination) > 0 {
		content := d.current.copyPage(offset / pageBytes)
		byteCount := copy(destination, content[offset%pageBytes:])
		destination = destination[byteCount:]
		offset += int64(byteCount)
	}
}

func (d *disk) writeBytes(data []byte, offset int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(data) > 0 {
		index := offset / pageBytes
		if _, ok := d.flushed[index]; !ok {
			d.flushed[index] = d.current[index]
		}
		content := d.current.copyPage(index)
		byteCount := copy(content[offset%pageBytes:], data)
		if content == (page{}) {
			delete(d.current, index)
		} else {
			d.current[index] = &content
		}
		data = data[byteCount:]
		offset += int64(byteCount)
	}
}

// flushCache reports whether the flush succeeded.
func (d *disk) flushCache() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.ignoresFlushes && !d.isPowerCut {
		clear(d.flushed)
	}
	return !d.isPowerCut
}

func (d *disk) cutPower() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPowerCut = true
}

// buildCrashImage returns what a power loss at this instant leaves, if each unflushed sector survives with survivalProbability.
func (d *disk) buildCrashImage(random *rand.Rand, survivalProbability float64) (image Image, lostSectorCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	image = maps.Clone(d.current)
	for _, index := range slices.Sorted(maps.Keys(d.flushed)) {
		content := d.current.copyPage(index)
		flushedContent := d.flushed.copyPage(index)
		for offset := 0; offset < pageBytes; offset += sectorBytes {
			sector := content[offset:][:sectorBytes]
			flushedSector := flushedContent[offset:][:sectorBytes]
			if !slices.Equal(sector, flushedSector) && random.Float64() >= survivalProbability {
				copy(sector, flushedSector)
				lostSectorCount++
			}
		}
		image[index] = &content
	}
	return image, lostSectorCount
}
