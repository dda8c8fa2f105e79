package security

import (
	"crypto/x509"
	"errors"
	"os"
	"testing"
	"time"
)

func TestClientKeepsItsCertificateUntilAValidOneArrives(t *testing.T) {
	directory := createDirectory(t)
	files := GetFiles(directory, "app")
	credential, err := loadClientCredential(files)
	requireNoError(t, err)
	expectRole := func(replacement Files, expected Role) {
		t.Helper()
		requireNoError(t, errors.Join(os.Rename(replacement.Certificate, files.Certificate), os.Rename(replacement.Key, files.Key)))
		credential.loadedAt = time.Time{}
		if role, err := runHandshake(t, loadCredential(t, GetFiles(directory, "n1")).BuildServerConfig(), credential.BuildClientConfig()); role != expected {
			t.Errorf("the node saw role %s and error %v, expected role %s", role, err, expected)
		}
	}
	expectRole(issueModified(t, directory, RoleRead, func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Second) }), RoleWrite)
	expectRole(GetFiles(createDirectory(t), "app"), RoleWrite)
	expectRole(issueModified(t, directory, RoleRead, func(c *x509.Certificate) { c.Subject.OrganizationalUnit = nil }), RoleWrite)
	expectRole(issueModified(t, directory, RoleRead, func(*x509.Certificate) {}), RoleRead)
}

// Nodes can move to a new CA while they still trust the old one for clients.
func TestClientAdoptsCAFileThatLacksItsOwnIssuer(t *testing.T) {
	for _, expected := range []Role{RoleWrite, RoleRead} {
		oldDirectory, newDirectory := createDirectory(t), createDirectory(t)
		files, nodeFiles := GetFiles(oldDirectory, "app"), GetFiles(newDirectory, "n1")
		newCA := nodeFiles.CA
		nodeFiles.CA = files.CA
		node := loadCredential(t, nodeFiles)
		node.loadedAt = time.Now().Add(time.Hour)
		credential, err := loadClientCredential(files)
		requireNoError(t, err)
		if expected != RoleWrite {
			renewed := issueModified(t, oldDirectory, expected, func(*x509.Certificate) {})
			requireNoError(t, errors.Join(os.Rename(renewed.Certificate, files.Certificate), os.Rename(renewed.Key, files.Key)))
		}
		requireNoError(t, os.Rename(newCA, files.CA))
		credential.loadedAt = time.Time{}
		if role, err := runHandshake(t, node.BuildServerConfig(), credential.BuildClientConfig()); role != expected || err != nil {
			t.Errorf("the node saw role %s and error %v, expected role %s", role, err, expected)
		}
	}
}
