package security

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type fakeConn struct {
	net.Conn
	isClosed bool
}

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

type fakeListener struct {
	net.Listener
	conn *fakeConn
}

func (l fakeListener) Accept() (net.Conn, error) { return l.conn, nil }

type acceptedConn struct {
	ctx     context.Context
	tracked net.Conn
	socket  *fakeConn
}

func acceptConn(t *testing.T, table *ConnectionTable) acceptedConn {
	socket := &fakeConn{}
	tracked, err := table.WrapListener(fakeListener{conn: socket}, 2).Accept()
	requireNoError(t, err)
	return acceptedConn{BuildConnContext(t.Context(), tls.Server(tracked, &tls.Config{}), time.Now().Add(time.Hour)), tracked, socket}
}

func TestClientLimitExemptsPeersAndAdmins(t *testing.T) {
	table := NewConnectionTable(1)
	first, second := acceptConn(t, table), acceptConn(t, table)
	requireNoError(t, table.Admit(first.ctx, "app", RoleWrite))
	requireNoError(t, table.Admit(first.ctx, "app", RoleWrite))
	if err := table.Admit(second.ctx, "reports", RoleRead); !errors.Is(err, ErrTooManyConnections) {
		t.Errorf("the second client got %v, expected ErrTooManyConnections", err)
	}
	requireNoError(t, table.Admit(acceptConn(t, table).ctx, "n2", RoleNode))
	requireNoError(t, table.Admit(acceptConn(t, table).ctx, "admin", RoleAdmin))
	requireNoError(t, errors.Join(first.tracked.Close(), first.tracked.Close()))
	requireNoError(t, table.Admit(second.ctx, "reports", RoleRead))
	if stats, expected := table.GetStats(), (ConnectionStats{ClientCount: 1, MaxClientCount: 1, RefusalCount: 1}); stats != expected {
		t.Errorf("stats are %+v, expected %+v", stats, expected)
	}
}

func TestFullPendingListEvictsOnlyItsOldestConnection(t *testing.T) {
	table := NewConnectionTable(1)
	admitted := acceptConn(t, table)
	requireNoError(t, table.Admit(admitted.ctx, "app", RoleWrite))
	oldest, newer, peer := acceptConn(t, table), acceptConn(t, table), acceptConn(t, table)
	if closed := [3]bool{admitted.socket.isClosed, oldest.socket.isClosed, newer.socket.isClosed}; closed != [3]bool{false, true, false} {
		t.Errorf("the admitted, oldest and newer connections are closed: %v, expected only the oldest", closed)
	}
	requireNoError(t, table.Admit(peer.ctx, "n2", RoleNode))
	if err := table.Admit(oldest.ctx, "n3", RoleNode); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the evicted connection got %v, expected net.ErrClosed", err)
	}
}

func TestReadDenyList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "deny-list.txt")
	requireNoError(t, os.WriteFile(path, []byte("\ufeffapp\r\n\r\n# a comment\r\n  app-2.example\t# leaked"), 0o600))
	names, err := ReadDenyList(path)
	if expected := map[string]bool{"app": true, "app-2.example": true}; err != nil || !maps.Equal(names, expected) {
		t.Errorf("ReadDenyList returned %v and %v, expected %v", names, err, expected)
	}
	for _, line := range []string{"a b", "a,b", `"a"`, "CN=a", "\xff\xfea\x00", "a\u200b", "# comment\ra"} {
		requireNoError(t, os.WriteFile(path, []byte("app\n"+line), 0o600))
		if _, err := ReadDenyList(path); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("line %q returned %v, expected an error that names line 2", line, err)
		}
	}
}
