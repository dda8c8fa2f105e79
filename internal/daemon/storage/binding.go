package storage

import (
	"fmt"

	"bunting.example/wqkv/internal/base/protocol"
)

// Binding restricts who may use a data directory. It is in the manifest, so it lasts exactly as
// long as the log does, whatever happens to the file of the cluster map.
type Binding struct {
	// ClusterID is 0 until the node joins a cluster, and then never changes.
	ClusterID uint64
	// ProtocolVersion is the highest version whose commands the log may contain, or 0 for version 1.
	// It is the manifest's format version, so a binary that would skip such commands refuses to start.
	ProtocolVersion protocol.Version
	// NodeID tells the nodes apart that have had one name. It is 0 with ClusterID, and after a release of protocol version 5.
	NodeID uint64
}

func (s *fileStore) GetBinding() Binding {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.manifest.current.binding
}

func (s *fileStore) LowerProtocolVersion(version protocol.Version) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	updated := s.manifest.current
	updated.binding.ProtocolVersion = min(version, updated.binding.ProtocolVersion)
	return s.manifest.save(updated)
}

func (s *fileStore) IsCopy() bool {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return s.manifest.current.identity != s.manifest.actualIdentity
}

func (s *fileStore) Bind(binding Binding) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	updated := s.manifest.current
	if bound := updated.binding.ClusterID; bound != 0 && bound != binding.ClusterID {
		return fmt.Errorf("%w: %s has the log of cluster %016x, not of cluster %016x", ErrForeignDirectory, s.path, bound, binding.ClusterID)
	}
	updated.binding = Binding{binding.ClusterID, max(binding.ProtocolVersion, updated.binding.ProtocolVersion), binding.NodeID}
	if updated.binding == s.manifest.current.binding {
		return nil
	}
	return s.manifest.save(updated)
}
