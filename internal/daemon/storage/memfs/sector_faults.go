package memfs

import (
	"bytes"
	"math/rand/v2"
	"strings"
)

// SectorFault is a way in which a disk loses the content of a sector.
type SectorFault uint8

const (
	// ZeroSector fills the sector with zeros.
	ZeroSector SectorFault = iota
	// ErasedSector fills it with 0xff.
	ErasedSector
	// RandomSector fills it with random bytes.
	RandomSector
	// FlippedBit changes one bit.
	FlippedBit
	// MisplacedSector returns the content of the sector one block earlier, as a misdirected read or write does.
	MisplacedSector
	// SectorFaultCount is the number of faults.
	SectorFaultCount
)

// CorruptSector applies the fault to the sector of data at offset, which follows the first block.
func (f SectorFault) CorruptSector(data []byte, offset int, random *rand.Rand) {
	sector := data[offset : offset+SectorBytes]
	switch f {
	case ZeroSector:
		clear(sector)
	case ErasedSector:
		copy(sector, bytes.Repeat([]byte{0xff}, SectorBytes))
	case RandomSector:
		for index := range sector {
			sector[index] = byte(random.Uint32())
		}
	case FlippedBit:
		sector[random.IntN(SectorBytes)] ^= 1 << random.IntN(8)
	default:
		copy(sector, data[offset-BlockBytes:])
	}
}

// CorruptChangedSectors durably applies fault to every sector that differs from earlier, a clone of m, in the files whose
// paths start with pathPrefix. All sectors of a new file differ. It leaves each file's first block.
func (m *FS) CorruptChangedSectors(earlier *FS, pathPrefix string, fault SectorFault, seed uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	random := rand.New(rand.NewPCG(seed, 2))
	m.changeCount++
	for _, path := range m.getSortedPaths() {
		if !strings.HasPrefix(path, pathPrefix) {
			continue
		}
		node, previous := m.files[path], earlier.files[path]
		for offset := BlockBytes; offset+SectorBytes <= len(node.data); offset += SectorBytes {
			if previous == nil || !bytes.HasPrefix(previous.data[min(offset, len(previous.data)):], node.data[offset:offset+SectorBytes]) {
				fault.CorruptSector(node.data, offset, random)
			}
		}
		node.markSynced()
	}
}
