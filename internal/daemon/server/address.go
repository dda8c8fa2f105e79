package server

// A node checks that its peers reach it at its address in the cluster map. While they do not, it is
// not ready and leads no shard that another member can lead. If it listens elsewhere than it did when
// that address last worked, it has moved, and it commits its new address to the map.
//
// Open connections can keep a node the leader while no client gets a new one in time. So it also stops
// leading while its checks are late, or while it can ask no peer although their frames arrive.
//
// An address that fails while the node listens where it always did is kept: it belongs to a proxy or
// a port mapping that is down, and clients may have no other way to the node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// addressCheckInterval applies while the checks succeed. One costs two connections.
	addressCheckInterval    = 2 * time.Second
	minAddressRetryInterval = 50 * time.Millisecond
	maxAddressRetryInterval = time.Second
	// lateAddressCheckDuration is the time after which a router gives up a dial.
	lateAddressCheckDuration = 4 * time.Second
	// moveDelay lets a port mapping or a DNS record follow a restarted node before the map does.
	moveDelay = 2 * time.Second

	// localAddressFileName is in the data directory. It has the node's own IP address and port at the last
	// successful check, and on a second line the address that was checked.
	localAddressFileName = "local-address"
)

var (
	errAddressUnchecked   = errors.New("no peer has confirmed this node's address yet")
	errNoDescriptor       = fmt.Errorf("%w: it has no free file descriptor", node.ErrUnreachable)
	errCertificateExpired = fmt.Errorf("%w: its certificate has expired", node.ErrUnreachable)
)

// getAddressError returns nil if the node's address is confirmed.
func (s *server) getAddressError() error {
	if stored := s.addressError.Load(); stored != nil {
		return *stored
	}
	return errAddressUnchecked
}

// watchAddress runs until ctx ends. It returns an error if another process is this node.
func (s *server) watchAddress(ctx context.Context) error {
	var failureCount int
	var failingSince time.Time
	var recordedAddress string
	for interval := time.Duration(0); timeutil.Sleep(ctx, interval); {
		clusterMap := s.node.ClusterMap()
		if interval = minAddressRetryInterval; clusterMap == nil || s.isRemoved(clusterMap) {
			continue
		}
		registered := clusterMap.FindNodeByName(s.config.Name).Address
		startedAt := time.Now()
		sourceHost, err := s.checkAddress(ctx, registered, failureCount == 0)
		if ctx.Err() != nil {
			break
		}
		s.updateEligibility(err, failureCount > 0, time.Since(startedAt))
		local := s.getLocalAddress(sourceHost)
		if err == nil {
			s.setAddressError(nil)
			if registered != recordedAddress && local != "" {
				s.recordLocalAddress(local, registered)
				recordedAddress = registered
			}
			interval, failureCount = addressCheckInterval, 0
		} else if failureCount++; failureCount == 1 {
			// One failure decides nothing: this process may have been paused, or its map be out of date.
			failingSince = time.Now()
			continue
		} else if errors.Is(err, node.ErrDuplicate) {
			return fmt.Errorf("%w: %w; stop that process, or start this node with a new name and an empty data directory", ErrInvalidConfig, err)
		} else {
			s.setAddressError(err)
			interval = min(time.Duration(failureCount)*minAddressRetryInterval, maxAddressRetryInterval)
		}

		var candidates []string
		switch {
		case errors.Is(err, node.ErrIsolated), errors.Is(err, errNoDescriptor), errors.Is(err, errCertificateExpired):
		case s.config.AdvertiseAddress != "":
			candidates = []string{s.config.AdvertiseAddress}
		case err != nil && time.Since(failingSince) >= moveDelay && !s.wasReachedAt(local, registered):
			candidates = listAddressCandidates(registered, local)
		}
		if s.moveAddress(ctx, slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == registered })) {
			interval = 0
		}
	}
	return nil
}

// checkAddress tells a descriptor shortage and an expired certificate from isolation. None lets the node ask a peer,
// but with the first two its open connections keep it a leader that no client or relay can connect to.
// With endsWhenLate it fails after lateAddressCheckDuration.
func (s *server) checkAddress(ctx context.Context, address string, endsWhenLate bool) (sourceHost string, err error) {
	if endsWhenLate {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lateAddressCheckDuration)
		defer cancel()
	}
	if sourceHost, err = s.node.CheckAddress(ctx, address); errors.Is(err, node.ErrIsolated) && isOutOfDescriptors() {
		err = errNoDescriptor
	} else if errors.Is(err, node.ErrIsolated) && s.credential != nil && time.Now().After(s.credential.GetExpiry()) {
		err = errCertificateExpired
	} else if errors.Is(err, node.ErrIsolated) && !transport.IsDenial(err) {
		err = fmt.Errorf("%w; if it has a new address and its peers have too, run `wqkv node add` with the new addresses", err)
	}
	return sourceHost, err
}

// isOutOfDescriptors opens a file, because the error of a dial to a DNS name does not wrap its errno.
func isOutOfDescriptors() bool {
	file, err := os.Open(os.DevNull)
	if err == nil {
		_ = file.Close() // nothing was written
	}
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (s *server) isRemoved(clusterMap *placement.Map) bool {
	return hasState(clusterMap, s.config.Name, placement.Removed)
}

// updateEligibility decides from a check that took duration and returned err whether the node may lead.
func (s *server) updateEligibility(err error, followsFailure bool, duration time.Duration) {
	switch {
	case followsFailure && errors.Is(err, node.ErrUnreachable):
		s.node.SetUnreachable(true)
	case errors.As(err, new(*net.DNSError)): // that says nothing about inbound connections
	case duration >= lateAddressCheckDuration, followsFailure && err != nil:
		s.node.NoteUnconfirmedAddress(duration)
	case err == nil:
		s.node.SetUnreachable(false)
	}
}

func (s *server) setAddressError(err error) {
	previous := s.getAddressError()
	s.addressError.Store(&err)
	isUnreachable := errors.Is(err, node.ErrUnreachable)
	switch {
	case isUnreachable && !errors.Is(previous, node.ErrUnreachable):
		s.config.Logger.Error("this node hands over its leaderships and is not ready", "error", err)
	case err == nil && errors.Is(previous, node.ErrUnreachable):
		s.config.Logger.Info("the peers reach this node again")
	}
}

// getLocalAddress returns the listener's address, with sourceHost in place of a wildcard, or "" if that is unknown.
func (s *server) getLocalAddress(sourceHost string) string {
	host, port, _ := net.SplitHostPort(s.address.String())
	if net.ParseIP(host).IsUnspecified() {
		host = sourceHost
	}
	if host == "" {
		return ""
	}
	return net.JoinHostPort(host, port)
}

func (s *server) loadLocalAddress() string {
	content, _ := os.ReadFile(filepath.Join(s.config.DataDirectory, localAddressFileName)) // without it, any address may be a new one
	return string(content)
}

// wasReachedAt reports that registered last worked while the node listened at local. An earlier release recorded only local.
func (s *server) wasReachedAt(local, registered string) bool {
	record := s.loadLocalAddress()
	return record == local || record == local+"\n"+registered
}

func (s *server) recordLocalAddress(local, registered string) {
	record := local + "\n" + registered
	if record == s.loadLocalAddress() {
		return
	}
	path := filepath.Join(s.config.DataDirectory, localAddressFileName)
	if err := renameio.WriteFile(path, []byte(record), 0o600, renameio.WithTempDir(s.config.DataDirectory)); err != nil {
		s.config.Logger.Warn("cannot record the local address", "error", err)
	}
}

// listAddressCandidates returns the addresses to try for a node that now listens at local. A DNS name is
// never given up for an IP address, and neither is a routable address for one on loopback.
func listAddressCandidates(registered, local string) []string {
	registeredHost, _, _ := net.SplitHostPort(registered)
	localHost, localPort, err := net.SplitHostPort(local)
	if err != nil {
		return nil
	}
	candidates := []string{net.JoinHostPort(registeredHost, localPort)}
	registeredIP, err := netip.ParseAddr(registeredHost)
	if err == nil && (registeredIP.IsLoopback() || !net.ParseIP(localHost).IsLoopback()) {
		candidates = append(candidates, local)
	}
	return slices.Compact(candidates)
}

// moveAddress commits the first of candidates at which a peer reaches this process, and reports whether it did.
func (s *server) moveAddress(ctx context.Context, candidates []string) bool {
	for _, address := range candidates {
		_, err := s.node.CheckAddress(ctx, address)
		if err == nil {
			_, err = s.changeMap(ctx, func(current *placement.Map) (*placement.Map, error) { return current.MoveNode(s.config.Name, address) })
		}
		if err == nil {
			s.config.Logger.Warn("changed this node's address in the cluster map", "address", address)
			return true
		}
		s.moveErrors.Do(func() {
			s.config.Logger.Warn("cannot change this node's address", "address", address, "error", cmp.Or(ctx.Err(), err))
		})
	}
	return false
}
