package kv

// A backup downloads the archive files of its savepoints, which can take hours. A pin keeps the savepoint's catalog
// without its view, so it costs no memory that grows, and every replica has one. Like a savepoint it is not
// replicated state: a replica that has lost it only fails to serve the files that were merged since.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/historyfile"
)

// maxArchivePins bounds the catalogs whose files concurrent and abandoned backups keep on disk.
const maxArchivePins = maxSavepoints

type archivePin struct {
	leaseID uint64
	catalog historyfile.Catalogs
	leaseTimer
}

func (s *savepointState) findPin(leaseID uint64) int {
	return slices.IndexFunc(s.pins, func(pin archivePin) bool { return pin.leaseID == leaseID })
}

// renewPin reports whether leaseID has a pin.
func (s *savepointState) renewPin(leaseID uint64) bool {
	index := s.findPin(leaseID)
	if index >= 0 {
		s.pins[index].isRenewed = true
	}
	return index >= 0
}

// addPin keeps catalog for leaseID, which has no pin yet.
func (s *savepointState) addPin(leaseID uint64, catalog historyfile.Catalogs) {
	if catalog.HasHadFiles() && len(s.pins) < maxArchivePins {
		s.pins = append(s.pins, archivePin{leaseID, catalog, leaseTimer{isRenewed: true}})
	}
}

func (s *savepointState) removePin(leaseID uint64) {
	s.pins = slices.DeleteFunc(s.pins, func(pin archivePin) bool { return pin.leaseID == leaseID })
}

func (s *savepointState) expirePins(now time.Duration) {
	for index := range s.pins {
		s.pins[index].applyRenewal(now)
	}
	s.pins = slices.DeleteFunc(s.pins, func(pin archivePin) bool { return pin.isExpired(now) })
}

// ListPinnedCatalogs returns the catalogs whose files a backup may still read at the monotonic time now.
// A pin can end by its timeout, without a log entry.
func (s *Store) ListPinnedCatalogs(now time.Duration) (catalogs []historyfile.Catalogs) {
	for _, pin := range s.savepoints.pins {
		if !pin.isExpired(now) {
			catalogs = append(catalogs, pin.catalog)
		}
	}
	// A Credit or an export can create a savepoint before the step by which a backup leases it.
	for _, young := range s.savepoints.list {
		if len(young.backupLeaseIDs) == 0 && !young.firstLease.isExpired(now) {
			catalogs = append(catalogs, young.view.GetCatalogs())
		}
	}
	return catalogs
}

// GetCatalogs returns the view's outcome and history files.
func (s *View) GetCatalogs() historyfile.Catalogs {
	return historyfile.Catalogs{Outcomes: *s.Outcomes.GetCatalog(), History: *s.History.GetCatalog()}
}
