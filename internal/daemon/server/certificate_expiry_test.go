package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/network/security"
)

func TestNodeWithExpiredCertificateHandsOver(t *testing.T) {
	t.Parallel()
	// The validity spans an address check, whose connections make the node reload its certificate.
	const validity = addressCheckInterval + 3*time.Second
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireNoError(t, err)
	defer logFile.Close()
	_, adminTLS := issueCredential(t, directory, "operator", security.RoleAdmin)
	startTLSCluster(t, directory, adminTLS, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(logFile, nil)) })
	var issuedAt time.Time
	waitUntil(t, "the node hands over for its expired certificate", func() bool {
		if time.Since(issuedAt) > validity+2*addressCheckInterval { // a node refuses a certificate that it loads too late
			issuedAt = time.Now()
			requireNoError(t, security.CreateCertificates(security.IssueOptions{
				Directory: directory, Subjects: []security.Subject{{Name: "n1", Role: security.RoleNode}}, Validity: validity, Renew: true,
			}))
		}
		content, err := os.ReadFile(logFile.Name())
		requireNoError(t, err)
		return strings.Contains(string(content), "its certificate has expired")
	})
}
