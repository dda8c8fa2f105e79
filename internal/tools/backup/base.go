package backup

import (
	"fmt"
	"os"
	"path/filepath"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

// Base is an earlier backup, whose archive files a new one need not download.
// The new backup gets its own link or copy of each, so it does not depend on the base afterwards.
type Base struct {
	path     string
	manifest *Manifest
	files    archiveDirectory
}

// OpenBase reads only the manifest in directory. Each archive file is verified when it is taken.
func OpenBase(directory string) (*Base, error) {
	base := &Base{path: directory}
	directory = resolveDirectory(directory)
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, fmt.Errorf("%w. Pass a complete backup as --base, or omit that flag", err)
	}
	base.manifest = manifest
	base.files = archiveDirectory(filepath.Join(directory, archiveName))
	return base, nil
}

// checkCluster accepts nil, and a backup from before format version 5, which has no cluster ID and no archive files.
func (b *Base) checkCluster(clusterMap *placement.Map) error {
	clusterID := identity.ClusterID(clusterMap.ClusterID).String()
	if b == nil || b.manifest.ClusterID == "" || b.manifest.ClusterID == clusterID {
		return nil
	}
	return fmt.Errorf("the base %s is a backup of the cluster %q with the ID %s, and this is the cluster %q with the ID %s. "+
		"Pass a backup of this cluster as --base, or omit that flag, as for the first backup after a restore",
		b.path, b.manifest.ClusterName, b.manifest.ClusterID, clusterMap.ClusterName, clusterID)
}

// countAbsentFiles returns by how many archive files the base is short of its manifest. It accepts nil.
func (b *Base) countAbsentFiles() int {
	if b == nil || b.manifest.Archive == nil {
		return 0
	}
	entries, _ := os.ReadDir(string(b.files)) // unreadable files are as absent
	return max(b.manifest.Archive.FileCount-len(entries), 0)
}
