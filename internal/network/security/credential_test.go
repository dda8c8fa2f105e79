package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"
)

// issueModified issues the credential "modified" for role, as another CA's tooling might.
func issueModified(t *testing.T, directory string, role Role, modify func(*x509.Certificate)) Files {
	authority, err := loadOrCreateCA(GetFiles(directory, caName))
	requireNoError(t, err)
	template, files := Subject{Name: "modified", Role: role}.buildTemplate(time.Hour), GetFiles(directory, "modified")
	modify(template)
	requireNoError(t, issueCertificate(template, &authority, files))
	return files
}

func TestUnusableNodeCertificateIsRefused(t *testing.T) {
	for substring, modify := range map[string]func(*x509.Certificate){
		"clientAuth":          func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} },
		"key usage":           func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
		`common name is ""`:   func(c *x509.Certificate) { c.Subject.CommonName = "" },
		`common name is "n #`: func(c *x509.Certificate) { c.Subject.CommonName = "n #1" },
	} {
		_, err := LoadNodeCredential(issueModified(t, t.TempDir(), RoleNode, modify), slog.Default())
		if err == nil || !strings.Contains(err.Error(), substring) {
			t.Errorf("LoadNodeCredential returned %v, expected an error containing %q", err, substring)
		}
	}
}

func TestCertificateThatCannotBeRevokedHasNoRole(t *testing.T) {
	directory := createDirectory(t)
	node := loadCredential(t, GetFiles(directory, "n1"))
	for name, expectedRole := range map[string]Role{"": RoleNone, "two words": RoleNone, "a#b": RoleNone, "app.example": RoleAdmin} {
		files := issueModified(t, directory, RoleAdmin, func(c *x509.Certificate) { c.Subject.CommonName = name })
		certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
		requireNoError(t, err)
		clientConfig := &tls.Config{RootCAs: node.current.roots, ServerName: "localhost", Certificates: []tls.Certificate{certificate}}
		if role, err := runHandshake(t, node.BuildServerConfig(), clientConfig); role != expectedRole || err != nil {
			t.Errorf("common name %q has role %s and error %v, expected role %s", name, role, err, expectedRole)
		}
	}
}

func TestExpiryIsTheEarliestOfTheChain(t *testing.T) {
	for earliestIndex := range 3 {
		directory, now := t.TempDir(), time.Now().Truncate(time.Second)
		var signer *tls.Certificate
		var chain []byte
		for index, name := range []string{caName, "intermediate", "n1"} {
			template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
			if name == "n1" {
				template = Subject{Name: name, Role: RoleNode}.buildTemplate(0)
			}
			if template.NotAfter = now.Add(2 * time.Hour); index == earliestIndex {
				template.NotAfter = now.Add(time.Hour)
			}
			files := GetFiles(directory, name)
			requireNoError(t, issueCertificate(template, signer, files))
			issued, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
			requireNoError(t, err)
			encoded, err := os.ReadFile(files.Certificate)
			requireNoError(t, err)
			if signer = &issued; name != caName {
				chain = append(encoded, chain...)
			}
		}
		requireNoError(t, os.WriteFile(GetFiles(directory, "n1").Certificate, chain, 0o600))
		credential, err := LoadNodeCredential(GetFiles(directory, "n1"), slog.Default())
		requireNoError(t, err)
		if expiry := credential.GetExpiry(); !expiry.Equal(now.Add(time.Hour)) {
			t.Errorf("certificate %d of the chain expires in an hour, but the expiry is in %v", earliestIndex, expiry.Sub(now))
		}
	}
}
