package node

// Another program can take a disk's last byte. The settings that free space arrive in a cluster map, and a node uses
// no map before it has saved it, so it allocates the room for the next map in advance.

import (
	"errors"
	"sync"

	"bunting.example/wqkv/internal/daemon/storage"
)

// mapReserveMarginBytes is for the growth of the map, and covers the rounding of storage.ReservedSpace.
const mapReserveMarginBytes = 1 << 20

type mapReserve struct {
	// mutex is held while a map uses the space.
	mutex sync.Mutex
	space storage.ReservedSpace
}

// allocateMapReserve ignores a failure: the next call repeats it, and the disk limit reports a full disk.
func (n *Node) allocateMapReserve() {
	current := n.maps.current.Load()
	if current == nil {
		return
	}
	n.maps.reserve.mutex.Lock()
	defer n.maps.reserve.mutex.Unlock()
	_ = n.maps.reserve.space.Resize(n.config.DataDirectory, 2*int64(len(current.encodeForStore()))+mapReserveMarginBytes)
}

// releaseMapReserve requires the reserve's mutex, unless all tasks have ended.
func (n *Node) releaseMapReserve() error {
	return n.maps.reserve.space.Resize(n.config.DataDirectory, 0)
}

func (n *Node) saveMapWithReserve(next *encodedMap) error {
	err := n.store.SaveClusterMap(next.encodeForStore())
	if !errors.Is(err, storage.ErrDiskFull) {
		return err
	}
	n.maps.reserve.mutex.Lock()
	defer n.maps.reserve.mutex.Unlock()
	if err := n.releaseMapReserve(); err != nil {
		return err
	}
	return n.store.SaveClusterMap(next.encodeForStore())
}
