// Package security issues and loads certificates, maps them to roles, and guards
// the HTTP port against browsers. A credential is a client certificate whose
// organizational unit names its role.
package security

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"fmt"
	"slices"
)

// Role is a level of access. Each role includes the ones before it.
type Role uint8

const (
	// RoleNone is a caller without a credential. It reaches only the health checks.
	RoleNone Role = iota
	// RoleMonitor reads metrics and cluster status, but no key or value.
	RoleMonitor
	// RoleRead also reads keys.
	RoleRead
	// RoleWrite also writes keys.
	RoleWrite
	// RoleAdmin also operates the cluster.
	RoleAdmin
	// RoleNode also speaks the replication protocol.
	RoleNode
)

var roleNames = []string{"none", "monitor", "read", "write", "admin", "node"}

func (r Role) String() string { return roleNames[r] }

// ParseClientRole parses monitor, read, write or admin.
func ParseClientRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index < int(RoleMonitor) || index > int(RoleAdmin) {
		return RoleNone, fmt.Errorf("role is %q, expected monitor, read, write or admin", name)
	}
	return Role(index), nil
}

// formatUnit returns the organizational unit that grants r. The prefix keeps an
// unrelated certificate of a shared CA, such as one with OU=admin, from granting a role.
func (r Role) formatUnit() string { return "wqkv-" + r.String() }

// Identify returns the name and role of the verified client certificate of a connection.
// A certificate that CheckName refuses has no role, because it could not be revoked.
func Identify(state *tls.ConnectionState) (name string, role Role) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return "", RoleNone
	}
	subject := state.VerifiedChains[0][0].Subject
	return subject.CommonName, getRole(subject)
}

func getRole(subject pkix.Name) Role {
	if len(subject.OrganizationalUnit) != 1 || CheckName(subject.CommonName) != nil {
		return RoleNone
	}
	return rolesByUnit[subject.OrganizationalUnit[0]]
}

var rolesByUnit = map[string]Role{
	RoleMonitor.formatUnit(): RoleMonitor,
	RoleRead.formatUnit():    RoleRead,
	RoleWrite.formatUnit():   RoleWrite,
	RoleAdmin.formatUnit():   RoleAdmin,
	RoleNode.formatUnit():    RoleNode,
}
