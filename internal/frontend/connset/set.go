// Package connset tracks the connections that a server has taken from an http.Server, whose own shutdown ignores them.
package connset

import (
	"context"
	"sync"
)

// Set is safe for concurrent use, and its zero value is empty. Callbacks run under its mutex.
type Set[Connection comparable] struct {
	mutex       sync.Mutex
	connections map[Connection]struct{}
	isStopping  bool
	running     sync.WaitGroup
}

// Add reports whether it has added c, which the caller must then Remove. After Stop it refuses.
// Otherwise it first calls open, unless that is nil, and refuses if open returns false.
func (s *Set[Connection]) Add(c Connection, open func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping || open != nil && !open() {
		return false
	}
	if s.connections == nil {
		s.connections = map[Connection]struct{}{}
	}
	s.connections[c] = struct{}{}
	s.running.Add(1)
	return true
}

// Remove reports that c is no longer served.
func (s *Set[Connection]) Remove(c Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.running.Done()
}

// Visit calls visit for each connection.
func (s *Set[Connection]) Visit(visit func(Connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		visit(c)
	}
}

// Stop refuses new connections, and calls stop for each present one.
func (s *Set[Connection]) Stop(stop func(Connection)) {
	s.mutex.Lock()
	s.isStopping = true
	s.mutex.Unlock()
	s.Visit(stop)
}

// Wait follows Stop. It returns nil once the set is empty, or the error of ctx.
func (s *Set[Connection]) Wait(ctx context.Context) error {
	drained := make(chan struct{})
	go func() {
		s.running.Wait()
		close(drained)
	}()
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
